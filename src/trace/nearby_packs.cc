#include "trace/nearby_packs.h"

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>

#include "trace/path_lookup.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

using PackScores = std::map<ObjectRef, double>;

struct VisitedDirectory {
  struct FileCounts {
    double traced = 0;
    double total = 0;
  };

  std::string path;
  Entry entry;
  VisitedDirectory* parent = nullptr;
  absl::flat_hash_map<std::string, FileCounts> counts_by_extension;  // Of the whole subtree.
};

struct VisitedFile {
  const VisitedDirectory* directory = nullptr;
  std::string extension;
  bool is_traced = false;
  std::set<ObjectRef> packs;
};

// Estimates the probability that a job reads `file` from the nearest traced files of its kind.
double EstimateReadProbability(const VisitedFile& file) {
  double weight = 1;
  for (const auto* directory = file.directory; directory != nullptr;
       directory = directory->parent) {
    const auto& [traced, total] = directory->counts_by_extension.at(file.extension);
    if (traced > 0) return weight * traced / total;
    weight *= kWeightPerLevel;
  }
  return 0;
}

class PackPredictor {
 public:
  PackPredictor(const TreeReader& reader, TraceBundle& bundle) : reader_(reader), bundle_(bundle) {
    for (const ObjectRef& pack : std::exchange(bundle.packs, {})) AppendPack(pack);
  }

  Status AppendPacks(const EntryPtr& release) {
    ZENITH_RETURN_IF_ERROR(VisitFiles(*release));
    max_bytes_ = listed_bytes_ * (1 + kMaxLikelyBytesPerTracedByte);
    ZENITH_RETURN_IF_ERROR(AppendAdjacentPacks(release));
    const PackScores read_counts = EstimateReadCounts();
    AppendBestPacks(read_counts, 1);
    max_bytes_ = listed_bytes_ + listed_bytes_ / kListedBytesPerUnlikelyByte;
    AppendBestPacks(GetListedFractions(), 0.5);
    AppendBestPacks(read_counts, std::numeric_limits<double>::min());
    return OkStatus();
  }

 private:
  void AppendPack(const ObjectRef& pack) {
    if (listed_bytes_ + pack.size > max_bytes_ || !listed_.insert(pack).second) return;
    listed_bytes_ += bundle_.packs.emplace_back(pack).size;
  }

