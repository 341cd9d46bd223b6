#include "origin/head_age_clock.h"

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/text.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

std::string FormatRecord(const Hash& manifest_hash, uint64_t age_ms) {
  const std::string text = fmt::format("{} {}", manifest_hash, age_ms);
  return fmt::format("{} {}\n", text, ComputeHash(text));
}

}  // namespace

HeadAgeClock::HeadAgeClock(const Repository& repository)
    : repository_(repository),
      path_(repository.state_directory() + "/head-age"),
      start_reading_(LoadReading()),
      thread_(std::bind_front(&HeadAgeClock::StoreReadings, this)) {
  ObserveHead();
}

void HeadAgeClock::ObserveHead() { TakeReading(); }

uint64_t HeadAgeClock::GetAgeMilliseconds(uint64_t revision) {
  const Reading reading = TakeReading();
  return reading.revision == revision ? reading.age_ms : 0;
}

HeadAgeClock::Reading HeadAgeClock::TakeReading() {
  const MutexLock lock(mutex_);
  const auto head = repository_.GetHead();
  if (head == nullptr) return {};
  const MonotonicTime now = GetMonotonicTime();
  const Hash manifest_hash = ComputeHash(head->text);
  if (manifest_hash != start_reading_.manifest_hash) {
    start_reading_ = {.manifest_hash = manifest_hash};
    start_time_ = now;
  }
  const auto elapsed_time = std::chrono::floor<std::chrono::milliseconds>(now - start_time_);
  return {head->manifest.revision, manifest_hash,
          start_reading_.age_ms + static_cast<uint64_t>(elapsed_time.count())};
}

HeadAgeClock::Reading HeadAgeClock::LoadReading() const {
  const std::string text = ReadFile(repository_.file_system(), path_, kKiB).value_or("");
  std::vector<std::string_view> fields = SplitText(text, ' ');
  fields.resize(2);
  const Reading reading{.manifest_hash = Hash::FromHex(fields[0]).value_or(Hash()),
                        .age_ms = ParseUint64(fields[1]).value_or(0)};
  return text == FormatRecord(reading.manifest_hash, reading.age_ms) ? reading : Reading();
}

void HeadAgeClock::StoreReadings(const std::stop_token& stop_token) {
  LogThrottle log_throttle;
  for (bool is_running = true; is_running;) {
    is_running = SleepUnlessStopped(origin_tuning::kHeadAgeStoreInterval, stop_token);
    // A directory that awaits its recovery stays as it is.
    if (repository_.GetHead() == nullptr) continue;
    const Reading reading = TakeReading();
    const Status status = WriteFileDurably(repository_.file_system(), path_,
                                           FormatRecord(reading.manifest_hash, reading.age_ms));
    if (log_throttle.ShouldLog(status)) {
      LogWarning("revisions will expire later after a restart: {}", status);
    }
  }
}

}  // namespace zenith
