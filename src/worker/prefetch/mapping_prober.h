// Decides when the stored pages of a job are probed for its mappings.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "fetch/fetcher.h"
#include "worker/prefetch/mapped_pages.h"

namespace zenith {

// Probes run one at a time, and only for a job whose budget limits its lookahead. Each follows a
// store or a READ, so an idle mount makes none and its files stay closed.
class MappingProber {
 public:
  // The executor's side. A key is the hash prefix of a block or a pack.
  struct Callbacks {
    std::function<PreloadTarget*()> get_target;
    std::function<bool(uint64_t key)> has_charge;
    std::function<void(std::span<const uint64_t> keys)> confirm_charges;
    std::function<void(std::function<void()> event)> post_event;  // To the executor's thread.
  };

  // Stop `fetcher` before destroying this object.
  MappingProber(Fetcher& fetcher, Callbacks callbacks)
      : fetcher_(fetcher), callbacks_(std::move(callbacks)) {}

  // Call on the executor's thread, when `targets` of `batch` are stored.
  void AddTargets(const PrefetchStreamPtr& stream, const PrefetchBatch& batch,
                  std::span<const ProbeTarget> targets);
  // Makes a probe start after this call, if a job needs one. Thread-safe.
  void RequestProbe();

 private:
  // The streams of a job share their budget.
  using JobKey = std::weak_ptr<WasteBudget>;
  struct Job {
    std::weak_ptr<const PrefetchStream> stream;  // Of the latest targets.
    MountedTree tree;
    HiddenAccessCallback on_hidden_accesses;
    std::deque<ProbeTarget> targets;  // The least recently added or probed first.
    bool has_proof = false;           // A probe has proven one of its targets.
  };

  // Returns the next job that needs a probe, or null.
  Job* SelectJob();
  void StartProbe();
  // Returns true if `states` prove the use of one of `targets`, which were taken from `last_job_`.
  bool EvaluateProbe(std::span<const ProbeTarget> targets, std::span<const PageState> states);
  void PauseProbes(Duration probe_duration, bool has_proof);

  Fetcher& fetcher_;
  const Callbacks callbacks_;
  std::atomic<bool> has_jobs_ = false;
  std::atomic<bool> is_requested_ = false;

  // These belong to the executor's thread.
  std::map<JobKey, Job, std::owner_less<>> jobs_;
  JobKey last_job_;
  bool is_probing_ = false;  // Includes the pause after a probe.
  int pause_factor_ = 1;     // Of a probe's duration.
};

}  // namespace zenith
