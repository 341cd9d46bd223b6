#include "publish/start_packs/start_pack_builder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/tree_diff.h"
#include "publish/start_packs/fragment_copies.h"
#include "publish/start_packs/fragment_cutter.h"
#include "publish/start_packs/fragment_matches.h"
#include "publish/start_packs/fragment_reuse.h"
#include "publish/start_packs/fragment_writer.h"
#include "publish/start_packs/published_source.h"
#include "publish/start_packs/source_outline.h"
#include "publish/tuning.h"
#include "trace/release_map.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// Without start blocks, only a piece that precedes zeros or the end of a file shares its block, or
// one that is a delta. Its extents rarely meet at a page boundary, except at its scan window.
bool HasSplitPiece(std::span<const FileExtent> extents) {
  return std::ranges::adjacent_find(extents, [](const FileExtent& left, const FileExtent& right) {
           return left.extent.block && right.extent.block &&
                  left.extent.length < left.extent.block->content_size &&
                  right.file_offset % kTracePageBytes == 0 &&
                  left.extent.length != kScanWindowBytes && right.extent.length != kScanWindowBytes;
         }) != extents.end();
}

}  // namespace

Status StartPackBuilder::LoadTraces(std::vector<Operation> operations,
                                    std::span<const std::unique_ptr<Source>> sources,
                                    SourceSurvey& survey) {
  if (options_.start_packs.is_disabled) return OkStatus();
  auto profiles = survey.TakeProfiles();
  TraceIndex index =
      DecodeTraceIndex(draft_.origin().GetTraceIndex().value_or("")).value_or(TraceIndex());
  // Each package has its own layout. Mapping its tree's traces would load every package's catalogs.
  std::erase_if(index, [releases = BuildReleaseMap(index)](const TraceIndexEntry& entry) {
    return IsPackageTree(releases, entry.release);
  });
  const auto& recorded_profiles = options_.start_packs.recorded_profiles;
  if (index.empty() && profiles.empty() && recorded_profiles.empty()) return OkStatus();
  for (auto operation = operations.begin(); const std::unique_ptr<Source>& source : sources) {
    ObjectRef& root_catalog = operation++->root_catalog;
    if (source == nullptr) continue;
    ZENITH_ASSIGN_OR_RETURN(root_catalog, WriteOutline(*source, draft_.writer()));
    source->Rewind();
  }
  ZENITH_ASSIGN_OR_RETURN(releases_, LoadReleaseTraces(draft_, index, operations,
                                                       std::move(profiles), recorded_profiles));
  return OkStatus();
}

StatusOr<TracedFiles> StartPackBuilder::BuildStartPacks(const PathChange& change, Source& source) {
  TracedFiles files;
  const std::string prefix = FormatTreePath(change.path).substr(1);
  for (const MappedTraces& traces : releases_) {
    for (const TraceUnit& unit : traces.model.units()) {
      const std::string path = traces.model.paths().GetPath(unit.path_index);
      if (path.starts_with(prefix)) files.try_emplace(files.end(), path);
    }
  }
  if (files.empty()) return files;
  const bool is_repack = change.type == PathChange::Type::kRepack;
  if (is_repack) ZENITH_RETURN_IF_ERROR(DownloadTracedFiles(change.path, files));
  ZENITH_RETURN_IF_ERROR(ReadTracedFiles(draft_, batch_reader_, options_.GetReaderThreadCount(),
                                         source, change.path, files));

  absl::flat_hash_set<const TracedFile*> assigned_files;
  for (const MappedTraces& traces : releases_) {
    std::vector<TracedFile*> release_files;
    for (uint32_t index = 0; index < traces.model.paths().size(); ++index) {
      const auto found = files.find(traces.model.paths().GetPath(index));
      const bool is_owner = found != files.end() && !found->second.pieces.empty() &&
                            assigned_files.insert(&found->second).second;
      release_files.push_back(is_owner ? &found->second : nullptr);
    }
    if (!is_repack && !traces.has_new_profile) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_kept, KeepPublishedLayout(release_files));
      if (is_kept) continue;
    }
    ZENITH_RETURN_IF_ERROR(LayOutRelease(traces, release_files, is_repack));
  }
  return files;
}

// Also adds the files that earlier traces have split. Their pages thus return to ordinary blocks,
// so that gc can remove the old start packs.
Status StartPackBuilder::DownloadTracedFiles(const TreePath& path, TracedFiles& files) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, draft_.LookUpBase(path));
  std::vector<SourceItem*> items;
  const auto visit = [&](const TreePath& suffix, const Entry* /*old_entry*/,
                         const Entry* entry) -> StatusOr<bool> {
    if (!entry->is_file()) return true;
    const std::string file_path = FormatTreePath(JoinTreePaths(path, suffix)).substr(1);
    ZENITH_ASSIGN_OR_RETURN(const auto extents, draft_.reader().GetExtents(*entry, 0, entry->size));
    if (files.contains(file_path) || HasSplitPiece(extents)) {
      *items.emplace_back(&files[file_path].item) = {.is_published = true, .entry = *entry};
    }
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(draft_.reader(), nullptr, top.get(), visit));
  return DownloadFiles(draft_, items);
}

