#include "trace/predecessor_finder.h"

#include <algorithm>
#include <deque>
#include <set>

#include "trace/name_matcher.h"
#include "trace/path_lookup.h"
#include "trace/release_splitter.h"
#include "trace/tuning.h"

namespace zenith {

using namespace trace_tuning;

struct PredecessorFinder::Candidate {
  explicit Candidate(const TraceIndexEntry& entry)
      : entry(&entry),
        masked_path(MaskVersions(entry.release)),
        name_hash(absl::HashOf(GetLastName(masked_path))),
        parent_name_hash(absl::HashOf(GetLastName(GetDirectoryPath(masked_path)))) {}

  // Returns 0 for unrelated names, and more for closer ones.
  int RateNames(const Candidate& other) const {
    return (masked_path == other.masked_path ? 2 : 0) + (name_hash == other.name_hash ? 1 : 0) +
           (parent_name_hash == other.parent_name_hash ? 1 : 0);
  }

  const TraceIndexEntry* entry;
  std::string masked_path;
  size_t name_hash;
  size_t parent_name_hash;
};

struct PredecessorFinder::Sample {
  std::vector<std::string> file_paths;
  int64_t last_report_unix_seconds = 0;
  size_t exact_trace_count = 0;
};

std::vector<PredecessorFinder::Candidate> PredecessorFinder::ListCandidates(
    const ReleaseMap& releases) {
  std::vector<Candidate> candidates;
  for (const auto& [release, entry] : releases) candidates.emplace_back(entry);
  // Later versions first, which makes the selection of the latest ones cheap.
  std::ranges::reverse(candidates);
  return candidates;
}

std::shared_ptr<const PredecessorFinder::Sample> PredecessorFinder::LoadSample(
    const ObjectRef& bundle) {
  if (auto cached = samples_.Find(bundle)) return *std::move(cached);
  const auto sample = std::make_shared<Sample>();
  const StatusOr<std::string> bytes = LoadVerifiedObject(load_bundle_, bundle);
  const StatusOr<TraceBundle> decoded = bytes.ok() ? DecodeTraceBundle(*bytes) : bytes.status();
  if (!decoded.ok()) return sample;
  const PathTable& paths = decoded->set.paths;
  std::vector<uint32_t> files;
  for (uint32_t index = 0; index < paths.size(); ++index) {
    if (paths.GetFileSize(index) > 0) files.push_back(index);
  }
  const size_t sample_size = std::min(files.size(), kPredecessorSampleSize);
  for (size_t index = 0; index < sample_size; ++index) {
    sample->file_paths.push_back(paths.GetPath(files[index * files.size() / sample_size]));
  }
  for (const auto& [steps, attributes] : decoded->set.traces) {
    sample->last_report_unix_seconds =
        std::max(sample->last_report_unix_seconds, attributes.last_report_unix_seconds);
    if (attributes.is_exact) ++sample->exact_trace_count;
  }
  samples_.Insert(bundle, sample, 1);
  return sample;
}

StatusOr<std::optional<std::string>> PredecessorFinder::SelectPredecessor(
    const std::string& path, const EntryPtr& directory, std::span<const Candidate> candidates,
    bool needs_similar_name, const SuccessionFilter& filter) {
  struct Rating {
    const TraceIndexEntry* entry;
    int name_rating;
    ptrdiff_t shared_prefix_size;
    double matching_fraction = 0;
    std::shared_ptr<const Sample> sample;
  };
  const TraceIndexEntry own_entry{.release = path};
  const Candidate own(own_entry);
  std::vector<Rating> ratings;
  for (const Candidate& candidate : candidates) {
    const std::string& release = candidate.entry->release;
    const int name_rating = own.RateNames(candidate);
    if ((needs_similar_name && name_rating == 0) || IsAtOrBelow(path, release)) continue;
    ratings.push_back(
        {candidate.entry, name_rating, std::ranges::mismatch(path, release).in1 - path.begin()});
  }
  const size_t compared_count = std::min(ratings.size(), kMaxComparedCandidates);
  const auto has_closer_name = [](const Rating& left, const Rating& right) {
    const auto order = std::pair(left.name_rating, left.shared_prefix_size) <=>
                       std::pair(right.name_rating, right.shared_prefix_size);
    if (std::is_neq(order)) return std::is_gt(order);
    return IsLaterVersion(left.entry->release, right.entry->release);
  };
  std::ranges::partial_sort(ratings, ratings.begin() + static_cast<ptrdiff_t>(compared_count),
                            has_closer_name);
  ratings.resize(compared_count);
  std::erase_if(ratings, [&](const Rating& rating) {
    return filter && !filter({path, rating.entry->release});
  });

  NameMatcher matcher;
  double min_fraction = kMinMatchingFraction;
  for (Rating& rating : ratings) {
    rating.sample = LoadSample(rating.entry->bundle);
    double matching_count = 0;
    for (const std::string& file_path : rating.sample->file_paths) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, matcher.FindPath(reader_, directory, file_path));
      if (file == nullptr || !file->is_file()) continue;
      rating.matching_fraction =
          ++matching_count / static_cast<double>(rating.sample->file_paths.size());
    }
    min_fraction = std::max(min_fraction, rating.matching_fraction - kSamplingError);
  }
  // Among the candidates that reach kMinMatchingFraction, `name_rating` ranks first, so an earlier
  // version wins over other software with a higher `matching_fraction`.
  const auto get_rank = [&](const Rating& rating) {
    return std::tuple(rating.matching_fraction >= kMinMatchingFraction, rating.name_rating,
                      rating.matching_fraction >= min_fraction,
                      rating.sample->last_report_unix_seconds, rating.sample->exact_trace_count);
  };
  const auto best = std::ranges::max_element(ratings, {}, get_rank);
  if (best == ratings.end() || best->matching_fraction < kMinMatchingFraction) return std::nullopt;
  return best->entry->release;
}

