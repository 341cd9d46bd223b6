#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "export/file_sink.h"

namespace zenith {
namespace {

constexpr int kMaxThreadCount = 8;
// A shorter run of zeros would leave no block unallocated.
constexpr size_t kMinHoleBytes = 64 * kKiB;

Status SetAttributes(const std::string& path, const Entry& entry) {
  static const bool kIsRoot = geteuid() == 0;
  const timespec time = {entry.mtime.seconds, entry.mtime.nanoseconds};
  const std::array<timespec, 2> times = {time, time};
  for (const auto& [name, value] : entry.GetMetadata().attributes) {
    if (lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) == 0) continue;
    return FailedPreconditionError("{}; --no-xattrs omits them",
                                   PathError("set the extended attributes of", path));
  }
  // EINVAL and EPERM come from a user namespace and from NFS with root_squash.
  if (kIsRoot && lchown(path.c_str(), entry.uid, entry.gid) != 0 && errno != EINVAL &&
      errno != EPERM)
    return PathError("change the owner of", path);
  if ((!entry.is_symlink() && chmod(path.c_str(), GetExportedMode(entry)) != 0) ||
      utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return PathError("set the attributes of", path);
  }
  return OkStatus();
}

bool HasExportedOwner(const struct stat& attributes, const Entry& entry) {
  return geteuid() == 0 ? attributes.st_uid == entry.uid && attributes.st_gid == entry.gid
                        : attributes.st_uid == geteuid();
}

class TreeFileWriter final : public FileSink::Writer {
 public:
  TreeFileWriter(std::string path, const Entry& entry, std::unique_ptr<File> file)
      : path_(std::move(path)), entry_(entry), file_(std::move(file)) {}

  Status Write(std::string_view bytes) override {
    const uint64_t offset = std::exchange(size_, size_ + bytes.size());
    ends_in_hole_ = bytes.size() >= kMinHoleBytes && IsAllZeros(bytes);
    return ends_in_hole_ ? OkStatus() : file_->WriteAt(offset, bytes);
  }
  Status Close() override {
    if (ends_in_hole_) ZENITH_RETURN_IF_ERROR(file_->WriteAt(size_ - 1, std::string(1, '\0')));
    // NFS reports a failed write when any descriptor of the file is closed.
    if (close(dup(file_->descriptor())) != 0) return PathError("write", path_);
    return SetAttributes(path_, entry_);
  }

 private:
  const std::string path_;
  const Entry& entry_;
  const std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  bool ends_in_hole_ = false;
};

class TreeSink final : public FileSink {
 public:
  TreeSink(std::string root, std::string link_directory)
      : root_(std::move(root)),
        link_directory_(std::move(link_directory)),
        exported_attributes_(GetParentPath(root_)) {}

  int GetMaxThreadCount() const override { return std::min(GetCoreCount(), kMaxThreadCount); }

  Status AddEntry(const std::string& path, const Entry& entry) override {
    const std::string output = root_ + "/" + path;
    if (entry.is_symlink()) {
      if (symlink(entry.symlink_target.c_str(), output.c_str()) != 0)
        return PathError("create", output);
      return SetAttributes(output, entry);
    }
    if (mkdir(output.c_str(), 0700) != 0) return PathError("create", output);
    Entry& directory = directories_.emplace_back(output, entry).second;
    directory.listing = nullptr;
    if (path.empty()) directory.mode |= S_IRWXU;  // For its move to another parent.
    if (path.empty() ? !link_directory_.empty() : S_ISDIR(GetEarlierAttributes(path).st_mode))
      earlier_directories_.insert(path);
    return OkStatus();
  }

  bool TryReuseFile(const std::string& path, const Entry& file) override {
    const std::string earlier = link_directory_ + "/" + path;
    const struct stat attributes = GetEarlierAttributes(path);
    if (!HasExportedOwner(attributes, file) ||
        !IsSameFile(earlier, attributes, file, exported_attributes_))
      return false;
    // The names of one earlier file may be separate files now.
    if (const MutexLock lock(mutex_); !reused_inodes_.insert(attributes.st_ino).second)
      return false;
    return link(earlier.c_str(), (root_ + "/" + path).c_str()) == 0;
  }

  Status AddHardLink(const std::string& path, const std::string& first_path) override {
    const std::string output = root_ + "/" + path;
    if (linkat(AT_FDCWD, (root_ + "/" + first_path).c_str(), AT_FDCWD, output.c_str(), 0) == 0)
      return OkStatus();
    return PathError("create the hard link", output);
  }

  StatusOr<std::unique_ptr<Writer>> OpenFile(const std::string& path, const Entry& file) override {
    std::string output = root_ + "/" + path;
    ZENITH_ASSIGN_OR_RETURN(auto opened,
                            GetRealFileSystem().OpenFile(output, OpenMode::kCreateNew, 0600));
    return std::make_unique<TreeFileWriter>(std::move(output), file, std::move(opened));
  }

  Status Finish() override {
    for (; !directories_.empty(); directories_.pop_back())
      ZENITH_RETURN_IF_ERROR(SetAttributes(directories_.back().first, directories_.back().second));
    return OkStatus();
  }

 private:
  // Returns zeros if the earlier tree lacks `path`, or has a symlink above it.
  struct stat GetEarlierAttributes(const std::string& path) const {
    const size_t separator = path.rfind('/');
    const std::string parent = separator == std::string::npos ? "" : path.substr(0, separator);
    struct stat attributes = {};
    if (!earlier_directories_.contains(parent) ||
        lstat((link_directory_ + "/" + path).c_str(), &attributes) != 0)
      return {};
    return attributes;
  }

  const std::string root_;
  const std::string link_directory_;
  const ExportedAttributes exported_attributes_;
  absl::flat_hash_set<std::string> earlier_directories_;  // Those of both trees.
  std::vector<std::pair<std::string, Entry>> directories_;
  Mutex mutex_;
  absl::flat_hash_set<ino_t> reused_inodes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

bool IsSameFile(const std::string& path, const struct stat& attributes, const Entry& entry,
                const ExportedAttributes& exported_attributes) {
  if (attributes.st_mode != (S_IFREG | GetExportedMode(entry)) ||
      std::cmp_not_equal(attributes.st_size, entry.size) ||
      attributes.st_mtim.tv_sec != entry.mtime.seconds ||
      // Lustre and SquashFS store whole seconds.
      (attributes.st_mtim.tv_nsec != 0 && attributes.st_mtim.tv_nsec != entry.mtime.nanoseconds)) {
    return false;
  }
  const auto file = GetRealFileSystem().OpenFile(path, OpenMode::kRead);
  if (!file.ok() || !exported_attributes.MatchEntry(path, entry)) return false;
  Hasher hasher;
  std::string buffer(std::min(entry.size, kMiB), '\0');
  for (uint64_t offset = 0; offset < entry.size; offset += buffer.size())
    hasher.Update(std::string_view(buffer).substr(0, (*file)->ReadAt(offset, buffer).value_or(0)));
  return hasher.Finish() == entry.content_hash;
}

std::unique_ptr<FileSink> MakeTreeSink(std::string path, std::string link_directory) {
  return std::make_unique<TreeSink>(std::move(path), std::move(link_directory));
}

}  // namespace zenith
