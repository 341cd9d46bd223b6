#include "proxy/parts/part_fetcher.h"

#include <algorithm>

#include "proxy/metrics.h"
#include "proxy/parts/part_assembly.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

MissRequest ReplacePart(MissRequest request, ObjectPart part) {
  request.part = std::move(part);
  return request;
}

// A server may reject a query or a range, and a cache on the path may hold a truncated copy.
bool MayWholeObjectSucceed(const Status& part_error) {
  return !absl::IsNotFound(part_error) && !absl::IsUnavailable(part_error) &&
         !absl::IsDeadlineExceeded(part_error);
}

}  // namespace

void PartFetcher::Fetch(MissRequest request, MissWaiter waiter) {
  client_.Post([this, request = std::move(request), waiter = std::move(waiter)]() mutable {
    if (request.part.IsWhole()) return misses_.AddWaiter(request, std::move(waiter));
    AddWaiter(request, PlanFetch(request), std::move(waiter));
  });
}

void PartFetcher::FetchWorkerRange(MissRequest request, MissWaiter waiter) {
  client_.Post([this, request = std::move(request), waiter = std::move(waiter)]() mutable {
    AddWorkerRange(request, std::move(waiter));
  });
}

void PartFetcher::Prefetch(const std::string& upstream_url, std::vector<ObjectPart> parts,
                           FetchPriority priority) {
  // Filter on the caller's thread, since in a storm all of `parts` are usually cached.
  std::erase_if(parts, [&](const ObjectPart& part) { return cache_.Contains(part); });
  if (parts.empty()) return;
  if (posted_hint_count_ > kMaxPostedHints) {
    return ProxyMetrics::Get().dropped_hints.Increment(static_cast<double>(parts.size()));
  }
  const auto get_weight = [](const std::vector<ObjectPart>& hints) {
    size_t weight = hints.size();
    for (const ObjectPart& hint : hints) weight += hint.ranges.size();
    return weight;
  };
  posted_hint_count_ += get_weight(parts);
  client_.Post([=, this, parts = std::move(parts), flow_id = ++prefetch_call_count_] {
    posted_hint_count_ -= get_weight(parts);
    if (priority == FetchPriority::kBackground &&
        misses_.GetLink({upstream_url})->scheduler.queued_count() >= kMaxQueueSizeForBackground) {
      return;
    }
    for (const ObjectPart& part : parts) AddHint({part, {upstream_url}, priority, flow_id});
  });
}

void PartFetcher::Promote(std::vector<ObjectPart> parts, uint64_t flow_id) {
  client_.Post([this, parts = std::move(parts), flow_id] {
    for (const ObjectPart& part : parts) {
      for (ObjectPart& pending : misses_.ListPendingParts(part.object)) {
        misses_.AddHint({std::move(pending), {}, FetchPriority::kDemand, flow_id});
      }
    }
  });
}

uint64_t PartFetcher::EstimateFetchBytes(const ObjectPart& part) const {
  if (cache_.ContainsObject(part.object.hash)) return 0;
  const uint64_t absent_bytes = part.CountBytes() - CountRangeBytes(cache_.ListCachedRanges(part));
  return absent_bytes > 0 && ShouldFetchWhole(part.object, absent_bytes) ? part.object.size
                                                                         : absent_bytes;
}

bool PartFetcher::ShouldFetchWhole(const ObjectRef& object, uint64_t absent_bytes) const {
  return fetches_whole_packs_ || object.size <= kMaxSmallTransferBytes ||
         absent_bytes * 100 >= object.size * kMinWholePackPercent ||
         cache_.CountCachedRanges(object.hash) >= kMaxCachedRangesPerPack;
}

PartFetcher::FetchPlan PartFetcher::PlanFetch(const MissRequest& request, bool is_early_range) {
  const ObjectRef& object = request.part.object;
  if (cache_.ContainsObject(object.hash)) return {.fetched_parts = {{object}}};
  FetchPlan plan{.cached_ranges = cache_.ListCachedRanges(request.part)};
  RangeList absent_ranges = SubtractRanges(request.part.ListRanges(), plan.cached_ranges);
  if (absent_ranges.empty() && object.size > 0) return plan;
  const std::vector<ObjectPart> pending_parts = misses_.ListPendingParts(object);
  for (const ObjectPart& pending : pending_parts) {
    RangeList rest = SubtractRanges(absent_ranges, pending.ranges);
    if (rest == absent_ranges) continue;
    plan.fetched_parts.push_back(pending);
    absent_ranges = std::move(rest);
    if (absent_ranges.empty()) return plan;
  }
  if (!is_early_range && !pending_parts.empty() && pending_parts.front().IsWhole()) {
    return {.fetched_parts = {{object}}};
  }
  size_t max_range_count = kMaxRangesPerPart;
  // A copy has no upstream, and its sibling may hold no more than the requested part.
  if (!is_early_range && !request.route.upstream_url.empty()) {
    const std::shared_ptr<UpstreamLink> link = misses_.GetLink({request.route.upstream_url});
    if (GetMonotonicTime() < link->range_list_retry_time) {
      absent_ranges = MergeRanges(std::move(absent_ranges), kMaxSingleRangeGapBytes);
      max_range_count = 1;
    }
    if (link->accepts_ranges == false || ShouldFetchWhole(object, CountRangeBytes(absent_ranges))) {
      return {.fetched_parts = {{object}}, .needs_new_fetch = true};
    }
  }
  std::ranges::move(SplitIntoParts(object, absent_ranges, max_range_count),
                    std::back_inserter(plan.fetched_parts));
  plan.needs_new_fetch = true;
  return plan;
}