StatusOr<std::vector<Succession>> PredecessorFinder::SearchDirectories(
    const EntryPtr& root, std::span<const std::string> directories, const ReleaseMap& releases,
    const SuccessionFilter& filter) {
  std::vector<Succession> successions;
  if (releases.empty() || directories.empty()) return successions;
  const std::vector<Candidate> candidates = ListCandidates(releases);
  PathLookup lookup(reader_, root);
  std::deque<std::string> paths(directories.begin(), directories.end());
  size_t listed_name_count = 0;
  size_t renamed_count = 0;
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::string& path = paths[index];
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(path));
    if (!IsDirectory(directory.get()) || path.size() > kMaxTracePathBytes) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool is_install_prefix, IsInstallPrefix(reader_, *directory));
    const bool may_be_renamed =
        index < directories.size() || ((is_install_prefix || IsVersionName(directory->name)) &&
                                       ++renamed_count <= kMaxRenamedReleases);
    ZENITH_ASSIGN_OR_RETURN(const auto predecessor, SelectPredecessor(path, directory, candidates,
                                                                      !may_be_renamed, filter));
    if (predecessor) successions.push_back({path, *predecessor});
    if (predecessor ? !HasReleaseBelow(releases, *predecessor) : is_install_prefix) continue;
    ZENITH_RETURN_IF_ERROR(reader_.ListDirectory(*directory, 0, [&](const Entry& child) {
      if (paths.size() >= kMaxSearchedDirectories || ++listed_name_count > kMaxListedNames) {
        return false;
      }
      if (child.is_directory()) paths.push_back(AppendName(path, child.name));
      return true;
    }));
  }
  return successions;
}

StatusOr<std::vector<Succession>> PredecessorFinder::FindSuccessors(const EntryPtr& root,
                                                                    const TreeChanges& changes,
                                                                    const ReleaseMap& releases) {
  std::vector<Succession> successions;
  for (const std::string& path : changes.changed_releases) successions.push_back({path, path});
  std::set<std::string> successors;
  const auto add_successions = [&](const std::vector<Succession>& found) {
    for (const Succession& succession : found) {
      if (successors.insert(succession.release).second) successions.push_back(succession);
    }
  };
  for (const auto& [old_target, new_target] : changes.moved_links) {
    const auto [begin, end] = FindReleasesBelow(releases, old_target);
    ReleaseMap linked(begin, end);
    if (const auto found = releases.find(old_target); found != releases.end()) {
      linked.insert(*found);
    }
    ZENITH_ASSIGN_OR_RETURN(const auto found, SearchDirectories(root, {&new_target, 1}, linked));
    add_successions(found);
  }
  ZENITH_ASSIGN_OR_RETURN(const auto found,
                          SearchDirectories(root, changes.new_directories, releases));
  add_successions(found);

  const std::vector<Candidate> candidates = ListCandidates(releases);
  PathLookup lookup(reader_, root);
  for (const std::string& path : changes.changed_directories) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(path));
    ZENITH_ASSIGN_OR_RETURN(const auto predecessor,
                            SelectPredecessor(path, directory, candidates, true, nullptr));
    if (predecessor) add_successions({{path, *predecessor}});
  }
  return successions;
}

StatusOr<std::vector<Succession>> FindSuccessors(const TreeReader& reader, const EntryPtr& old_root,
                                                 const EntryPtr& new_root, const TraceIndex& index,
                                                 ObjectLoader load_bundle) {
  const ReleaseMap releases = BuildReleaseMap(index);
  ZENITH_ASSIGN_OR_RETURN(const TreeChanges changes,
                          FindTreeChanges(reader, old_root, new_root, releases));
  return PredecessorFinder(reader, std::move(load_bundle))
      .FindSuccessors(new_root, changes, releases);
}

}  // namespace zenith