// Publishing the same files again changes nothing, whatever was learned since. Returns false if one
// of `files` differs from its base, or the origin has lost some of their content.
StatusOr<bool> StartPackBuilder::KeepPublishedLayout(std::span<TracedFile* const> files) const {
  std::vector<std::pair<Piece*, FileExtent>> kept_extents;
  absl::flat_hash_set<ObjectRef> packs;
  for (TracedFile* file : files) {
    if (file == nullptr) continue;
    if (!file->base || file->base->content_hash != file->item.entry.content_hash) return false;
    for (auto& [offset, size, piece] : file->pieces) {
      if (piece.is_zero_run) continue;
      ZENITH_ASSIGN_OR_RETURN(auto extents, draft_.reader().GetExtents(*file->base, offset, size));
      for (const auto& [file_offset, extent] : extents) {
        if (!extent.block || file_offset < offset || file_offset + extent.length > offset + size) {
          return false;  // The base has another block size.
        }
        packs.insert(extent.block->pack);
        kept_extents.emplace_back(&piece, FileExtent{file_offset - offset, extent});
      }
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const auto lost_packs, draft_.origin().FindMissingObjects(
                                                     std::vector(packs.begin(), packs.end())));
  if (!lost_packs.empty()) return false;
  for (const auto& [piece, kept] : kept_extents) piece->start_extents.push_back(kept);
  return true;
}

Status StartPackBuilder::LayOutRelease(const MappedTraces& traces,
                                       std::span<TracedFile* const> files, bool is_repack) {
  std::vector<Fragment> fragments = CutFragments(traces, files, options_);
  const int thread_count = options_.GetReaderThreadCount();
  ZENITH_RETURN_IF_ERROR(FindFragmentCopies(draft_, thread_count, fragments));
  if (delta_finder_.IsEnabled()) {
    ZENITH_RETURN_IF_ERROR(
        FindFragmentMatches(draft_.reader(), delta_finder_, thread_count, fragments));
  }
  ZENITH_RETURN_IF_ERROR(RemoveLostExtents(draft_.origin(), fragments));

  // Equal deltas share their extents only if they also have the same scan windows.
  absl::flat_hash_map<std::pair<Hash, uint64_t>, Fragment*> fragments_by_content;
  std::vector<Fragment*> distinct_fragments;
  std::vector<const Fragment*> originals;  // By the index in `fragments`.
  for (Fragment& fragment : fragments) {
    const uint64_t alignment =
        fragment.matches.empty() ? 0 : 1 + fragment.offset % kScanWindowBytes;
    Fragment* original =
        fragments_by_content.try_emplace({fragment.hash, alignment}, &fragment).first->second;
    if (original == &fragment) distinct_fragments.push_back(&fragment);
    original->traces |= fragment.traces;
    original->order = std::min(original->order, fragment.order);
    originals.push_back(original);
  }
  ZENITH_RETURN_IF_ERROR(StoreFragments(distinct_fragments, traces.release_bytes, is_repack));
  for (auto next_original = originals.begin(); const Fragment& fragment : fragments) {
    const Fragment& original = **next_original++;
    for (const auto& [offset, extent] :
         ListDeltaExtents(original.matches, original.offset, original.extent.value_or(Extent()))) {
      fragment.piece->piece.start_extents.push_back(
          {offset - original.offset + fragment.offset - fragment.piece->offset, extent});
    }
    stats_.traced_bytes += fragment.size;
    stats_.matched_bytes += CountMatchedBytes(original.matches);
  }
  return OkStatus();
}

std::map<std::string, std::string> StartPackBuilder::ListPredecessors() const {
  std::map<std::string, std::string> predecessors;
  for (const MappedTraces& traces : releases_) {
    if (traces.succession)
      predecessors[traces.succession->release] = traces.succession->predecessor;
  }
  return predecessors;
}

Status StartPackBuilder::StoreFragments(std::span<Fragment* const> fragments,
                                        uint64_t release_bytes, bool is_repack) {
  RewriteBudget budget{.general_bytes = is_repack ? static_cast<double>(release_bytes) : 0,
                       .reserve_bytes = kMaxMovedFraction * release_bytes};
  for (const Fragment* fragment : fragments) {
    if (fragment->copies.empty()) {
      budget.general_bytes += kRewriteRatio * static_cast<double>(fragment->GetLiteralBytes());
    }
  }
  const std::set<BlockRef> copied_blocks =
      SelectKeptCopies(fragments, options_.layout.pack_bytes, budget,
                       /*may_copy_blocks=*/!is_repack);
  ZENITH_RETURN_IF_ERROR(PreserveFragmentWindows(fragments, options_.GetReaderThreadCount()));
  for (const Fragment* fragment : fragments) {
    if (!fragment->HasNewBytes()) continue;
    const uint64_t size = fragment->GetLiteralBytes();
    stats_.start_block_bytes += size;
    if (!fragment->IsWholePiece()) continue;
    (fragment->copies.empty() ? stats_.new_bytes : stats_.rewritten_bytes) += size;
  }
  LayoutOptions layout = options_.layout;
  layout.zstd_level = std::max(layout.zstd_level, options_.start_packs.zstd_level);
  PackWriter pack_writer(layout, options_.thread_count, pack_consumer_);
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t copied_bytes,
      WriteFragments(draft_.origin(), fragments, copied_blocks, layout.block_bytes, pack_writer));
  stats_.start_block_bytes += copied_bytes;
  stats_.rewritten_bytes += copied_bytes;
  return OkStatus();
}

}  // namespace zenith