  void AppendBestPacks(const PackScores& scores, double min_score) {
    std::vector<std::pair<ObjectRef, double>> ranked(scores.begin(), scores.end());
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& item) { return item.second; });
    for (const auto& [pack, score] : ranked) {
      if (score >= min_score) AppendPack(pack);
    }
  }

  // Visits the directories with traced files before the others.
  Status VisitFiles(const Entry& release) {
    const PathTable& paths = bundle_.set.paths;
    absl::flat_hash_set<std::string_view> traced_directories;
    for (uint32_t index = 0; index < paths.size(); ++index) {
      if (paths.GetFileSize(index) == 0) continue;
      std::string_view path = GetDirectoryPath(paths.GetSplitPath(index).prefix);
      while (traced_directories.insert(path).second) path = GetDirectoryPath(path);
    }
    size_t entry_count = 0;
    std::deque pending = {&directories_.emplace_back(VisitedDirectory{"", release})};
    while (!pending.empty() && entry_count < kMaxNearbySearchEntries) {
      VisitedDirectory* directory = pending.front();
      pending.pop_front();
      const std::string prefix = AppendName(directory->path, "");
      Status status;
      ZENITH_RETURN_IF_ERROR(reader_.ListDirectory(directory->entry, 0, [&](const Entry& child) {
        if (child.is_file()) {
          const std::optional<uint32_t> index = paths.FindPath({prefix, child.name});
          status = VisitFile(child, index && paths.GetFileSize(*index) > 0, directory);
        } else if (child.is_directory()) {
          const std::string path = prefix + child.name;
          pending.insert(traced_directories.contains(path) ? pending.begin() : pending.end(),
                         &directories_.emplace_back(VisitedDirectory{path, child, directory}));
        }
        return status.ok() && ++entry_count < kMaxNearbySearchEntries;
      }));
      ZENITH_RETURN_IF_ERROR(status);
    }
    return OkStatus();
  }

  Status VisitFile(const Entry& entry, bool is_traced, VisitedDirectory* directory) {
    ZENITH_ASSIGN_OR_RETURN(const auto extents, reader_.GetExtents(entry, 0, kMaxVisitedFileBytes));
    VisitedFile& file = files_.emplace_back(
        VisitedFile{directory, std::string(GetExtension(entry.name)), is_traced});
    for (const auto& [file_offset, extent] : extents) {
      if (extent.block) file.packs.insert(extent.block->pack);
    }
    for (; directory != nullptr; directory = directory->parent) {
      auto& [traced, total] = directory->counts_by_extension[file.extension];
      if (is_traced) ++traced;
      ++total;
    }
    return OkStatus();
  }

  // Appends the packs that hold the bytes directly before and after each traced range.
  Status AppendAdjacentPacks(const EntryPtr& release) {
    PathLookup lookup(reader_, release);
    absl::flat_hash_set<std::pair<uint32_t, uint64_t>> visited;
    for (const auto& [steps, attributes] : bundle_.set.traces) {
      for (const auto& [path_index, kind, offset, length] : steps) {
        const uint64_t file_size = bundle_.set.paths.GetFileSize(path_index);
        if (attributes.is_exact || kind != StepKind::kRead) continue;
        for (const uint64_t adjacent : {offset - 1, offset + length}) {
          if (adjacent >= file_size || !visited.emplace(path_index, adjacent).second) continue;
          ZENITH_ASSIGN_OR_RETURN(const EntryPtr file,
                                  lookup.FindEntry(bundle_.set.paths.GetPath(path_index)));
          if (file == nullptr) continue;
          ZENITH_ASSIGN_OR_RETURN(const auto extents, reader_.GetExtents(*file, adjacent, 1));
          if (!extents.empty() && extents[0].extent.block)
            AppendPack(extents[0].extent.block->pack);
        }
      }
    }
    return OkStatus();
  }

  // Returns the number of each pack's untraced files that jobs are expected to read.
  PackScores EstimateReadCounts() const {
    PackScores counts;
    for (const VisitedFile& file : files_) {
      const double probability = file.is_traced ? 0 : EstimateReadProbability(file);
      for (const ObjectRef& pack : file.packs) {
        counts[pack] += probability / static_cast<double>(file.packs.size());
      }
    }
    return counts;
  }

  // Returns, for each pack of a traced file, the fraction of that file's packs that are listed.
  PackScores GetListedFractions() const {
    PackScores fractions;
    for (const VisitedFile& file : files_) {
      if (!file.is_traced) continue;
      const auto listed_count = static_cast<double>(std::ranges::count_if(
          file.packs, [&](const ObjectRef& pack) { return listed_.contains(pack); }));
      for (const ObjectRef& pack : file.packs) {
        fractions[pack] =
            std::max(fractions[pack], listed_count / static_cast<double>(file.packs.size()));
      }
    }
    return fractions;
  }

  const TreeReader& reader_;
  TraceBundle& bundle_;
  absl::flat_hash_set<ObjectRef> listed_;
  uint64_t listed_bytes_ = 0;
  uint64_t max_bytes_ = UINT64_MAX;
  std::deque<VisitedDirectory> directories_;
  std::vector<VisitedFile> files_;
};

}  // namespace

Status AppendNearbyPacks(const TreeReader& reader, const EntryPtr& release, TraceBundle& bundle) {
  return PackPredictor(reader, bundle).AppendPacks(release);
}

}  // namespace zenith
