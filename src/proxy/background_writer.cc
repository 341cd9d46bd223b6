#include "proxy/background_writer.h"

#include "base/logging.h"

namespace zenith {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

void BackgroundWriter::SubmitWrite(std::function<Status()> write) {
  const MutexLock lock(mutex_);
  pending_write_ = std::move(write);
  ++submitted_count_;
  state_changed_.notify_all();
}

bool BackgroundWriter::WaitUntilWritten(Duration timeout) {
  MutexLock lock(mutex_);
  return state_changed_.wait_for(lock, timeout, [this] {
    mutex_.AssumeHeld();
    return pending_write_ == nullptr;
  });
}

void BackgroundWriter::RunWrites(const std::stop_token& stop_token) {
  const auto has_pending_write = [this] {
    mutex_.AssumeHeld();
    return pending_write_ != nullptr;
  };
  MutexLock lock(mutex_);
  while (state_changed_.wait(lock, stop_token, has_pending_write)) {
    const bool is_last_attempt = stop_token.stop_requested();
    const uint64_t submitted_count = submitted_count_;
    const std::function<Status()> write = pending_write_;
    lock.unlock();
    const Status status = write();
    if (log_throttle_.ShouldLog(status)) LogWarning("cannot record {}: {}", description_, status);
    if (is_last_attempt) return;
    if (!status.ok()) SleepUnlessStopped(kRetryInterval, stop_token);
    lock.lock();
    if (status.ok() && submitted_count == submitted_count_) pending_write_ = nullptr;
    state_changed_.notify_all();
  }
}

}  // namespace zenith
