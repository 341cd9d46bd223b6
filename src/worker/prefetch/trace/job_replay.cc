#include "worker/prefetch/trace/job_replay.h"

#include "base/metrics.h"
#include "trace/step_resolver.h"
#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

struct ReplayCounters {
  Counter& replays = GetCounter("zenith_client_profile_replays_total",
                                "Times that a job started to replay a release's traces.");
  Counter& requested_bytes = GetCounter("zenith_client_replayed_bytes_total",
                                        "Content that was prefetched because traces name it.");
  Counter& confirmed_bytes =
      GetCounter("zenith_client_replayed_used_bytes_total",
                 "An estimate, from samples, of the replayed content that jobs then read.");
};

ReplayCounters& GetCounters() {
  static ReplayCounters counters;
  return counters;
}

PrefetchStep MakePrefetchStep(ResolvedStep resolved, bool is_checkpoint) {
  ProfileStep& step = resolved.step;
  PrefetchStep::Kind kind = PrefetchStep::Kind::kLookup;
  if (step.kind == StepKind::kRead) kind = PrefetchStep::Kind::kRange;
  if (step.kind == StepKind::kListing) kind = PrefetchStep::Kind::kListing;
  return {kind,        std::move(step.path), std::move(resolved.entry),
          step.offset, step.length,          is_checkpoint};
}

}  // namespace

void JobReplay::AddTraces(const ReleaseTracesPtr& traces) {
  if (model_bytes_ > 2 * GetShareBytes(kTraceMemory)) return;
  model_bytes_ += traces->model.EstimateMemoryBytes();
  const MutexLock lock(traces->mutex);
  releases_.insert(traces->is_published ? releases_.begin() : releases_.end(),
                   {traces, {traces->model, traces->resident, seed_}});
}

JobReplay::Release* JobReplay::FindRelease(std::string_view path) {
  const auto found = std::ranges::find_if(releases_, [&](const Release& release) {
    return release.traces->FindPath(path).has_value();
  });
  return found == releases_.end() ? nullptr : &*found;
}

bool JobReplay::IsSparselyTraced(const ProfileStep& read) {
  const Release* release = FindRelease(read.path);
  if (release == nullptr) return false;
  const auto [begin, end] = release->traces->FindUnits(read);
  const auto units = std::span(release->traces->model.units()).subspan(begin, end - begin);
  if (units.empty()) return false;
  const auto is_gap = [](const TraceUnit& left, const TraceUnit& right) {
    return left.offset + left.length < right.offset;
  };
  if (std::ranges::adjacent_find(units, is_gap) != units.end()) return true;
  const bool lacks_start = units.front().offset > read.offset;
  const bool lacks_end = units.back().offset + units.back().length < read.offset + read.length;
  // A learned range that is too long to lie inside a read may just be a whole block.
  return release->traces->is_published ? lacks_start || lacks_end : lacks_start && lacks_end;
}

bool JobReplay::ObserveStep(const MountedTree& tree, const ProfileStep& step,
                            Profile& inferred_steps) {
  Release* release = FindRelease(step.path);
  if (release == nullptr) return false;
  ReleaseTraces& traces = *release->traces;
  const auto [begin, end] = traces.FindUnits(step);
  if (begin == end) return false;

  const bool is_site_cold = context_.prefetcher.IsSiteCold();
  ReplayPlan plan;
  {
    const MutexLock lock(traces.mutex);
    for (uint32_t unit = begin; unit < end; ++unit) {
      release->replay.ObserveUnit(unit, is_site_cold, plan);
    }
  }
  if (!std::exchange(release->is_started, true)) GetCounters().replays.Increment();
  GetCounters().requested_bytes.Increment(static_cast<double>(plan.requested_bytes));
  GetCounters().confirmed_bytes.Increment(static_cast<double>(plan.confirmed_bytes));
  const auto get_path = [&](uint32_t unit) {
    const TraceModel& model = traces.model;
    return JoinStepPath(traces.release, model.paths()[model.units()[unit].path_index].path);
  };
  for (const uint32_t unit : plan.inferred) {
    if (std::optional<std::string> path = get_path(unit)) {
      inferred_steps.emplace_back(traces.model.GetStep(unit)).path = *std::move(path);
    }
  }
  // Storing a path that belongs to other traces would hide their checkpoints.
  if (release != &releases_.front()) {
    std::erase_if(plan.requested, [&](const ReplayPlan::Item& item) {
      return FindRelease(get_path(item.unit).value_or("")) != release;
    });
  }
  if (is_site_cold && !std::exchange(release->are_catalogs_requested, true)) {
    context_.executor.Submit(
        job_, {.tree = tree, .depth = PrefetchDepth::kSite, .objects = traces.catalogs});
  }
  SubmitUnits(tree, release->traces, depth_, std::move(plan.requested));
  SubmitUnits(tree, release->traces, PrefetchDepth::kSite, std::move(plan.distant));
  return true;
}

void JobReplay::SubmitUnits(const MountedTree& tree, const ReleaseTracesPtr& traces,
                            PrefetchDepth depth, std::vector<ReplayPlan::Item> items) const {
  if (items.empty()) return;
  const auto attempt = [&executor = context_.executor, job = job_, tree, traces, depth,
                        remaining = std::make_shared<decltype(items)>(std::move(items))](
                           const TreeReader& reader, LoadContext&) {
    StepResolver resolver(tree.revision.root, traces->release);
    PrefetchBatch batch{.tree = tree, .depth = depth};
    std::erase_if(*remaining, [&](const ReplayPlan::Item& item) {
      const ProfileStep step = traces->model.GetStep(item.unit);
      if (item.is_checkpoint && step.kind != StepKind::kRead) return true;
      auto resolved = resolver.Resolve(reader, step);
      if (!resolved.ok()) return !IsPending(resolved.status());
      if (*resolved)
        batch.steps.push_back(MakePrefetchStep(**std::move(resolved), item.is_checkpoint));
      return true;
    });
    if (!batch.steps.empty()) executor.Submit(job, std::move(batch));
    return remaining->empty() ? OkStatus() : MakePendingError();
  };
  context_.pool.TrySubmit([&catalogs = context_.catalogs, attempt] {
    catalogs.RunOperation(FetchPriority::kSpeculative, attempt, [](const Status&) {});
  });
}

}  // namespace zenith
