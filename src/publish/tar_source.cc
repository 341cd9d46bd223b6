#include "publish/tar_source.h"

#include "base/text.h"
#include "publish/review/guard_rules.h"
#include "publish/spool.h"

namespace zenith {
namespace {

class MemberContent : public FileContent {
 public:
  MemberContent(std::shared_ptr<const FileContent> storage, const MemberRecord& record,
                std::shared_ptr<const std::string> directory_path)
      : storage_(std::move(storage)),
        storage_offset_(record.location),
        directory_path_(std::move(directory_path)),
        name_(record.entry.name) {}

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    return storage_->Read(storage_offset_ + offset, buffer);
  }

  std::string GetPath() const override { return *directory_path_ + name_; }

 private:
  const std::shared_ptr<const FileContent> storage_;
  const uint64_t storage_offset_;
  const std::shared_ptr<const std::string> directory_path_;
  const std::string name_;
};

// Sets the location of `file`, which is the current member of `reader`. Its storage_index is that
// of `spool`, and is incremented if the content stays in the input.
Status StoreContent(ArchiveReader& reader, Spool& spool, uint64_t& spool_size, MemberRecord& file) {
  const uint64_t size = file.entry.size;
  ZENITH_ASSIGN_OR_RETURN(const auto input_offset, reader.SkipContiguousContent());
  if (input_offset) {
    file.location = *input_offset;
    ++file.storage_index;
    return OkStatus();
  }
  if (size > kMaxFileBytes - spool_size) {
    return InvalidArgumentError("its size of {} bytes makes the archive too large", size);
  }
  file.location = std::exchange(spool_size, spool_size + size);
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(const auto block, reader.ReadNextBlock());
    if (!block) return OkStatus();
    if (block->offset + block->bytes.size() > size) {
      return InvalidArgumentError("it has data at offset {}, beyond its size of {} bytes",
                                  block->offset, size);
    }
    ZENITH_RETURN_IF_ERROR(spool.WriteAt(file.location + block->offset, block->bytes));
  }
}

}  // namespace

StatusOr<std::unique_ptr<TarSource>> TarSource::Create() {
  ZENITH_ASSIGN_OR_RETURN(auto table, MemberTable::Create());
  return std::unique_ptr<TarSource>(new TarSource(std::move(table)));
}

Status TarSource::LoadArchive(std::unique_ptr<ArchiveInput> input) {
  const auto spool = std::make_shared<Spool>();
  const auto spool_index = static_cast<uint16_t>(storages_.size());
  storages_.insert(storages_.end(), {spool, input->plain_file().content});
  ZENITH_ASSIGN_OR_RETURN(const auto reader, ArchiveReader::Open(std::move(input)));
  uint64_t spool_size = 0;
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(const auto member, reader->ReadNextMember());
    has_unwritten_end_ |= reader->has_unwritten_end();
    if (!member) return spool->Flush();
    omits_files_ |= member->omits_children;
    renames_directories_ |= member->renames_directories;
    MemberRecord record{.entry = member->entry,
                        .special_kind = member->special_kind,
                        .has_dropped_attributes = member->has_dropped_attributes,
                        .has_unknown_acl = member->has_unknown_acl,
                        .storage_index = spool_index};
    Status status;
    if (record.entry.is_file() && record.entry.size > 0) {
      status = StoreContent(*reader, *spool, spool_size, record);
    }
    if (status.ok()) status = tree_.AddMember(*member, std::move(record));
    if (!status.ok()) return AddContext(status, "member " + Quote(member->path));
  }
}

Status TarSource::CheckCompleteness(bool is_overlay) const {
  if (has_unwritten_end_) {
    return FailedPreconditionError(
        "the archive may be truncated: it ends in unwritten zeros, as after an interrupted "
        "download; nothing was changed; if it is an intact sparse file, add {}",
        FormatAllowOption(GuardRule::kIncompleteArchive));
  }
  if (IsImage() || !(is_overlay ? renames_directories_ : omits_files_)) return OkStatus();
  return FailedPreconditionError(
      "it is an incremental archive, and {}; nothing was changed; publish a full archive, or add "
      "{} to publish only its members",
      is_overlay ? "renames a directory, which an overlay cannot do"
                 : "lists files that it does not contain",
      FormatAllowOption(GuardRule::kIncompleteArchive));
}

Status TarSource::LoadLayer(std::unique_ptr<ArchiveInput> input) {
  tree_.BeginLayer();
  return LoadArchive(std::move(input));
}

Status TarSource::AddGeneratedLayer(GeneratedLayer layer) {
  tree_.BeginLayer();
  const auto spool = std::make_shared<Spool>();
  const auto spool_index = static_cast<uint16_t>(storages_.size());
  storages_.push_back(spool);
  generated_layer_ = std::move(layer);
  generated_storage_index_ = spool_index;
  uint64_t spool_size = 0;
  for (const auto& [path, mode, content] : generated_layer_.files) {
    MemberRecord record{.location = spool_size, .storage_index = spool_index};
    record.entry.mode = mode;
    record.entry.size = content.size();
    ZENITH_RETURN_IF_ERROR(spool->WriteAt(spool_size, content));
    spool_size += content.size();
    ZENITH_RETURN_IF_ERROR(tree_.AddMember({.path = path}, std::move(record)));
  }
  return spool->Flush();
}

StatusOr<SourceFile> TarSource::FindFile(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath names, ParseTreePath(path));
  ZENITH_ASSIGN_OR_RETURN(const TreePath resolved, tree_.ResolveSymlinks(names));
  const StatusOr<MemberRecord> record = tree_.FindLinkTarget(FormatTreePath(resolved));
  if (!record.ok() || record->is_forward_link || record->special_kind != SpecialKind::kNone) {
    return NotFoundError("the archive has no file {}", Quote(path));
  }
  return SourceFile{std::make_shared<MemberContent>(storages_[record->storage_index], *record,
                                                    std::make_shared<std::string>()),
                    record->entry.size};
}

StatusOr<std::optional<SourceItem>> TarSource::ReadNextItem() {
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

void TarSource::Rewind() {
  levels_.clear();
  has_started_ = false;
}

SourceItem TarSource::MakeItem(const MemberRecord& record) {
  SourceItem item{.is_implied = record.is_implied,
                  .special_kind = record.special_kind,
                  .has_dropped_attributes = record.has_dropped_attributes,
                  .has_unknown_acl = record.has_unknown_acl,
                  .entry = record.entry};
  if (tree_.MayHaveSeveralNames(record)) item.identity = {0, record.file_id};
  if (record.entry.is_file()) {
    item.content = std::make_shared<MemberContent>(storages_[record.storage_index], record,
                                                   levels_.back().path);
    if (record.storage_index == generated_storage_index_) item.refusal = generated_layer_.refusal;
  } else if (record.entry.is_directory()) {
    std::string path = levels_.empty() ? "" : *levels_.back().path + record.entry.name + '/';
    levels_.push_back({record.location, std::make_shared<std::string>(std::move(path))});
  }
  return item;
}

}  // namespace zenith
