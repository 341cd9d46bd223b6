#include "replica/timestamp_store.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "http/manifest_evidence.h"
#include "http/protocol.h"

namespace zenith {
namespace {

// Far longer than a timestamp needs to pass through a chain of mirrors.
constexpr Duration kMaxPropagationTime = std::chrono::minutes(2);

void ReportIssueTime(int64_t unix_seconds) {
  static Gauge& issue_time = GetGauge("zenith_repository_vouched_timestamp_seconds",
                                      "When the origin last vouched for the stored revision.");
  issue_time.Set(static_cast<double>(unix_seconds));
}

}  // namespace

TimestampStore::TimestampStore(const Repository* repository)
    : repository_(*repository), path_(repository->directory() + std::string(kTimestampUrlPath)) {
  OfferTimestamp(ReadFile(GetRealFileSystem(), path_, kMaxTimestampBytes).value_or(""));
  written_bytes_ = bytes_;
  last_issue_unix_seconds_.reset();
  writer_ = std::jthread(std::bind_front(&TimestampStore::WriteChanges, this));
}

std::string TimestampStore::GetTimestamp() const {
  const MutexLock lock(mutex_);
  return bytes_;
}

HttpResponse TimestampStore::BuildResponse() const {
  std::string bytes = GetTimestamp();
  if (bytes.empty()) return MakeErrorResponse(NotFoundError("this server holds no timestamp"));
  return MakeManifestResponse(HttpBody::FromString(std::move(bytes)), std::chrono::seconds(1));
}

void TimestampStore::OfferTimestamp(std::string_view bytes) {
  const MutexLock lock(mutex_);
  const auto head = repository_.GetHead();
  if (head == nullptr || (bytes == bytes_ && last_issue_unix_seconds_)) return;
  const StatusOr<SignedTimestamp> timestamp = VerifyTimestamp(bytes, head->text, head->key_list);
  if (!timestamp.ok()) return;
  RecordIssueTime(timestamp->issue_unix_seconds);
  if (!selector_.OfferTimestamp(*timestamp, GetMonotonicTime())) return;
  bytes_ = bytes;
  ReportIssueTime(timestamp->issue_unix_seconds);
  changed_.notify_one();
}

// The time must have advanced, in case this clock is behind the origin's. In case it is ahead, a
// late advance suffices.
void TimestampStore::RecordIssueTime(int64_t unix_seconds) {
  if (unix_seconds <= last_issue_unix_seconds_) return;
  const bool has_advanced = std::exchange(last_issue_unix_seconds_, unix_seconds).has_value();
  has_fresh_timestamp_ |= has_advanced && (unix_seconds > start_unix_seconds_ ||
                                           GetMonotonicTime() - start_time_ > kMaxPropagationTime);
}

bool TimestampStore::HasFreshTimestamp() const {
  const MutexLock lock(mutex_);
  return has_fresh_timestamp_;
}

void TimestampStore::IssueTimestamp(const std::vector<PrivateKey>& keys, Duration age) {
  const MutexLock lock(mutex_);
  // The clock is read first, so that no commit can precede the signed time.
  const int64_t unix_seconds = (GetUnixNanoseconds() - age.count()) / 1'000'000'000;
  const auto head = repository_.GetHead();
  for (const PrivateKey& key : keys) {
    if (head == nullptr || !head->key_list.HasSigningKey(key.public_key())) continue;
    bytes_ = EncodeTimestamp(head->text, unix_seconds, key);
    ReportIssueTime(unix_seconds);
    return changed_.notify_one();
  }
}

bool TimestampStore::IsFileWritable(Duration timeout) const {
  const MutexLock lock(mutex_);
  return !has_write_failed_ &&
         (!write_start_time_ || GetMonotonicTime() - *write_start_time_ < timeout);
}

void TimestampStore::WriteChanges(const std::stop_token& stop_token) {
  LogThrottle log_throttle;
  MutexLock lock(mutex_);
  while (changed_.wait(lock, stop_token, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return bytes_ != written_bytes_;
  })) {
    const std::string bytes = written_bytes_ = bytes_;
    write_start_time_ = GetMonotonicTime();
    lock.unlock();
    const Status status = WriteFileDurably(GetRealFileSystem(), path_, bytes);
    if (log_throttle.ShouldLog(status)) LogWarning("{}", status);
    lock.lock();
    has_write_failed_ = !status.ok();
    write_start_time_.reset();
  }
}

}  // namespace zenith
