#include "proxy/testing/simulated_job.h"

namespace zenith::simulation {
namespace {

constexpr double kReadFraction = 0.8;
constexpr uint64_t kRootCatalogBytes = 700;

double HashToFraction(uint64_t value) { return static_cast<double>(MixBits(value) % 10'000) / 1e4; }

}  // namespace

uint64_t CountPacks(const StormOptions& options) {
  const double fraction = options.variant_count > 1 ? kReadFraction : 1;
  return 1 +
         static_cast<uint64_t>(options.job_mb * 1e6 / fraction / (kBlockBytes * kBlocksPerPack));
}

SimulatedJob::SimulatedJob(const StormOptions& options, uint32_t seed)
    : options_(options), pack_count_(CountPacks(options)), random_(seed) {
  std::vector<double> weights;
  for (int rank = 1; rank <= options.variant_count; ++rank) weights.push_back(1.0 / rank);
  variant_ = std::discrete_distribution<>(weights.begin(), weights.end())(random_);
}

std::optional<MonotonicTime> SimulatedJob::Advance(
    MonotonicTime now, std::vector<ScheduledFetchPointer>& new_fetches) {
  bool has_consumed = false;
  while (!runs_.empty() && runs_.front().fetch->is_finished) {
    const uint64_t size = GetCoveredRange(runs_.front().fetch->blocks).size;
    if (!consumption_end_time_) {
      consumption_end_time_ =
          (has_consumed ? idle_time_ : now) +
          std::chrono::duration_cast<Duration>(std::chrono::duration<double, std::micro>(
              static_cast<double>(size) / options_.job_mb_per_s));
    }
    if (*consumption_end_time_ > now) break;
    idle_time_ = *std::exchange(consumption_end_time_, std::nullopt);
    has_consumed = has_trace_ = true;
    lookahead_bytes_ -= size;
    runs_.pop_front();
  }
  while (next_pack_ < pack_count_ &&
         (runs_.empty() ||
          (has_trace_ && static_cast<double>(lookahead_bytes_) < options_.lookahead_mb * 1e6))) {
    AddRun(new_fetches);
  }
  if (runs_.empty() || consumption_end_time_) return consumption_end_time_;
  Run& run = runs_.front();
  run.fetch->is_demand = true;
  if (!std::exchange(run.is_started, true)) new_fetches.push_back(run.fetch);
  return std::nullopt;
}

void SimulatedJob::AddRun(std::vector<ScheduledFetchPointer>& new_fetches) {
  const bool is_miss =
      next_block_ == 0 && (next_pack_ == 0 || HashToFraction(~next_pack_) < options_.miss_fraction);
  const uint64_t block_count = is_miss ? 1 : 1 + random_() % (2 * options_.mean_run_blocks - 1);
  const auto fetch = std::make_shared<ScheduledFetch>(ScheduledFetch{.object = next_pack_});
  for (; next_block_ < kBlocksPerPack && fetch->blocks.size() < block_count; ++next_block_)
    fetch->blocks.push_back({next_block_ * kBlockBytes, kBlockBytes});
  if (is_miss && next_pack_ == 0) fetch->blocks.front().size = kRootCatalogBytes;
  lookahead_bytes_ += GetCoveredRange(fetch->blocks).size;
  runs_.push_back({fetch, !is_miss});
  if (!is_miss) new_fetches.push_back(fetch);
  if (next_block_ == kBlocksPerPack) SkipUnreadPacks();
}

void SimulatedJob::SkipUnreadPacks() {
  next_block_ = 0;
  do {
    ++next_pack_;
  } while (next_pack_ < pack_count_ && options_.variant_count > 1 &&
           HashToFraction((variant_ << 32) + next_pack_) >= kReadFraction);
}

}  // namespace zenith::simulation
