#include "worker/prefetch/trace/job_replay.h"

#include "trace/step_resolver.h"
#include "worker/prefetch/prefetch_activity.h"
#include "worker/prefetch/trace/chunk_resolver.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

// A process that has looked up this many traced files without reading one has their pages cached.
constexpr size_t kMinTracedLookupCount = 8;
// A job that reads scattered files hits a traced one by chance. A program that starts after such
// reads has its traces replayed after at most this many files.
constexpr int kMaxUntracedFileExcess = 8;

bool IsFileStart(const ProfileStep& step) {
  return step.kind == StepKind::kRead && step.offset == 0;
}

void AppendSteps(const ReleaseTraces& traces, std::span<const uint32_t> units, Profile& steps) {
  for (const uint32_t unit : units) {
    ProfileStep step = traces.model.GetStep(unit);
    if (auto path = JoinStepPath(traces.release, step.path)) {
      step.path = *std::move(path);
      steps.push_back(std::move(step));
    }
  }
}

}  // namespace

JobReplay::JobReplay(const PrefetchContext& context, const MountedTree& tree, PrefetchTarget target,
                     std::shared_ptr<ReadPattern> pattern)
    : context_(context),
      tree_(tree),
      pattern_(std::move(pattern)),
      queues_{{{TraceReplay::Kind::kNearby,
                MakeStream({target, budget_, kNearbyLimits, /*is_urgent=*/true})},
               {TraceReplay::Kind::kOrdered, MakeStream({target, budget_, kOrderedLimits,
                                                         /*is_urgent=*/false})}}} {}

void JobReplay::AddTraces(const ReleaseTracesPtr& traces) {
  if (traces->model.trace_count() == 0) return;
  const bool has_precedence = traces->is_profile || traces->is_live;
  Release& release = *releases_.insert(has_precedence ? releases_.begin() : releases_.end(),
                                       {traces, TraceReplay(traces->model)});
  if (!traces->is_live) return;
  if (!predicted_steps_) {
    predicted_steps_.emplace();
    for (const Release& other : releases_) {
      std::vector<uint32_t> units = other.replay.ListTakenUnits();
      RemoveRepeatedUnits(other, units);
    }
  }
  // A live trace continues the job's latest reads, or the live trace before it.
  const TraceModel& model = traces->model;
  const auto first_read = std::ranges::find(
      model.GetOrder(0), StepKind::kRead, [&](uint32_t unit) { return model.units()[unit].kind; });
  if (first_read == model.GetOrder(0).end()) return;
  release.replay.ObserveFile(model.units()[*first_read].path_index);
  release.is_started = true;
  active_releases_.insert(std::ranges::find(active_releases_, false, IsLive), &release);
  context_.executor().Resume();
  Refill();
  RequestAhead(release);
}

void JobReplay::StopLiveTraces() {
  active_releases_.remove_if(IsLive);
  // They stay, because the reads of what they have preloaded belong in the job's trace.
  std::list<Release> live_releases;
  for (auto next = releases_.begin(); next != releases_.end();) {
    const auto release = next++;
    if (!IsLive(&*release)) continue;
    release->is_exhausted = false;  // So that no step makes it active again.
    live_releases.splice(live_releases.end(), releases_, release);
  }
  releases_.splice(releases_.end(), live_releases);
}

bool JobReplay::FollowsLearnedTrace() const {
  return !predicted_steps_ && !active_releases_.empty() &&
         active_releases_.front()->replay.FollowsOneTrace();
}

void JobReplay::RemoveRepeatedUnits(const Release& release, std::vector<uint32_t>& units) {
  if (!predicted_steps_) return;
  std::erase_if(units, [&](uint32_t unit) {
    const ProfileStep step = release.traces->model.GetStep(unit);
    const std::string path = JoinStepPath(release.traces->release, step.path).value_or("");
    return !predicted_steps_->insert(absl::HashOf(path, step.kind, step.offset, step.length))
                .second;
  });
}

void JobReplay::StartContent() {
  if (std::exchange(predicts_content_, true)) return;
  for (Release& release : releases_) release.replay.ForgetChunks();
}

bool JobReplay::IsTraced(std::string_view path) {
  return std::ranges::any_of(releases_, [&](const Release& release) {
    return release.traces->FindPath(path).has_value();
  });
}

bool JobReplay::MayHaveOmitted(const ProfileStep& read) const {
  return std::ranges::any_of(active_releases_, [&](const Release* release) {
    return !IsLive(release) && release->traces->MayHaveOmitted(read);
  });
}

JobReplay::Release* JobReplay::FindRelease(const ProfileStep& step) {
  // Each live trace has only some ranges of a large file.
  const auto found = std::ranges::find_if(releases_, [&](const Release& release) {
    if (!IsLive(&release)) return release.traces->FindPath(step.path).has_value();
    const auto [begin, end] = release.traces->FindUnits(step);
    return begin != end;
  });
  return found == releases_.end() ? nullptr : &*found;
}

