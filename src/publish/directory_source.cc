#include "publish/directory_source.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/text.h"
#include "format/path.h"
#include "publish/access_acl.h"
#include "publish/file_attributes.h"
#include "publish/nfs4_acl.h"
#include "publish/symlink_reader.h"
#include "publish/tuning.h"
#include "publish/unwritten_range.h"

namespace zenith {
namespace {

// The longest tick of the clock that Linux takes file times from.
constexpr std::chrono::milliseconds kFileTimeGranularity{10};

struct OpenDirectory {
  std::string GetChildPath(const std::string& child_name) const {
    std::string path = child_name;
    for (const OpenDirectory* level = this; level != nullptr; level = level->parent.get()) {
      path.insert(0, level->name.ends_with('/') ? level->name : level->name + '/');
    }
    return path;
  }

  // Returns a path for the calls on extended attributes. Their variants for descriptors would need
  // to open files that the publish excludes.
  AttributePath GetAttributePath(const std::string& child_name) const {
    if (HasRelativeAttributeCalls())
      return {child_name.empty() ? "." : child_name, descriptor.get()};
    static const bool has_proc = access("/proc/self/fd", X_OK) == 0;
    return {has_proc ? fmt::format("/proc/self/fd/{}/{}", descriptor.get(), child_name)
                     : GetChildPath(child_name)};
  }

  // Describes errno after a call on a name that the listing contained.
  Status MakeChildError(std::string_view action, const std::string& child_name) const {
    const int error_number = errno;
    const std::string path = Quote(GetChildPath(child_name));
    if (error_number == ENOENT || error_number == ELOOP || error_number == ENOTDIR) {
      return AbortedError("{} changed while it was read: it was removed or replaced", path);
    }
    return ErrnoError(error_number, fmt::format("cannot {} {}", action, path));
  }

  std::shared_ptr<const OpenDirectory> parent;
  std::string name;
  FileDescriptor descriptor;
};

// Differs after any write to a file, even one that restores the mtime.
struct FileVersion {
  explicit FileVersion(const struct stat& attributes)
      : inode(attributes.st_ino),
        size(attributes.st_size),
        mtime{attributes.st_mtim.tv_sec, static_cast<uint32_t>(attributes.st_mtim.tv_nsec)},
        ctime{attributes.st_ctim.tv_sec, static_cast<uint32_t>(attributes.st_ctim.tv_nsec)} {}
  friend bool operator==(const FileVersion&, const FileVersion&) = default;

  ino_t inode;
  off_t size;
  Timestamp mtime;
  Timestamp ctime;
};

struct FileAttributes {
  explicit FileAttributes(const struct stat& attributes)
      : version(attributes),
        mode(attributes.st_mode),
        uid(attributes.st_uid),
        gid(attributes.st_gid),
        special_kind(GetSpecialKind(attributes.st_mode, attributes.st_rdev)),
        device(attributes.st_dev),
        has_several_names(attributes.st_nlink > 1 && !S_ISDIR(attributes.st_mode)) {}

