// The signed timestamp of an origin or a replica.
#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/log_throttle.h"
#include "base/mutex.h"
#include "format/signed_timestamp.h"
#include "http/message.h"
#include "replica/repository.h"

namespace zenith {

// Holds the newest timestamp, and copies it to DIRECTORY/timestamp for static web servers and for
// the next start. Thread-safe.
class TimestampStore {
 public:
  explicit TimestampStore(const Repository* repository);

  // Empty if there is none. For a moment after a commit, it names the previous manifest.
  std::string GetTimestamp() const;
  HttpResponse BuildResponse() const;

  // For a replica. Ignores `bytes` unless it is a newer timestamp of the stored manifest.
  void OfferTimestamp(std::string_view bytes);

  // Whether an offered timestamp was issued after this object's construction. A wrong clock only
  // delays the result.
  bool HasFreshTimestamp() const;

  // For an origin. Vouches that no later revision than the stored one was confirmed `age` ago, if
  // the key list permits one of `keys`.
  void IssueTimestamp(const std::vector<PrivateKey>& keys, Duration age);

  // False if the last write of the file has failed, or the current one has lasted for `timeout`.
  bool IsFileWritable(Duration timeout) const;

 private:
  void RecordIssueTime(int64_t unix_seconds) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WriteChanges(const std::stop_token& stop_token);

  const Repository& repository_;
  const std::string path_;
  const int64_t start_unix_seconds_ = GetUnixSeconds();
  const MonotonicTime start_time_ = GetMonotonicTime();
  mutable Mutex mutex_;
  std::optional<int64_t> last_issue_unix_seconds_ ABSL_GUARDED_BY(mutex_);  // Of an offer.
  bool has_fresh_timestamp_ ABSL_GUARDED_BY(mutex_) = false;
  TimestampSelector selector_ ABSL_GUARDED_BY(mutex_);
  std::string bytes_ ABSL_GUARDED_BY(mutex_);
  std::string written_bytes_ ABSL_GUARDED_BY(mutex_);
  bool has_write_failed_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<MonotonicTime> write_start_time_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any changed_;
  std::jthread writer_;
};

}  // namespace zenith