bool JobReplay::IsSparselyTraced(const ProfileStep& read) {
  const Release* release = FindRelease(read);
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
  // A learned range may be a whole block rather than exact pages, so it counts as sparse only if it
  // lies strictly inside `read`.
  return release->traces->is_profile ? lacks_start || lacks_end : lacks_start && lacks_end;
}

bool JobReplay::ObserveStep(const ProfileStep& step, Profile& inferred_steps) {
  Release* release = FindRelease(step);
  if (release == nullptr) ObserveUntracedStep(step);
  const bool is_traced = release != nullptr && ObserveTracedStep(*release, step, inferred_steps);
  if (!is_traced) budget_->RecordMiss({.content_bytes = step.length});
  if (active_releases_.empty()) return is_traced;
  context_.executor().Resume();
  Refill();
  if (is_traced && predicts_content_) RequestAhead(*release);
  return is_traced;
}

void JobReplay::RecordFetch(const ProfileStep& read, uint64_t cost_bytes) {
  budget_->RecordMiss({cost_bytes});
  // On a slow link every job overtakes its replay, whose bytes would only delay it.
  const Release* release = context_.fetcher().IsLinkSlow() ? nullptr : FindRelease(read);
  if (release == nullptr) return;
  // The job has overtaken the replay of its order. If it skips files, its reads alone would never
  // free the lookahead as fast as it advances.
  const auto [begin, end] = release->traces->FindUnits(read);
  if (begin != end && release->replay.IsInFollowedOrder(begin)) budget_->SkipLookahead();
}

void JobReplay::ObserveUntracedStep(const ProfileStep& step) {
  if (!IsFileStart(step)) return;
  for (Release& release : releases_) {
    const std::string& directory = release.traces->release;
    if (release.is_started || release.traces->is_profile || !step.path.starts_with(directory + "/"))
      continue;
    if (release.traces->MayHaveOmitted(step)) continue;
    release.untraced_file_excess =
        std::min(release.untraced_file_excess + 1, kMaxUntracedFileExcess);
  }
}

void JobReplay::ObserveHiddenReads(const ReleaseTraces& traces, std::span<const HiddenAccess> reads,
                                   Profile& inferred_steps) {
  const auto release =
      std::ranges::find(releases_, &traces, [](const Release& item) { return item.traces.get(); });
  if (release == releases_.end()) return;
  std::vector<uint32_t> units;
  for (const HiddenAccess& read : reads) {
    if (read.trace_unit != PrefetchStep::kNoTraceUnit)
      release->replay.ObserveHiddenRead(read.trace_unit, units);
  }
  AppendSteps(traces, units, inferred_steps);
  Refill();
  RequestAhead(*release);
}

void JobReplay::RequestAhead(Release& release) {
  if (context_.executor().site().IsCold()) RequestDistantUnits(release);
  if (release.replay.GetDistantMissCount() >= kDistantMissesBeforeCatalogs) FetchCatalogs(release);
}

void JobReplay::FetchCatalogs(Release& release) {
  if (std::exchange(release.are_catalogs_fetched, true)) return;
  std::vector<BlockRef> blocks;
  uint64_t byte_count = 0;
  for (const ObjectRef& catalog : release.traces->catalogs) {
    if ((byte_count += catalog.size) > kMaxFetchedCatalogBytes) break;
    blocks.push_back(MakeWholeObjectBlock(catalog));
  }
  context_.executor().SubmitGuess(catalog_stream_, blocks);
}

bool JobReplay::ObserveTracedStep(Release& release, const ProfileStep& step,
                                  Profile& inferred_steps) {
  static Counter& replay_count =
      GetCounter("zenith_client_profile_replays_total",
                 "Times that a job started to replay a release's traces.");
  const ReleaseTraces& traces = *release.traces;
  const auto [begin, end] = traces.FindUnits(step);
  const uint32_t path_index = *traces.FindPath(step.path);
  // The job reads or looks up a file that a trace reads.
  const bool is_file = traces.model.GetReaders(path_index) != 0;
  if (is_file && step.kind == StepKind::kLookup) ++traced_lookup_count_;
  if (is_file) release.replay.ObserveFile(path_index);
  std::vector<uint32_t> inferred_units;
  bool is_miss = false;
  for (uint32_t unit = begin; unit < end; ++unit)
    is_miss |= release.replay.ObserveUnit(unit, inferred_units);
  if (is_miss) budget_->RecordMiss({.content_bytes = step.length});
  AppendSteps(traces, inferred_units, inferred_steps);
  if (IsFileStart(step) && !is_file) ObserveUntracedStep(step);
  if (IsFileStart(step) && is_file && release.untraced_file_excess > 0)
    --release.untraced_file_excess;
  if (release.untraced_file_excess > 0) return false;
  if (is_file && (predicts_content_ || traced_lookup_count_ >= kMinTracedLookupCount)) {
    if (!std::exchange(release.is_started, true)) {
      replay_count.Increment();
      ++traces.replay_count;
    }
    if (std::exchange(release.is_exhausted, false) || !IsLive(&release)) {
      active_releases_.remove(&release);
      active_releases_.insert(std::ranges::find(active_releases_, false, IsLive), &release);
    }
  }
  return begin != end;
}

