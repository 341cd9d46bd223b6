#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "publish/archive_tree.h"
#include "publish/source.h"

namespace zenith {

// A regular file that belongs to root and has the mtime 0.
struct GeneratedFile {
  std::string path;
  uint32_t mode = 0;
  std::string content;
};

// The files that hold an image's configuration.
struct GeneratedLayer {
  std::vector<GeneratedFile> files;
  Status refusal;  // SourceItem::refusal of each file.
  std::set<std::string> omitted_settings;
};

// The tree of a tar archive, or of the layers of an image. Members may come in any order, so the
// content of an input that cannot be read in place waits in a Spool. Memory is bounded.
class TarSource : public Source {
 public:
  static StatusOr<std::unique_ptr<TarSource>> Create();

  // Adds every member of `input`. Call these three before the other methods.
  Status LoadArchive(std::unique_ptr<ArchiveInput> input);
  // The same, with the rules of ArchiveTree::BeginLayer.
  Status LoadLayer(std::unique_ptr<ArchiveInput> input);
  // Existing parent directories keep their modes, so their private content stays omitted.
  Status AddGeneratedLayer(GeneratedLayer layer);

  // Returns the regular file at `path`, following symlinks within the archive, or kNotFound.
  StatusOr<SourceFile> FindFile(const std::string& path);

  StatusOr<std::optional<SourceItem>> ReadNextItem() override;
  void SkipDirectory() override { levels_.pop_back(); }
  void Rewind() override;
  bool IsImage() const override { return tree_.has_layers(); }
  bool HasOmittedSetting(const std::string& name) const override {
    return generated_layer_.omitted_settings.contains(name);
  }
  Status CheckCompleteness(bool is_overlay) const override;

 private:
  struct Level {
    uint64_t directory_id = 0;
    std::shared_ptr<const std::string> path;  // Shared by the files in the directory.
    std::vector<MemberRecord> children;       // One page.
    size_t next_index = 0;
  };

  explicit TarSource(MemberTable table) : tree_(std::move(table)) {}

  // Also enters a directory.
  SourceItem MakeItem(const MemberRecord& record);

  ArchiveTree tree_;
  std::vector<std::shared_ptr<const FileContent>> storages_;  // By MemberRecord::storage_index.
  GeneratedLayer generated_layer_;
  std::optional<uint16_t> generated_storage_index_;
  bool has_started_ = false;
  bool omits_files_ = false;  // See ArchiveMember.
  bool renames_directories_ = false;
  bool has_unwritten_end_ = false;
  std::vector<Level> levels_;
};

}  // namespace zenith
