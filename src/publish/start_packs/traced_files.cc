#include "publish/start_packs/traced_files.h"

#include <unistd.h>

#include <algorithm>

#include "publish/batch_stream.h"
#include "publish/start_packs/path_tracker.h"
#include "trace/path_lookup.h"

namespace zenith {
namespace {

// Wraps a source, and knows the path of its current item.
class TrackedSource : public Source {
 public:
  void SkipDirectory() override {
    tracker_.SkipDirectory();
    source_.SkipDirectory();
  }

  void Rewind() override {
    tracker_ = PathTracker(path_);
    source_.Rewind();
  }

 protected:
  TrackedSource(Source& source, const TreePath& path)
      : source_(source), path_(path), tracker_(path) {}

  Source& source_;
  const TreePath& path_;
  PathTracker tracker_;
};

// Yields the traced files of a source, and the directories above them.
class SelectingSource : public TrackedSource {
 public:
  SelectingSource(Source& source, const TreePath& path, TracedFiles& files)
      : TrackedSource(source, path), files_(files) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, source_.ReadNextItem());
      if (!item) return item;
      const std::string& path = tracker_.TrackItem(*item);
      if (item->ends_directory) return item;
      if (item->OpensDirectory()) {
        if (HasFileBelow(path) && --remaining_directory_count_ > 0) return item;
        SkipDirectory();
      } else if (const auto found = files_.find(path); found != files_.end()) {
        SourceItem& traced_item = found->second.item;
        if (item->content != nullptr) {
          traced_item = *std::move(item);
          traced_item.entry.content_hash = {};  // Only that of a downloaded file is known.
        }
        if (traced_item.content != nullptr) return traced_item;
      }
    }
  }

 private:
  bool HasFileBelow(const std::string& directory) const {
    const std::string prefix = directory.empty() ? "" : directory + '/';
    const auto next = files_.lower_bound(prefix);
    return next != files_.end() && next->first.starts_with(prefix);
  }

  TracedFiles& files_;
  // The content of a file keeps the directories above it open.
  int64_t remaining_directory_count_ = sysconf(_SC_OPEN_MAX) / 4;
};

class AttachingSource : public TrackedSource {
 public:
  AttachingSource(Source& source, const TreePath& path, const TracedFiles& files)
      : TrackedSource(source, path), files_(files) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, source_.ReadNextItem());
    if (!item) return item;
    const auto found = files_.find(tracker_.TrackItem(*item));
    if (found != files_.end() && !item->ends_directory && item->entry.is_file() &&
        !found->second.pieces.empty()) {
      item = found->second.item;
      item->prepared_pieces = &found->second.pieces;
    }
    return item;
  }

 private:
  const TracedFiles& files_;
};

// BatchReader does not recognize a piece that start blocks have split in the published file.
Status MarkUnchangedPiece(const TreeReader& reader, const Entry* base, PreparedPiece& prepared) {
  auto& [offset, size, piece] = prepared;
  if (piece.is_unchanged || base == nullptr || !base->is_file() || offset >= base->size) {
    return OkStatus();
  }
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(*base, offset, size));
  for (const auto& [file_offset, extent] : extents) {
    const Extent whole{extent.block,
                       static_cast<uint32_t>(extent.block_offset + offset - file_offset), size};
    if (std::ranges::find(piece.copies, whole) == piece.copies.end()) continue;
    piece.is_unchanged = true;
    piece.copies = {whole};
  }
  return OkStatus();
}

Status AddSegment(const TreeReader& reader, BatchItem& item, TracedFile& file) {
  uint64_t offset = item.offset;
  for (Piece& piece : item.pieces) {
    const uint64_t size = std::exchange(piece.bytes, {}).size();
    file.pieces.push_back({offset, size, std::move(piece)});
    ZENITH_RETURN_IF_ERROR(MarkUnchangedPiece(reader, item.base.get(), file.pieces.back()));
    offset += size;
  }
  if (!item.IsLastSegment()) return OkStatus();
  file.base = item.base;
  const Hash& actual_hash = item.source.entry.content_hash;
  const Hash published_hash = std::exchange(file.item.entry.content_hash, actual_hash);
  if (published_hash == Hash() || published_hash == actual_hash) return OkStatus();
  return DataLossError("the temporary copy of {} has content hash {}, expected {}",
                       Quote(file.item.entry.name), actual_hash, published_hash);
}

}  // namespace

Status ReadTracedFiles(const DraftStore& draft, const BatchReader& reader, int thread_count,
                       Source& source, const TreePath& path, TracedFiles& files) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr base, draft.LookUpBase(path));
  SelectingSource selected(source, path, files);
  BaseTreeWalker base_walker(draft.reader(), std::move(base), path, /*is_sparse=*/true);
  BatchStream batches(selected, base_walker, /*predecessor_walker=*/nullptr, reader, thread_count);
  PathTracker tracker(path);
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<Batch> batch, batches.ReadNextBatch());
    if (batch == nullptr) break;
    for (BatchItem& item : batch->items) {
      const std::string& item_path = tracker.TrackItem(item.source);
      if (item.pieces.empty()) continue;
      ZENITH_RETURN_IF_ERROR(AddSegment(draft.reader(), item, files.at(item_path)));
    }
  }
  source.Rewind();
  return OkStatus();
}

std::unique_ptr<Source> AttachTracedFiles(Source& source, const TreePath& path,
                                          const TracedFiles& files) {
  return std::make_unique<AttachingSource>(source, path, files);
}

StatusOr<std::vector<Extent>> ListWholeCopies(const TreeReader& reader, const EntryPtr& top,
                                              const TreePath& path, const TracedFiles& files) {
  std::vector<Extent> copies;
  PathLookup lookup(reader, top);
  const std::string top_path = FormatTreePath(path).substr(1);
  for (const auto& [file_path, file] : files) {
    for (const auto& [offset, size, piece] : file.pieces) {
      uint64_t gap_offset = 0;  // Of the first byte that no start block holds.
      for (const FileExtent& next : piece.start_extents) {
        if (next.file_offset == gap_offset) gap_offset += next.extent.length;
      }
      if (piece.start_extents.empty() || gap_offset == size) continue;
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                              lookup.FindEntry(GetRelativePath(file_path, top_path)));
      ZENITH_ASSIGN_OR_RETURN(const auto extents,
                              reader.GetExtents(*entry, offset + gap_offset, 1));
      const Extent& part = extents.front().extent;
      copies.push_back({part.block, static_cast<uint32_t>(part.block_offset - gap_offset), size});
    }
  }
  return copies;
}

}  // namespace zenith