void JobReplay::RequestDistantUnits(Release& release) {
  if (!std::exchange(release.are_catalogs_requested, true)) {
    PrefetchBatch batch{.tree = tree_};
    std::ranges::transform(release.traces->catalogs, std::back_inserter(batch.blocks),
                           MakeWholeObjectBlock);
    context_.executor().Submit(distant_stream_, std::move(batch));
  }
  if (std::vector<uint32_t> units = release.replay.TakeDistantUnits(); !units.empty())
    SubmitChunks(release, IsLive(&release) ? live_distant_stream_ : distant_stream_,
                 {{std::move(units)}});
}

void JobReplay::Refill() {
  for (const Queue& queue : queues_) {
    for (Release* release : active_releases_) RefillQueue(queue, *release);
  }
  // A job may receive hundreds of live traces.
  active_releases_.remove_if(
      [](const Release* release) { return IsLive(release) && release->is_exhausted; });
}

void JobReplay::RefillQueue(const Queue& queue, Release& release) {
  release.replay.SetDense(pattern_->is_dense);
  release.replay.SetShared(release.traces->replay_count > 1);
  if (release.replay.IsUnordered()) pattern_->is_unordered = true;
  // An urgent stream queues few chunks, so that the predictions for a later miss do not wait. A
  // dense job stays longer in a package. Queued steps also keep their catalogs in memory.
  const uint64_t max_queued_bytes =
      queue.stream->is_urgent
          ? (release.replay.IsNewDenseJob() ? 8 : 2) * kMaxNearbyChunkBytes
          : std::min(kMaxQueuedReplayBytes, context_.executor().max_lookahead_bytes() / 4);
  const uint64_t reserved_bytes = release.replay.GetReservedBytes(queue.kind, *budget_);
  std::vector<Chunk> chunks;
  while (*queue.queued_bytes < max_queued_bytes &&
         *queue.queued_bytes + reserved_bytes < queue.stream->GetAvailableBytes()) {
    std::vector<uint32_t> units = release.replay.TakeChunk(queue.kind);
    if (units.empty() && queue.kind == TraceReplay::Kind::kOrdered) release.is_exhausted = true;
    if (units.empty()) break;
    RemoveRepeatedUnits(release, units);
    if (units.empty()) continue;
    uint64_t cost_bytes = 0;
    for (const uint32_t unit : units)
      cost_bytes += release.traces->model.GetCostBytes(unit, unit + 1);
    *queue.queued_bytes += cost_bytes;
    // A batch that fails or is dropped releases `reservation` without calling `on_room`, so an
    // outage pauses the replay until the job's next request.
    std::shared_ptr<void> reservation(nullptr, [queued_bytes = queue.queued_bytes, cost_bytes](
                                                   void*) { *queued_bytes -= cost_bytes; });
    chunks.push_back(
        {std::move(units), [reservation = std::move(reservation), on_room = on_room_]() mutable {
           reservation.reset();
           on_room();
         }});
  }
  if (!chunks.empty()) SubmitChunks(release, queue.stream, std::move(chunks));
}

void JobReplay::SubmitChunks(const Release& release, const PrefetchStreamPtr& stream,
                             std::vector<Chunk> chunks) const {
  const bool is_unordered = release.replay.IsUnordered() && pattern_->is_dense;
  // The sample itself reaches nearly every pack, so hints need no other files.
  const bool is_sampled =
      release.replay.IsLeaderSampled() && stream->target != PrefetchTarget::kSite;
  const ChunkOptions options{tree_.revision.root,
                             release.traces,
                             predicts_content_,
                             is_unordered ? pattern_ : nullptr,
                             stream->hints_ranges ? kPageFaultMarginBytes : 0,
                             is_sampled};
  PrefetchBatch batch_template{.tree = tree_, .is_unordered = is_unordered};
  if (on_hidden_accesses_)
    batch_template.on_hidden_accesses =
        std::bind_front(on_hidden_accesses_, std::weak_ptr(release.traces));
  const auto submit_resolved_units = [&executor = context_.executor(), options, batch_template,
                                      stream, activity = PrefetchActivity()](
                                         const TreeReader& reader, Chunk& chunk) {
    PrefetchBatch batch = batch_template;
    batch.steps = ResolveChunk(reader, options, chunk.units);
    const bool is_last = chunk.units.empty();
    if (is_last) batch.on_started = std::exchange(chunk.on_started, nullptr);
    if (is_last || !batch.steps.empty()) executor.Submit(stream, std::move(batch));
    return is_last ? OkStatus() : MakePendingError();
  };
  context_.TrySubmitTask([&catalogs = context_.catalogs(), submit_resolved_units,
                          chunks = std::move(chunks)]() mutable {
    for (Chunk& chunk : chunks) {
      const auto attempt = [submit_resolved_units,
                            remainder = std::make_shared<Chunk>(std::exchange(chunk, {}))](
                               const TreeReader& reader, LoadContext&) {
        return submit_resolved_units(reader, *remainder);
      };
      catalogs.RunOperation(FetchPriority::kSpeculative, attempt, [](const Status&) {});
    }
  });
}

}  // namespace zenith
