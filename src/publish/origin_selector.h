// Finds the current origin among the URLs of an origin and its standbys, and follows a takeover.
#pragma once

#include <condition_variable>
#include <memory>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "http/client.h"

namespace zenith {

// Returns the distinct, normalized URLs of the comma-separated `url_list`.
StatusOr<std::vector<std::string>> ParseOriginUrls(std::string_view url_list);

// Whether, by an origin's /status, a confirmation quorum of its replicas has `revision` or a later
// one.
bool HasReplicaQuorum(std::string_view status_json, uint64_t revision);

// Selects the server that accepts publishes in the latest epoch. Statuses are not authenticated, so
// the result is only a hint. With several URLs, one thread polls each. With one, it sends nothing.
// Thread-safe.
class OriginSelector {
 public:
  struct Selection {
    std::string url;
    // Stopped when another URL is selected, and by the `stop_token` of Create.
    std::stop_token stop_token;
  };

  // Waits for the first statuses: for all, unless one has `known_rank`, an earlier GetHighestRank.
  static StatusOr<std::unique_ptr<OriginSelector>> Create(std::string_view url_list,
                                                          const std::stop_token& stop_token,
                                                          uint64_t known_rank = 0);

  const std::string& first_url() const { return urls_.front(); }
  Selection GetSelection() const;
  // Returns a number that rises with the latest epoch that it has seen.
  uint64_t GetHighestRank() const;

 private:
  OriginSelector(std::vector<std::string> urls, const std::stop_token& stop_token);

  Status StartPolling(uint64_t known_rank);
  void PollServer(size_t index, const std::stop_token& stop_token);
  void RecordRank(size_t index, uint64_t rank, bool has_quorum);
  void Cancel();

  const std::vector<std::string> urls_;
  std::unique_ptr<HttpClient> http_;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  // By URL, of the last status. See ComputeRank. Unset before the first attempt has ended.
  std::vector<std::optional<uint64_t>> ranks_ ABSL_GUARDED_BY(mutex_);
  uint64_t highest_rank_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t highest_quorum_rank_ ABSL_GUARDED_BY(mutex_) = 0;  // Of those that reach their replicas.
  size_t selected_index_ ABSL_GUARDED_BY(mutex_) = 0;
  std::stop_source selection_stop_source_ ABSL_GUARDED_BY(mutex_);
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;

  const std::stop_callback<std::function<void()>> on_stop_;
  std::vector<std::jthread> threads_;
};

// Returns the normalized URL that an OriginSelector selects now.
StatusOr<std::string> FindCurrentOrigin(std::string_view url_list);

}  // namespace zenith
