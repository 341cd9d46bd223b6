#include "worker/prefetch/trace/profile_finder.h"

#include <absl/hash/hash.h>

#include "base/logging.h"
#include "worker/prefetch/tree_walk.h"

namespace zenith {
namespace {

constexpr size_t kMaxRecentPaths = 16;
constexpr size_t kMaxCandidates = 48;
constexpr size_t kMaxItemCount = 200'000;
// Small profiles are replayed side by side; larger ones one after another, to bound memory.
constexpr uint64_t kMaxConcurrentProfileBytes = 2 * kMiB;

}  // namespace

void ProfileFinder::Reset() {
  const std::lock_guard lock(mutex_);
  searched_directories_.Clear();
  recent_paths_.clear();
  candidates_.clear();
}

bool ProfileFinder::HandleRead(const ReadEvent& event) {
  const std::lock_guard lock(mutex_);
  if (event.is_first_read) {
    if (recent_paths_.size() == kMaxRecentPaths) recent_paths_.erase(recent_paths_.begin());
    recent_paths_.push_back(FormatTreePath(event.path).substr(1));
    // A job starts with a program. Reading any other single file must not fetch a profile.
    if (event.is_in_job || (event.file->mode & 0111) != 0) SearchAncestors(event);
  }
  bool is_predicted = false;
  size_t item_count = 0;
  for (auto next = candidates_.begin(); next != candidates_.end();) {
    const auto current = next++;
    const CandidatePtr& candidate = *current;
    item_count += candidate->replay.CountItems();
    if (item_count > kMaxItemCount) {
      candidates_.erase(current);
    } else if (candidate->is_started && candidate->replay.HandleRead(event)) {
      is_predicted = true;
      candidates_.splice(candidates_.begin(), candidates_, current);
    } else if (event.is_first_read && ClaimStart(*candidate)) {
      context_.pool.TrySubmit([this, candidate] { LoadCandidate(candidate); });
    }
  }
  return is_predicted;
}

void ProfileFinder::SearchAncestors(const ReadEvent& event) {
  const TreeReader& reader = context_.non_blocking_reader;
  EntryPtr directory = FindEntry(reader, event.root, {});
  size_t key = event.root.hash.GetPrefix();
  for (auto name = event.path.begin(); name != event.path.end() && directory != nullptr; ++name) {
    // The name of the profile directory sorts early, so it is in the first of several shards. That
    // catalog may be off the path to the file, so it is fetched only for a job.
    const std::vector<Shard>& shards = directory->listing->shards();
    const bool may_fetch = !shards.empty() && shards.front().first_name <= kProfileDirectoryName &&
                           !reader.IsCached(shards.front().catalog);
    if ((event.is_in_job || !may_fetch) && searched_directories_.Insert(key) &&
        (may_fetch || reader.LookUp(*directory, kProfileDirectoryName).value_or(directory))) {
      context_.pool.TrySubmit(
          [this, root = event.root, release = TreePath(event.path.begin(), name)] {
            LoadProfiles(root, release);
          });
    }
    directory = reader.LookUp(*directory, *name).value_or(nullptr);
    key = absl::HashOf(key, *name);
  }
}

void ProfileFinder::LoadProfiles(const ObjectRef& root, const TreePath& release) {
  const EntryPtr directory = FindEntry(context_.blocking_reader, root, release);
  if (directory == nullptr) return;
  const StatusOr<std::vector<Entry>> files = ListProfiles(context_.blocking_reader, *directory);
  if (!files.ok()) return;
  for (const Entry& file : *files) {
    const std::string path = fmt::format("{}/{}", kProfileDirectoryName, file.name);
    const CandidatePtr candidate(
        new Candidate{file, Quote(*JoinProfilePath(release, path)), {context_, root, release}});
    const std::lock_guard lock(mutex_);
    candidates_.push_front(candidate);
    if (candidates_.size() > kMaxCandidates) candidates_.pop_back();
    context_.pool.TrySubmit([this, candidate] { LoadCandidate(candidate); });
  }
}

StatusOr<Profile> ProfileFinder::ReadProfile(const Candidate& candidate) {
  ZENITH_ASSIGN_OR_RETURN(const std::string text,
                          context_.ReadRange(candidate.file, 0, candidate.file.size));
  return DecodeProfile(text);
}

// Runs when the profile is found and, if it did not fit the job then, again once it does.
void ProfileFinder::LoadCandidate(const CandidatePtr& candidate) {
  std::unique_lock decoding_lock(decoding_mutex_, std::defer_lock);
  if (candidate->file.size > kMaxConcurrentProfileBytes) decoding_lock.lock();
  const StatusOr<Profile> profile = ReadProfile(*candidate);
  if (!profile.ok()) {
    if (absl::IsCancelled(profile.status())) return;
    return context_.errors.AddWarning(
        fmt::format("ignoring profile {}: {}", candidate->description, profile.status()));
  }
  std::unique_lock lock(mutex_);
  if (!candidate->is_started) {
    lock.unlock();
    candidate->replay.SetProfile(*profile);
    lock.lock();
    if (!ClaimStart(*candidate)) return;
  }
  lock.unlock();
  LogInfo("replaying profile {} of {} ranges", candidate->description, profile->size());
  replays_.Add();
  candidate->replay.Run(*profile);
}

bool ProfileFinder::ClaimStart(Candidate& candidate) {
  if (candidate.is_started || !candidate.replay.Matches(recent_paths_)) return false;
  candidate.is_started = true;
  return true;
}

}  // namespace zenith
