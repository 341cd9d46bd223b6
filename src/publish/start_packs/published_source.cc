#include "publish/start_packs/published_source.h"

#include <algorithm>

#include "catalog/listing_cursor.h"
#include "publish/block_downloader.h"
#include "publish/spool_file.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

class PublishedSource : public Source {
 public:
  PublishedSource(const TreeReader& reader, EntryPtr top) : reader_(reader), top_(std::move(top)) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!std::exchange(has_started_, true)) return MakeItem(*top_);
    if (cursors_.empty()) return std::nullopt;
    ZENITH_ASSIGN_OR_RETURN(const Entry* next, cursors_.back().LoadEntry());
    if (next == nullptr) {
      cursors_.pop_back();
      return SourceItem{.ends_directory = true};
    }
    Entry entry = *next;
    cursors_.back().Advance();
    return MakeItem(std::move(entry));
  }

  void SkipDirectory() override { cursors_.pop_back(); }

  void Rewind() override {
    cursors_.clear();
    has_started_ = false;
  }

 private:
  SourceItem MakeItem(Entry entry) {
    const bool is_directory = entry.is_directory();
    if (is_directory) {
      cursors_.emplace_back(reader_, std::exchange(entry.listing, Listing::FromEntries({})));
    }
    return {.has_published_mode = true, .is_published = !is_directory, .entry = std::move(entry)};
  }

  const TreeReader& reader_;
  const EntryPtr top_;
  bool has_started_ = false;
  std::vector<ListingCursor> cursors_;
};

class DownloadedContent : public FileContent {
 public:
  DownloadedContent(std::shared_ptr<File> spool, uint64_t spool_offset, std::string name)
      : spool_(std::move(spool)), spool_offset_(spool_offset), name_(std::move(name)) {}

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    ZENITH_ASSIGN_OR_RETURN(const size_t size, spool_->ReadAt(spool_offset_ + offset, buffer));
    std::ranges::fill(buffer.subspan(size), '\0');  // A hole at the end of the spool file.
    return OkStatus();
  }

  std::string GetPath() const override { return name_; }

 private:
  const std::shared_ptr<File> spool_;
  const uint64_t spool_offset_;
  const std::string name_;
};

}  // namespace

std::unique_ptr<Source> OpenPublishedSource(const TreeReader& reader, EntryPtr top) {
  return std::make_unique<PublishedSource>(reader, std::move(top));
}

Status DownloadFiles(const DraftStore& draft, std::span<SourceItem* const> items) {
  if (std::ranges::none_of(items, &SourceItem::is_published)) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<File> spool, CreateSpoolFile());
  std::vector<FileExtent> spooled_extents;
  uint64_t spool_size = 0;
  for (SourceItem* item : items) {
    if (!std::exchange(item->is_published, false)) continue;
    Entry& entry = item->entry;
    ZENITH_ASSIGN_OR_RETURN(const auto extents, draft.reader().GetExtents(entry, 0, entry.size));
    for (const auto& [file_offset, extent] : extents) {
      if (extent.block) spooled_extents.push_back({spool_size + file_offset, extent});
    }
    item->content = std::make_shared<DownloadedContent>(spool, spool_size, entry.name);
    spool_size += entry.size;
    entry.extents.clear();
    entry.extent_pages.clear();
  }
  return DownloadExtents(draft.origin(), spooled_extents, publish_tuning::kDownloadThreadCount,
                         std::bind_front(&File::WriteAt, spool));
}

}  // namespace zenith
