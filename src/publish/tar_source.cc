#include "publish/tar_source.h"

#include <algorithm>
#include <vector>

#include "base/file_system.h"
#include "base/text.h"
#include "publish/archive_tree.h"
#include "publish/spool_file.h"

namespace zenith {
namespace {

// A directory's path in the archive, shared by the files in it.
using DirectoryPath = std::shared_ptr<const std::string>;

class SpooledContent : public FileContent {
 public:
  SpooledContent(File& spool, const MemberRecord& record, DirectoryPath directory)
      : spool_(spool),
        spool_offset_(record.location),
        directory_(std::move(directory)),
        name_(record.entry.name) {}

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    ZENITH_ASSIGN_OR_RETURN(const size_t size, spool_.ReadAt(spool_offset_ + offset, buffer));
    std::ranges::fill(buffer.subspan(size), '\0');  // A hole at the end of the spool file.
    return OkStatus();
  }

  std::string GetPath() const override { return *directory_ + name_; }

 private:
  File& spool_;
  const uint64_t spool_offset_;
  const DirectoryPath directory_;
  const std::string name_;
};

class TarSource : public Source {
 public:
  TarSource(std::unique_ptr<File> spool, MemberTable table)
      : spool_(std::move(spool)), tree_(std::move(table)) {}

  Status LoadArchive(ArchiveReader& reader) {
    uint64_t spool_size = 0;
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(const auto member, reader.ReadNextMember());
      if (!member) return OkStatus();
      ZENITH_RETURN_IF_ERROR(tree_.AddMember(*member, spool_size));
      if (!member->entry.is_file()) continue;
      const Status status = SpoolContent(reader, spool_size, member->entry.size);
      if (!status.ok()) return AddContext(status, "member " + Quote(member->path));
      spool_size += member->entry.size;
    }
  }

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!std::exchange(has_started_, true)) return MakeItem(tree_.root());
    if (levels_.empty()) return std::nullopt;
    Level& level = levels_.back();
    if (level.next_index == level.children.size()) {
      const std::string last_name = level.children.empty() ? "" : level.children.back().entry.name;
      ZENITH_ASSIGN_OR_RETURN(level.children, tree_.ListChildren(level.directory_id, last_name));
      level.next_index = 0;
    }
    if (level.children.empty()) {
      levels_.pop_back();
      return SourceItem{.ends_directory = true};
    }
    return MakeItem(level.children[level.next_index++]);
  }

  void SkipDirectory() override { levels_.pop_back(); }

  void Rewind() override {
    levels_.clear();
    has_started_ = false;
  }

 private:
  struct Level {
    uint64_t directory_id = 0;
    DirectoryPath path;
    std::vector<MemberRecord> children;  // One page.
    size_t next_index = 0;
  };

  Status SpoolContent(ArchiveReader& reader, uint64_t spool_offset, uint64_t size) {
    if (size > kMaxFileBytes - spool_offset) {
      return InvalidArgumentError("its size of {} bytes makes the archive too large", size);
    }
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(const auto block, reader.ReadNextBlock());
      if (!block) return OkStatus();
      if (block->offset + block->bytes.size() > size) {
        return InvalidArgumentError("it has data at offset {}, beyond its size of {} bytes",
                                    block->offset, size);
      }
      ZENITH_RETURN_IF_ERROR(AddContext(spool_->WriteAt(spool_offset + block->offset, block->bytes),
                                        "cannot unpack it in $TMPDIR"));
    }
  }

  // Also enters a directory.
  SourceItem MakeItem(const MemberRecord& record) {
    SourceItem item{.is_implied = record.is_implied,
                    .special_kind = record.special_kind,
                    .has_extended_attributes = record.has_extended_attributes,
                    .entry = record.entry};
    if (record.entry.is_file()) {
      item.content = std::make_shared<SpooledContent>(*spool_, record, levels_.back().path);
    } else if (record.entry.is_directory()) {
      std::string path = levels_.empty() ? "" : *levels_.back().path + record.entry.name + '/';
      levels_.push_back({record.location, std::make_shared<std::string>(std::move(path))});
    }
    return item;
  }

  const std::unique_ptr<File> spool_;
  ArchiveTree tree_;
  bool has_started_ = false;
  std::vector<Level> levels_;
};

StatusOr<std::unique_ptr<Source>> LoadTarSource(FileDescriptor input) {
  ZENITH_ASSIGN_OR_RETURN(const auto reader, ArchiveReader::Open(std::move(input)));
  ZENITH_ASSIGN_OR_RETURN(auto spool, CreateSpoolFile());
  ZENITH_ASSIGN_OR_RETURN(auto table, MemberTable::Create());
  auto source = std::make_unique<TarSource>(std::move(spool), std::move(table));
  ZENITH_RETURN_IF_ERROR(source->LoadArchive(*reader));
  return source;
}

}  // namespace

StatusOr<std::unique_ptr<Source>> OpenTarSource(FileDescriptor input,
                                                const std::string& description) {
  auto source = LoadTarSource(std::move(input));
  if (!source.ok()) return AddContext(source.status(), description);
  return source;
}

}  // namespace zenith
