// Finds the access profiles of the releases that a job reads, and starts those that fit it.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <mutex>

#include "worker/prefetch/trace/profile_replay.h"

namespace zenith {

// Thread-safe; never blocks.
class ProfileFinder {
 public:
  explicit ProfileFinder(const SpeculationContext& context) : context_(context) {}

  // Returns true if a running replay predicts this read.
  bool HandleRead(const ReadEvent& event);
  void Reset();

 private:
  struct Candidate {
    Entry file;
    std::string description;
    ProfileReplay replay;
    bool is_started = false;  // Guarded by mutex_.
  };
  using CandidatePtr = std::shared_ptr<Candidate>;

  void SearchAncestors(const ReadEvent& event);
  // These block.
  void LoadProfiles(const ObjectRef& root, const TreePath& release);
  void LoadCandidate(const CandidatePtr& candidate);
  StatusOr<Profile> ReadProfile(const Candidate& candidate);
  // Returns true, once, if the candidate fits the recent reads. Requires mutex_.
  bool ClaimStart(Candidate& candidate);

  const SpeculationContext& context_;
  InstanceCounter replays_{"zenith_client_profile_replays_total", "Access profiles replayed."};
  // One profile at a time is in memory in its decoded form.
  std::mutex decoding_mutex_;

  std::mutex mutex_;  // Guards every member below.
  RecentSet<size_t> searched_directories_{8192};
  std::vector<std::string> recent_paths_;
  std::list<CandidatePtr> candidates_;  // Most recently useful first.
};

}  // namespace zenith
