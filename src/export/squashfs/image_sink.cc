// Collects the inodes of a SquashFS image in memory, about 700 bytes each, and writes its content.
#include <absl/container/node_hash_map.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>

#include "export/file_sink.h"
#include "export/squashfs/image_verifier.h"

namespace zenith::squashfs {
namespace {

class ContentWriter final : public FileSink::Writer {
 public:
  ContentWriter(DataWriter& data, ContentLocation& location) : data_(data), location_(location) {}
  Status Write(std::string_view bytes) override { return data_.Append(bytes); }
  Status Close() override {
    ZENITH_ASSIGN_OR_RETURN(location_, data_.FinishFile());
    return OkStatus();
  }

 private:
  DataWriter& data_;
  ContentLocation& location_;
};

class ImageSink final : public FileSink {
 public:
  ImageSink(std::unique_ptr<File> image, Compression compression)
      : image_(std::move(image)),
        compression_(compression),
        data_(*image_, kSuperblockBytes, compression) {}

  int GetMaxThreadCount() const override { return 1; }

  Status AddEntry(const std::string& path, const Entry& entry) override {
    AddInode(path, entry);
    return OkStatus();
  }

  // Only the first file with some content needs it.
  bool TryReuseFile(const std::string& path, const Entry& file) override {
    const auto [content, is_new] = contents_.try_emplace({file.content_hash, file.size});
    if (!is_new) AddInode(path, file).content = &content->second;
    return !is_new;
  }

  StatusOr<std::unique_ptr<Writer>> OpenFile(const std::string& path, const Entry& file) override {
    ContentLocation& content = contents_[{file.content_hash, file.size}];
    AddInode(path, file).content = &content;
    return std::make_unique<ContentWriter>(data_, content);
  }

  Status AddHardLink(const std::string& path, const std::string& first_path) override {
    AddName(path, FindInode(first_path));
    return OkStatus();
  }

  Status Finish() override {
    if (inodes_.size() >= UINT32_MAX)
      return ResourceExhaustedError("{} entries are too many for an image", inodes_.size());
    ZENITH_RETURN_IF_ERROR(data_.Flush());
    ZENITH_ASSIGN_OR_RETURN(
        const EncodedTables encoded,
        EncodeTables(inodes_.front(), static_cast<uint32_t>(inodes_.size()), data_, compression_));
    ZENITH_RETURN_IF_ERROR(image_->WriteAt(data_.end_offset(), encoded.tables));
    ZENITH_RETURN_IF_ERROR(image_->WriteAt(0, encoded.superblock));
    ZENITH_RETURN_IF_ERROR(image_->Sync());
    posix_fadvise(image_->descriptor(), 0, 0, POSIX_FADV_DONTNEED);  // To read what is stored.
    return AddContext(VerifyImage(*image_, inodes_.front()), "the written image is wrong");
  }

 private:
  Inode& AddInode(const std::string& path, const Entry& entry) {
    inodes_.push_back({.number = static_cast<uint32_t>(inodes_.size() + 1),
                       .type = entry.type,
                       .mode = GetExportedMode(entry),
                       .uid = entry.uid,
                       .gid = entry.gid,
                       .mtime_seconds = GetImageTime(entry),
                       .size = entry.size,
                       .content_hash = entry.content_hash,
                       .metadata = entry.metadata,
                       .symlink_target = entry.symlink_target});
    if (!path.empty()) AddName(path, inodes_.back());
    return inodes_.back();
  }

  void AddName(std::string_view path, Inode& inode) {
    const size_t name_offset = path.rfind('/') + 1;  // 0 without a slash.
    FindInode(path.substr(0, name_offset)).children.emplace(path.substr(name_offset), &inode);
    ++inode.link_count;
  }

  // `path` was added.
  Inode& FindInode(std::string_view path) {
    Inode* inode = &inodes_.front();
    for (const auto name : absl::StrSplit(std::string(path), '/', absl::SkipEmpty())) {
      const auto child = inode->children.find(std::string_view(name.data(), name.size()));
      ZENITH_CHECK(child != inode->children.end());
      inode = child->second;
    }
    return *inode;
  }

  const std::unique_ptr<File> image_;
  const Compression compression_;
  DataWriter data_;
  std::deque<Inode> inodes_;  // The first is the root.
  absl::node_hash_map<std::pair<Hash, uint64_t>, ContentLocation> contents_;  // By hash and size.
};

}  // namespace
}  // namespace zenith::squashfs

namespace zenith {

StatusOr<std::unique_ptr<FileSink>> CreateSquashfsSink(const std::string& path, bool uses_zstd) {
  using squashfs::Compression;
  ZENITH_ASSIGN_OR_RETURN(auto image,
                          GetRealFileSystem().OpenFile(path, OpenMode::kCreateNew, 0444));
  return std::make_unique<squashfs::ImageSink>(std::move(image),
                                               uses_zstd ? Compression::kZstd : Compression::kGzip);
}

}  // namespace zenith
