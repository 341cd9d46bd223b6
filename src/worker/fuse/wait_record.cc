#include "worker/fuse/wait_record.h"

#include <algorithm>
#include <numeric>

#include "base/text.h"

namespace zenith {
namespace {

constexpr size_t kMaxPathCount = 256;
constexpr size_t kMaxPathBytes = 512;
constexpr size_t kPrintedPathCount = 10;

// Returns the `max_count` longest.
std::vector<std::pair<std::string, Duration>> SelectLongest(
    const absl::flat_hash_map<std::string, Duration>& times_by_path, size_t max_count) {
  std::vector<std::pair<std::string, Duration>> items(times_by_path.begin(), times_by_path.end());
  std::ranges::sort(items, std::greater(), &std::pair<std::string, Duration>::second);
  items.resize(std::min(items.size(), max_count));
  return items;
}

}  // namespace

void WaitRecord::BeginWait(uint64_t request_id, SlowJobLog::Cause cause, std::string path,
                           MonotonicTime now) {
  if (active_waits_.empty()) counted_time_ = now;
  if (path.size() > kMaxPathBytes) path = "..." + path.substr(path.size() - kMaxPathBytes);
  active_waits_.try_emplace(request_id, cause, std::move(path));
  ++request_count_;
}

void WaitRecord::EndWait(uint64_t request_id, std::optional<SlowJobLog::Cause> cause,
                         MonotonicTime now) {
  const auto wait = active_waits_.extract(request_id);
  if (wait.empty()) return;
  const MonotonicTime begin = std::exchange(counted_time_, now);
  first_minute_time_ +=
      std::max(Duration(0), std::min(now, start_time_ + std::chrono::minutes(1)) - begin);
  times_by_cause_.at(static_cast<size_t>(cause.value_or(wait.mapped().first))) += now - begin;
  times_by_path_[wait.mapped().second] += now - begin;
  if (times_by_path_.size() <= kMaxPathCount) return;
  const auto longest = SelectLongest(times_by_path_, kMaxPathCount / 2);
  times_by_path_ = {longest.begin(), longest.end()};
}

std::string WaitRecord::Finish(MonotonicTime now) {
  while (!active_waits_.empty()) EndWait(active_waits_.begin()->first, std::nullopt, now);
  if (request_count_ == 0) return "  the job did not wait for this mount\n";
  const Duration total = std::reduce(times_by_cause_.begin(), times_by_cause_.end());
  std::string text = fmt::format(
      "  the job waited {:.3f} s in {} requests, {:.3f} s of it in its first minute\n"
      "  the last wait ended after {:.3f} s\n  by cause:\n",
      ToSeconds(total), request_count_, ToSeconds(first_minute_time_),
      ToSeconds(counted_time_ - start_time_));
  for (size_t index = 0; index < times_by_cause_.size(); ++index) {
    if (times_by_cause_.at(index) == Duration(0)) continue;
    text += fmt::format("  {:9.3f} s  {}\n", ToSeconds(times_by_cause_.at(index)),
                        SlowJobLog::kCauseNames.at(index));
  }
  text += "  longest, by path:\n";
  for (const auto& [path, time] : SelectLongest(times_by_path_, kPrintedPathCount))
    text += fmt::format("  {:9.3f} s  {}\n", ToSeconds(time), Quote(path));
  return text + "  " + first_transfers_.DescribeIncrease() + "\n";
}

}  // namespace zenith