  FileVersion version;
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  SpecialKind special_kind;
  dev_t device;
  bool has_several_names;
  bool has_dropped_attributes = false;
  bool has_unknown_acl = false;
  std::shared_ptr<const EntryMetadata> metadata;
  Status metadata_status;  // No error if the entry is excluded.
};

// Applies the access ACL of the entry `name`, if it has one, to `attributes`.
Status ApplyAccessAcl(const OpenDirectory& directory, const std::string& name,
                      FileAttributes& attributes) {
  const AttributePath path = directory.GetAttributePath(name);
  if (const auto value = ReadAttribute(path, kAccessAclAttribute)) {
    attributes.mode = RestrictModeToAcl(attributes.mode, ParseAclAttribute(*value));
    return OkStatus();
  }
  // A file system with POSIX ACLs, which reports ENODATA, has no others that it does not list.
  if (errno == ENODATA) return OkStatus();
  if (const auto value = errno == ENOTSUP ? ReadAttribute(path, kNfs4AclAttribute) : std::nullopt) {
    const auto acl = ParseNfs4AclAttribute(*value);
    if (!acl.ok()) return AddContext(acl.status(), Quote(directory.GetChildPath(name)));
    attributes.mode = RestrictModeToNfs4Acl(attributes.mode, *acl);
    return OkStatus();
  }
  if (errno != ENODATA && errno != ENOTSUP)
    return directory.MakeChildError("read the ACL of", name);
  // The clients of SMB and AFS list no ACL among the attributes.
  for (const char* attribute_name : {"system.cifs_acl", "afs.acl"}) {
    attributes.has_unknown_acl |= ReadAttribute(path, attribute_name) || errno == EACCES;
  }
  return OkStatus();
}

// Completes `status`, which describes the entry `name`.
StatusOr<FileAttributes> LoadFileAttributes(const OpenDirectory& directory, const std::string& name,
                                            const struct stat& status) {
  FileAttributes attributes(status);
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return attributes;
  ZENITH_RETURN_IF_ERROR(ApplyAccessAcl(directory, name, attributes));
  if (auto local = ReadLocalAttributes(directory.GetAttributePath(name))) {
    attributes.has_dropped_attributes = local->has_other_attributes;
    attributes.has_unknown_acl |= local->has_unknown_acl;
    Entry entry;
    entry.SetAttributes(std::move(local->user_attributes));
    attributes.metadata = std::move(entry.metadata);
  } else {
    attributes.metadata_status = directory.MakeChildError("read the extended attributes of", name);
  }
  return attributes;
}

// Two writes within one clock tick leave the same ctime, so only a read that starts after that tick
// can detect the second one.
void WaitForNextFileTime(const Timestamp& ctime) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const int64_t now_seconds = std::chrono::floor<std::chrono::seconds>(now).count();
  if (ctime.seconds != now_seconds && ctime.seconds != now_seconds - 1) return;
  const auto age =
      now - std::chrono::seconds(ctime.seconds) - std::chrono::nanoseconds(ctime.nanoseconds);
  if (std::chrono::abs(age) < kFileTimeGranularity) {
    std::this_thread::sleep_for(kFileTimeGranularity - age);
  }
}

class DirectoryFileContent : public FileContent {
 public:
  DirectoryFileContent(std::shared_ptr<const OpenDirectory> directory, std::string name,
                       const FileVersion& version)
      : directory_(std::move(directory)), name_(std::move(name)), version_(version) {}

  // Saves each later Read from opening the file.
  void KeepOpen() { kept_file_ = OpenFile(); }

  bool HasUnwrittenEnd(uint64_t offset) const override {
    return IsUnwrittenFrom(OpenFile(), offset);
  }

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    WaitForNextFileTime(version_.ctime);
    const FileDescriptor opened = kept_file_.is_valid() ? FileDescriptor() : OpenFile();
    const FileDescriptor& file = kept_file_.is_valid() ? kept_file_ : opened;
    if (!file.is_valid()) return directory_->MakeChildError("open", name_);
    while (!buffer.empty()) {
      const ssize_t byte_count =
          pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
      if (byte_count < 0) return directory_->MakeChildError("read", name_);
      if (byte_count == 0) break;
      buffer = buffer.subspan(byte_count);
      offset += byte_count;
    }
    struct stat attributes {};
    if (fstat(file.get(), &attributes) != 0) return directory_->MakeChildError("stat", name_);
    if (!buffer.empty() || FileVersion(attributes) != version_) {
      return AbortedError("{} changed while it was read", Quote(GetPath()));
    }
    return OkStatus();
  }

  std::string GetPath() const override { return directory_->GetChildPath(name_); }

