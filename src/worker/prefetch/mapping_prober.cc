#include "worker/prefetch/mapping_prober.h"

#include <algorithm>

#include "worker/prefetch/prefetch_activity.h"

namespace zenith {
namespace {

// Bounds a job's memory and the duration of its probe, at about 1 GB of pages.
constexpr int64_t kMaxTargetCount = 8192;
// The targets of one probe, until a job has shown that it maps files.
constexpr int64_t kMaxTrialTargetCount = 512;
// The pause grows with each probe that proves nothing, as for a job that maps no file.
constexpr int kMaxPauseFactor = 32;
constexpr std::chrono::milliseconds kMaxPause{500};

}  // namespace

void MappingProber::AddTargets(const PrefetchStreamPtr& stream, const PrefetchBatch& batch,
                               std::span<const ProbeTarget> targets) {
  if (stream == nullptr || targets.empty()) return;
  Job& job = jobs_[stream->budget];
  job = {stream, batch.tree, batch.on_hidden_accesses, std::move(job.targets), job.has_proof};
  job.targets.insert(job.targets.end(), targets.begin(), targets.end());
  while (std::ssize(job.targets) > kMaxTargetCount) job.targets.pop_front();
  has_jobs_ = true;
  RequestProbe();
}

void MappingProber::RequestProbe() {
  if (has_jobs_ && !is_requested_.exchange(true)) callbacks_.post_event([this] { StartProbe(); });
}

MappingProber::Job* MappingProber::SelectJob() {
  std::erase_if(jobs_, [](const auto& item) {
    return item.second.stream.expired() || item.second.targets.empty();
  });
  has_jobs_ = !jobs_.empty();
  auto next = jobs_.upper_bound(last_job_);
  for (size_t count = 0; count < jobs_.size(); ++count, ++next) {
    if (next == jobs_.end()) next = jobs_.begin();
    Job& job = next->second;
    const PrefetchStreamPtr stream = job.stream.lock();
    if (stream == nullptr || stream->HasSpareBudget()) continue;
    std::erase_if(job.targets, [this](const ProbeTarget& target) {
      return std::ranges::none_of(target.keys, std::cref(callbacks_.has_charge));
    });
    if (job.targets.empty()) continue;
    last_job_ = next->first;
    return &job;
  }
  return nullptr;
}

void MappingProber::StartProbe() {
  if (is_probing_ || !is_requested_.exchange(false)) return;
  PreloadTarget* preload_target = callbacks_.get_target();
  Job* job = SelectJob();
  if (preload_target == nullptr || job == nullptr) return;
  is_probing_ = true;
  const auto end = std::ranges::next(job->targets.begin(),
                                     job->has_proof ? kMaxTargetCount : kMaxTrialTargetCount,
                                     job->targets.end());
  const auto targets = std::make_shared<std::vector<ProbeTarget>>(job->targets.begin(), end);
  job->targets.erase(job->targets.begin(), end);
  std::ranges::sort(*targets, {}, [](const ProbeTarget& target) {
    return std::pair(target.range.file->key, target.range.first_page_index);
  });
  MappingProbe probe{job->tree};
  std::ranges::transform(*targets, std::back_inserter(probe.ranges), &ProbeTarget::range);
  preload_target->ProbeMappings(
      probe, [this, targets, start_time = GetMonotonicTime(),
              activity = PrefetchActivity()](std::vector<PageState> states) {
        callbacks_.post_event([=, this, states = std::move(states)] {
          PauseProbes(GetMonotonicTime() - start_time, EvaluateProbe(*targets, states));
        });
      });
}

bool MappingProber::EvaluateProbe(std::span<const ProbeTarget> targets,
                                  std::span<const PageState> states) {
  Job& job = jobs_.at(last_job_);
  std::vector<uint64_t> proven_keys;
  for (const ProbeTarget& target : targets) {
    if (states.empty()) break;
    const auto own_states = states.first(target.range.page_count);
    states = states.subspan(own_states.size());
    // Such a target is dropped, because each further probe of it would cost a request.
    if (std::ranges::count(own_states, PageState::kUnknown) > 0) continue;
    if (HasAccessedPage(target, own_states)) {
      proven_keys.insert(proven_keys.end(), target.keys.begin(), target.keys.end());
    } else {
      job.targets.push_back(target);
    }
  }
  if (proven_keys.empty()) return false;
  job.has_proof = true;
  callbacks_.confirm_charges(proven_keys);
  if (job.on_hidden_accesses) job.on_hidden_accesses({}, {});
  return true;
}

void MappingProber::PauseProbes(Duration probe_duration, bool has_proof) {
  pause_factor_ = has_proof ? 1 : std::min(pause_factor_ + 1, kMaxPauseFactor);
  const auto resume_probes = [this] {
    is_probing_ = false;
    StartProbe();
  };
  fetcher_.Schedule(std::min<Duration>(probe_duration * pause_factor_, kMaxPause),
                    [this, resume_probes, activity = PrefetchActivity()] {
                      callbacks_.post_event(resume_probes);
                    });
}

}  // namespace zenith