void PartFetcher::AddWaiter(const MissRequest& request, const FetchPlan& plan, MissWaiter waiter) {
  if (!plan.IsWhole() && !request.route.upstream_url.empty()) {
    waiter.on_result = [this, request, waiter](const StatusOr<MissResult>& result) {
      if (result.ok() || !MayWholeObjectSucceed(result.status())) return waiter.on_result(result);
      client_.Post([this, request, waiter] {
        AddWaiter(request, {.fetched_parts = {{request.part.object}}}, waiter);
      });
    };
  }
  std::vector<ObjectPart> sources = SplitIntoParts(request.part.object, plan.cached_ranges);
  sources.insert(sources.begin(), plan.fetched_parts.begin(), plan.fetched_parts.end());
  std::vector<MissWaiter> waiters = SplitWaiter(request.part, sources, std::move(waiter));
  for (size_t index = 0; index < sources.size(); ++index) {
    misses_.AddWaiter(ReplacePart(request, sources[index]), std::move(waiters[index]));
  }
}

void PartFetcher::AddHint(MissRequest request) {
  for (ObjectPart& part : PlanFetch(request).fetched_parts) {
    request.part = std::move(part);
    misses_.AddHint(request);
  }
}

void PartFetcher::AddWorkerRange(const MissRequest& request, MissWaiter waiter) {
  const FetchPlan plan = PlanFetch(request);
  const uint64_t part_bytes = CountPartBytes(request.part.object);
  if (!plan.IsWhole() && !(plan.needs_new_fetch && RecordMiss(request, part_bytes))) {
    return AddWaiter(request, plan, std::move(waiter));
  }
  const MissRequest pack_request = ReplacePart(request, {request.part.object});
  const FetchPlan pack_plan = plan.IsWhole() ? plan : PlanFetch(pack_request);
  if (pack_plan.IsWhole() && !ShouldFetchRangeEarly(request, part_bytes)) {
    return AddWaiter(request, pack_plan, std::move(waiter));
  }
  AddWaiter(request, PlanFetch(request, /*is_early_range=*/true), std::move(waiter));
  pack_plan.IsWhole() ? misses_.AddHint(pack_request) : AddHint(pack_request);
}

// If no trace has named a part of the pack, its other blocks are the best guess of what the job
// reads next. A worker's own guess does not show that yet.
bool PartFetcher::RecordMiss(const MissRequest& request, uint64_t part_bytes) {
  const Hash& hash = request.part.object.hash;
  pack_misses_.Insert(hash, {.is_traced = part_bytes > 0});
  PackMisses& misses = *pack_misses_.Find(hash);
  if (request.priority == FetchPriority::kDemand) ++misses.demand_count;
  return ++misses.total_count >= kMaxMissesPerPack ||
         misses.demand_count >= (misses.is_traced ? kMaxDemandMissesPerPack : 1);
}

// The early ranges, and all other parts, of a pack that is fetched whole cross the WAN twice.
bool PartFetcher::ShouldFetchRangeEarly(const MissRequest& request, uint64_t part_bytes) {
  const ObjectRef& pack = request.part.object;
  if (request.priority != FetchPriority::kDemand || cache_.ContainsObject(pack.hash)) return false;
  const std::shared_ptr<UpstreamLink> link = misses_.GetLink({request.route.upstream_url});
  const uint64_t repeated_bytes = part_bytes + request.part.CountBytes();
  return pack.size >= std::max(kMinEarlyRangePackBytes, kPackBytesPerEarlyByte * repeated_bytes) &&
         !misses_.IsUnderway(pack.hash) && link->accepts_ranges.value_or(false) &&
         link->scheduler.estimator().round_trip_time() >= kMinEarlyRangeRoundTrip;
}

uint64_t PartFetcher::CountPartBytes(const ObjectRef& object) {
  std::vector<ByteRange> ranges = cache_.ListCachedRanges({object});
  for (const ObjectPart& part : misses_.ListPendingParts(object)) {
    ranges.insert(ranges.end(), part.ranges.begin(), part.ranges.end());
  }
  return CountRangeBytes(MergeRanges(std::move(ranges)));
}

}  // namespace zenith