 private:
  // O_NONBLOCK: the name may have become a FIFO.
  FileDescriptor OpenFile() const {
    return FileDescriptor(openat(directory_->descriptor.get(), name_.c_str(),
                                 O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  }

  FileDescriptor kept_file_;
  const std::shared_ptr<const OpenDirectory> directory_;
  const std::string name_;
  const FileVersion version_;
};

struct Child;
using ChildList = std::shared_ptr<std::vector<Child>>;  // Sorted by name.

// Its optional members are filled in when a walk first reaches it.
struct Child {
  std::string name;
  std::optional<FileAttributes> attributes;
  ChildList children;
};

StatusOr<ChildList> ListChildren(const OpenDirectory& directory) {
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  while (true) {
    const ssize_t size = getdents64(directory.descriptor.get(), buffer.data(), buffer.size());
    if (size < 0) return directory.MakeChildError("list", "");
    if (size == 0) break;
    for (ssize_t offset = 0; offset < size;) {
      const auto* record = reinterpret_cast<const dirent64*>(&buffer[offset]);
      const std::string_view name = record->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      offset += record->d_reclen;
    }
  }
  std::ranges::sort(names);
  auto children = std::make_shared<std::vector<Child>>();
  children->reserve(names.size());
  for (std::string& name : names) children->push_back({std::move(name)});
  return children;
}

SourceItem MakeItem(std::string name, EntryType type, const FileAttributes& attributes) {
  SourceItem item;
  item.entry.name = std::move(name);
  item.entry.type = type;
  item.entry.mode = attributes.mode & ALLPERMS;
  item.entry.uid = attributes.uid;
  item.entry.gid = attributes.gid;
  item.entry.mtime = attributes.version.mtime;
  item.entry.metadata = attributes.metadata;
  item.has_dropped_attributes = attributes.has_dropped_attributes;
  item.has_unknown_acl = attributes.has_unknown_acl;
  item.refusal = attributes.metadata_status;
  if (attributes.has_several_names) item.identity = {attributes.device, attributes.version.inode};
  return item;
}

SourceItem MakeFileItem(const std::shared_ptr<const OpenDirectory>& parent, const std::string& name,
                        const FileAttributes& attributes) {
  SourceItem item = MakeItem(name, EntryType::kFile, attributes);
  item.entry.size = attributes.version.size;
  item.content = std::make_shared<DirectoryFileContent>(parent, name, attributes.version);
  return item;
}

class FileSource : public Source {
 public:
  explicit FileSource(SourceItem item) : item_(std::move(item)) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (std::exchange(has_started_, true)) return std::nullopt;
    return item_;
  }
  void SkipDirectory() override {}
  void Rewind() override { has_started_ = false; }

 private:
  const SourceItem item_;
  bool has_started_ = false;
};

class DirectorySource : public Source {
 public:
  explicit DirectorySource(std::shared_ptr<const OpenDirectory> root) : root_(std::move(root)) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!std::exchange(has_started_, true)) return EnterRoot();
    if (levels_.empty()) return std::nullopt;
    Level& level = levels_.back();
    ZENITH_RETURN_IF_ERROR(level.status);
    if (level.next_index == level.children->size()) {
      levels_.pop_back();
      return SourceItem{.ends_directory = true};
    }
    return ReadChild(level.directory, (*level.children)[level.next_index++]);
  }

  void SkipDirectory() override { levels_.pop_back(); }

  std::unique_ptr<Source> SplitDirectory() override {
    auto subtree = std::make_unique<DirectorySource>(root_);
    subtree->has_started_ = true;
    subtree->listed_count_ = listed_count_;
    subtree->levels_.push_back(std::move(levels_.back()));
    SkipDirectory();
    return subtree;
  }

  void Rewind() override {
    levels_.clear();
    has_started_ = false;
  }

 private:
  struct Level {
    std::shared_ptr<const OpenDirectory> directory;
    ChildList children;
    size_t next_index = 0;
    Status status;  // Of opening and listing it, which is no error if the directory is skipped.
  };

  StatusOr<SourceItem> EnterRoot() {
    struct stat attributes {};
    const int descriptor = root_->descriptor.get();
    if (fstat(descriptor, &attributes) != 0 || lseek(descriptor, 0, SEEK_SET) != 0) {
      return root_->MakeChildError("list", "");
    }
    ZENITH_ASSIGN_OR_RETURN(const FileAttributes loaded,
                            LoadFileAttributes(*root_, "", attributes));
    return EnterDirectory(root_, loaded, root_children_);
  }

  SourceItem EnterDirectory(const std::shared_ptr<const OpenDirectory>& directory,
                            const FileAttributes& attributes, ChildList& cached_children) {
    StatusOr<ChildList> children = cached_children;
    if (cached_children == nullptr) {
      children = ListChildren(*directory);
      if (children.ok() &&
          (*listed_count_ += (*children)->size()) <= publish_tuning::kMaxCachedEntryCount) {
        cached_children = *children;
      }
    }
    levels_.push_back({directory, children.value_or(nullptr), 0, children.status()});
    return MakeItem(directory->name, EntryType::kDirectory, attributes);
  }

  StatusOr<SourceItem> ReadChild(const std::shared_ptr<const OpenDirectory>& parent,
                                 Child& listed) {
    const std::string& name = listed.name;
    const int parent_descriptor = parent->descriptor.get();
    if (!listed.attributes) {
      struct stat status {};
      if (fstatat(parent_descriptor, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
        return parent->MakeChildError("stat", name);
      }
      ZENITH_ASSIGN_OR_RETURN(listed.attributes, LoadFileAttributes(*parent, name, status));
    }
    const FileAttributes& attributes = *listed.attributes;
    if (S_ISREG(attributes.mode)) return MakeFileItem(parent, name, attributes);
    if (S_ISDIR(attributes.mode)) {
      FileDescriptor child(
          openat(parent_descriptor, name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (!child.is_valid()) {
        levels_.push_back({.status = parent->MakeChildError("open", name)});
        return MakeItem(name, EntryType::kDirectory, attributes);
      }
      return EnterDirectory(
          std::make_shared<OpenDirectory>(OpenDirectory{parent, name, std::move(child)}),
          attributes, listed.children);
    }
    if (!S_ISLNK(attributes.mode)) {
      return SourceItem{.special_kind = attributes.special_kind, .entry = {.name = name}};
    }
    std::array<char, kMaxSymlinkTargetBytes + 1> target;
    const ssize_t size = readlinkat(parent_descriptor, name.c_str(), target.data(), target.size());
    if (size < 0) return parent->MakeChildError("read the symlink", name);
    SourceItem item = MakeItem(name, EntryType::kSymlink, attributes);
    const StatusOr<std::string> raw_target =
        ReadRawSymlinkTarget(parent->descriptor, name, std::string(target.data(), size));
    if (!raw_target.ok()) {
      item.refusal = AddContext(raw_target.status(), Quote(parent->GetChildPath(name)));
    }
    item.entry.symlink_target = raw_target.value_or("");
    item.entry.size = item.entry.symlink_target.size();
    return item;
  }

  const std::shared_ptr<const OpenDirectory> root_;
  ChildList root_children_;
  // Shared with the sources from SplitDirectory.
  std::shared_ptr<std::atomic<uint64_t>> listed_count_ = std::make_shared<std::atomic<uint64_t>>();
  bool has_started_ = false;
  std::vector<Level> levels_;
};

StatusOr<SourceItem> OpenFileItem(const std::string& path) {
  std::error_code error;
  const std::filesystem::path file = std::filesystem::canonical(path, error);
  FileDescriptor parent(open(file.parent_path().c_str(), O_PATH | O_CLOEXEC));
  struct stat attributes {};
  if (error || fstatat(parent.get(), file.filename().c_str(), &attributes, 0) != 0) {
    return ErrnoError(error ? error.value() : errno,
                      fmt::format("cannot open source {}", Quote(path)));
  }
  const auto directory =
      std::make_shared<OpenDirectory>(OpenDirectory{{}, file.parent_path(), std::move(parent)});
  ZENITH_ASSIGN_OR_RETURN(const FileAttributes loaded,
                          LoadFileAttributes(*directory, file.filename(), attributes));
  SourceItem item = MakeFileItem(directory, file.filename(), loaded);
  const auto content =
      std::make_shared<DirectoryFileContent>(directory, file.filename(), FileVersion(attributes));
  content->KeepOpen();
  item.content = content;
  return item;
}

}  // namespace

std::unique_ptr<Source> OpenDirectorySource(FileDescriptor directory, std::string path) {
  return std::make_unique<DirectorySource>(
      std::make_shared<OpenDirectory>(OpenDirectory{{}, std::move(path), std::move(directory)}));
}

StatusOr<std::unique_ptr<Source>> OpenFileSource(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(SourceItem item, OpenFileItem(path));
  return std::make_unique<FileSource>(std::move(item));
}

StatusOr<SourceFile> OpenRegularFile(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    return NotFoundError("{}: {}", Quote(path), error ? error.message() : "not a regular file");
  }
  ZENITH_ASSIGN_OR_RETURN(const SourceItem item, OpenFileItem(path));
  return SourceFile{item.content, item.entry.size};
}

}  // namespace zenith
