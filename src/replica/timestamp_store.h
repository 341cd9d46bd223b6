// The signed timestamp of an origin or a replica.
#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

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

  // For an origin. Vouches that no later revision than the stored one was confirmed `age` ago, if
  // the key list permits one of `keys`.
  void IssueTimestamp(const std::vector<PrivateKey>& keys, Duration age);

 private:
  void WriteChanges(const std::stop_token& stop_token);

  const Repository& repository_;
  const std::string path_;
  mutable Mutex mutex_;
  TimestampSelector selector_ ABSL_GUARDED_BY(mutex_);
  std::string bytes_ ABSL_GUARDED_BY(mutex_);
  std::string written_bytes_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any changed_;
  std::jthread writer_;
};

}  // namespace zenith
