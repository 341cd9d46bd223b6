// Feeds the executor from the traces of every release that one job uses.

#pragma once

#include <list>

#include "worker/prefetch/prefetch_context.h"
#include "worker/prefetch/subtree/read_pattern.h"
#include "worker/prefetch/trace/release_traces.h"
#include "worker/prefetch/trace/trace_replay.h"
#include "worker/prefetch/tuning.h"

namespace zenith {

// Not thread-safe; never blocks.
class JobReplay {
 public:
  // `target` is kPageCache, or kWorker for a job whose every access is to stay visible.
  JobReplay(const PrefetchContext& context, const MountedTree& tree, PrefetchTarget target,
            std::shared_ptr<ReadPattern> pattern = std::make_shared<ReadPattern>());

  // `on_room` runs on the executor's thread when a batch has started, and should call Refill.
  void SetRoomCallback(std::function<void()> on_room) { on_room_ = std::move(on_room); }
  // `callback` is PrefetchBatch::on_hidden_accesses, and should call ObserveHiddenReads.
  using HiddenReadCallback =
      std::function<void(const std::weak_ptr<const ReleaseTraces>&, const PrefetchDirectory&,
                         std::span<const HiddenAccess>)>;
  void SetHiddenReadCallback(HiddenReadCallback callback) {
    on_hidden_accesses_ = std::move(callback);
  }
  // A step belongs to live traces or published profiles that know it, or else to the first traces
  // that do.
  void AddTraces(const ReleaseTracesPtr& traces);
  // Ends the predictions of the live traces so far.
  void StopLiveTraces();
  // Until this call only names are predicted, so that `stat` and `find` fetch no pack. A job whose
  // pages are all cached makes only lookups.
  void StartContent();

  // Returns true if a trace holds `step`. Appends to `inferred_steps` those that were hidden by
  // prefetching and that the job has probably taken.
  bool ObserveStep(const ProfileStep& step, Profile& inferred_steps);
  // Delays the start of the replay of the releases around `step`, which no trace holds.
  void ObserveUntracedStep(const ProfileStep& step);
  // Like ObserveStep, for the reads of preloaded units of `traces`.
  void ObserveHiddenReads(const ReleaseTraces& traces, std::span<const HiddenAccess> reads,
                          Profile& inferred_steps);
  // The job fetches blocks of this cost on demand, for `read`. Call before ObserveStep.
  void RecordFetch(const ProfileStep& read, uint64_t cost_bytes);
  // Submits predictions until the streams' queues are full.
  void Refill();

  // True if the job is in a release of which one trace describes it, and has no live trace.
  bool FollowsLearnedTrace() const;
  bool IsTraced(std::string_view path);
  // True if a sampled trace that is being replayed may stand for `read`, although it lacks it.
  bool MayHaveOmitted(const ProfileStep& read) const;
  // True if page-exact traces hold only some pages of `read`. The others lie outside start packs.
  bool IsSparselyTraced(const ProfileStep& read);

  // The job's other predictors share it.
  const std::shared_ptr<WasteBudget>& budget() const { return budget_; }

 private:
  struct Release {
    ReleaseTracesPtr traces;
    TraceReplay replay;
    bool is_started = false;
    // Until `is_started`: by how many the job's recent untraced files outnumber its traced ones.
    int untraced_file_excess = 0;
    bool is_exhausted = false;  // Its order has predicted nothing since its last observed file.
    bool are_catalogs_requested = false;  // For the site.
    bool are_catalogs_fetched = false;    // For this worker.
  };
  struct Queue {
    TraceReplay::Kind kind;
    PrefetchStreamPtr stream;
    // The estimated cost of the batches that have not started.
    std::shared_ptr<std::atomic<uint64_t>> queued_bytes = std::make_shared<std::atomic<uint64_t>>();
  };

  struct Chunk {
    std::vector<uint32_t> units;       // Those that are not yet submitted.
    std::function<void()> on_started;  // Optional. For the batch of the last units.
  };

  static bool IsLive(const Release* release) { return release->traces->is_live; }
  Release* FindRelease(const ProfileStep& step);
  bool ObserveTracedStep(Release& release, const ProfileStep& step, Profile& inferred_steps);
  // Requests what is needed further ahead than the streams predict.
  void RequestAhead(Release& release);
  void RequestDistantUnits(Release& release);
  void FetchCatalogs(Release& release);
  // Removes those of `units` that the traces of another Release have predicted.
  void RemoveRepeatedUnits(const Release& release, std::vector<uint32_t>& units);
  void RefillQueue(const Queue& queue, Release& release);
  // Resolves the paths of `chunks` on the pool, and submits each unit as soon as its catalogs are
  // loaded. One task takes the chunks in order, so that later ones do not spend the budget first.
  void SubmitChunks(const Release& release, const PrefetchStreamPtr& stream,
                    std::vector<Chunk> chunks) const;

  const PrefetchContext& context_;
  const MountedTree tree_;
  const std::shared_ptr<WasteBudget> budget_ = std::make_shared<WasteBudget>();
  const std::shared_ptr<ReadPattern> pattern_;
  const std::array<Queue, 2> queues_;
  const PrefetchStreamPtr distant_stream_ =
      MakeStream({.target = PrefetchTarget::kSite, .hints_ranges = true});
  const PrefetchStreamPtr live_distant_stream_ = MakeStream({PrefetchTarget::kSite});
  const PrefetchStreamPtr catalog_stream_ =
      MakeStream({PrefetchTarget::kWorker, budget_, kNearbyLimits});
  std::function<void()> on_room_;
  HiddenReadCallback on_hidden_accesses_;
  std::list<Release> releases_;
  // Those that may have predictions: live traces in order, and then the others, last observed
  // first.
  std::list<Release*> active_releases_;
  // Hashes of the predicted steps, once the job has a live trace. That repeats the learned ones.
  std::optional<absl::flat_hash_set<size_t>> predicted_steps_;
  size_t traced_lookup_count_ = 0;
  bool predicts_content_ = false;
};

}  // namespace zenith
