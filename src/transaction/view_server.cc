#include "transaction/view_server.h"

#define FUSE_USE_VERSION 34
#include <absl/cleanup/cleanup.h>
#include <fuse_lowlevel.h>
#include <linux/fuse.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

namespace zenith {
namespace {

// Every change passes through the kernel, so its caches never become stale.
constexpr double kCacheSeconds = 86400;
// The errors that a command gets in a plain directory too. Any other is a storage error.
constexpr std::array kOrdinaryErrors = {0,      EACCES,       EINVAL,     ENOENT, ENOTEMPTY,
                                        EROFS,  ENAMETOOLONG, EOPNOTSUPP, EXDEV,  EFBIG,
                                        EEXIST, ENODATA,      ERANGE,     E2BIG};
constexpr uint32_t kTemporaryFileOpcode = 51;  // FUSE_TMPFILE, since Linux 6.1.
constexpr std::string_view kTemporaryFileName = "/";

ViewServer::Context& GetContext(fuse_req_t request) {
  return *static_cast<ViewServer::Context*>(fuse_req_userdata(request));
}

WorkTree& GetTree(fuse_req_t request) { return GetContext(request).tree; }

WorkNode& GetNode(fuse_req_t request, fuse_ino_t inode) {
  WorkTree& tree = GetTree(request);
  return inode == FUSE_ROOT_ID ? tree.mount_node() : tree.log().nodes().at(inode);
}

struct stat GetAttributes(const WorkNode& node) {
  struct stat attributes {};
  attributes.st_ino = node.id;
  attributes.st_mode = node.mode;
  attributes.st_nlink = node.link_count;
  attributes.st_uid = ShowsRealOwners() ? node.uid : geteuid();
  attributes.st_gid = ShowsRealOwners() ? node.gid : getegid();
  attributes.st_size = static_cast<off_t>(node.size);
  attributes.st_blocks = static_cast<blkcnt_t>((node.size + S_BLKSIZE - 1) / S_BLKSIZE);
  attributes.st_mtim = {node.mtime.seconds, node.mtime.nanoseconds};
  attributes.st_ctim = {node.ctime.seconds, node.ctime.nanoseconds};
  attributes.st_atim = {node.atime.seconds, node.atime.nanoseconds};
  return attributes;
}

void ReplyStatus(fuse_req_t request, const Status& status) {
  const int error_number = GetErrorNumber(status);
  if (std::ranges::count(kOrdinaryErrors, error_number) == 0) {
    GetContext(request).storage_error.Update(ErrnoError(error_number, "a file operation failed"));
  }
  fuse_reply_err(request, error_number);
}

Timestamp ConvertTime(const timespec& time, bool is_now) {
  return is_now ? GetCurrentTimestamp()
                : Timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

// Counts the kernel's reference. A null `node` is an absent name.
fuse_entry_param MakeEntry(WorkNode* node) {
  fuse_entry_param entry{.attr_timeout = kCacheSeconds, .entry_timeout = kCacheSeconds};
  if (node != nullptr) {
    ++node->lookup_count;
    entry.ino = node->id;
    entry.attr = GetAttributes(*node);
  }
  return entry;
}

void ReplyEntry(fuse_req_t request, const StatusOr<WorkNode*>& node) {
  if (!node.ok()) return ReplyStatus(request, node.status());
  const fuse_entry_param entry = MakeEntry(*node);
  fuse_reply_entry(request, &entry);
}

void HandleInit(void* /*context*/, fuse_conn_info* connection) {
  // The kernel then sends truncations and the loss of set-user-ID bits as attribute changes.
  connection->want &=
      ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_AUTO_INVAL_DATA);
}

void HandleLookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  ReplyEntry(request, GetTree(request).base().LookUpName(GetNode(request, parent), name));
}

void HandleForget(fuse_req_t request, fuse_ino_t inode, uint64_t count) {
  GetTree(request).ForgetNode(GetNode(request, inode), count);
  fuse_reply_none(request);
}

void HandleGetAttributes(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  const struct stat attributes = GetAttributes(GetNode(request, inode));
  fuse_reply_attr(request, &attributes, kCacheSeconds);
}

void HandleSetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                         fuse_file_info* file) {
  AttributeChanges changes;
  if ((fields & FUSE_SET_ATTR_MODE) != 0) changes.permissions = values->st_mode;
  changes.sets_owner = (fields & FUSE_SET_ATTR_UID) != 0;
  if (changes.sets_owner && ShowsRealOwners()) changes.uid = values->st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) changes.gid = values->st_gid;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) changes.size = values->st_size;
  if ((fields & FUSE_SET_ATTR_MTIME) != 0) {
    changes.mtime = ConvertTime(values->st_mtim, (fields & FUSE_SET_ATTR_MTIME_NOW) != 0);
  }
  if ((fields & FUSE_SET_ATTR_ATIME) != 0) {
    changes.atime = ConvertTime(values->st_atim, (fields & FUSE_SET_ATTR_ATIME_NOW) != 0);
  }
  const Status status = GetTree(request).SetAttributes(GetNode(request, inode), changes);
  if (!status.ok()) return ReplyStatus(request, status);
  HandleGetAttributes(request, inode, file);
}

void HandleReadLink(fuse_req_t request, fuse_ino_t inode) {
  const std::string target =
      GetTree(request).base().GetLinkTarget(GetNode(request, inode), fuse_req_ctx(request)->pid);
  fuse_reply_readlink(request, target.c_str());
}

StatusOr<WorkNode*> AddChild(fuse_req_t request, fuse_ino_t parent, const char* name,
                             WorkNode initial) {
  initial.uid = fuse_req_ctx(request)->uid;
  initial.gid = fuse_req_ctx(request)->gid;
  return GetTree(request).CreateNode({GetNode(request, parent), name}, std::move(initial));
}

void CreateNode(fuse_req_t request, fuse_ino_t parent, const char* name, WorkNode initial) {
  ReplyEntry(request, AddChild(request, parent, name, std::move(initial)));
}

void HandleCreate(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                  fuse_file_info* file) {
  const StatusOr<WorkNode*> node = AddChild(request, parent, name == kTemporaryFileName ? "" : name,
                                            {.mode = mode, .writer_count = 1});
  if (!node.ok()) return ReplyStatus(request, node.status());
  fuse_entry_param entry = MakeEntry(*node);
  entry.attr.st_nlink = 1;  // The kernel decrements it for a temporary file.
  file->fh = 1;
  file->keep_cache = 1;
  fuse_reply_create(request, &entry, file);
}

void HandleMakeNode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                    dev_t /*device*/) {
  CreateNode(request, parent, name, {.mode = mode});
}

void HandleMakeDirectory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  CreateNode(request, parent, name, {.mode = S_IFDIR | mode});
}

void HandleSymlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
  CreateNode(request, parent, name, {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
}

void HandleLink(fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
  WorkNode& node = GetNode(request, inode);
  const Status status = GetTree(request).LinkNode(node, {GetNode(request, parent), name});
  if (!status.ok()) return ReplyStatus(request, status);
  ReplyEntry(request, &node);
}

void HandleRemove(fuse_req_t request, fuse_ino_t parent, const char* name) {
  ReplyStatus(request, GetTree(request).RemoveChild({GetNode(request, parent), name}));
}

void HandleRename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                  const char* new_name, unsigned flags) {
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) {
    return ReplyStatus(request, MakeFileSystemError(EINVAL));
  }
  ReplyStatus(request, GetTree(request).RenameChild({GetNode(request, parent), name},
                                                    {GetNode(request, new_parent), new_name},
                                                    (flags & RENAME_EXCHANGE) != 0));
}

// The handle of a file is 1 if it counts as a writer, and else 0.
void HandleOpen(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  file->fh = (file->flags & O_ACCMODE) == O_RDONLY ? 0 : 1;
  const Status status = GetTree(request).OpenFile(GetNode(request, inode), file->fh == 1);
  if (!status.ok()) return ReplyStatus(request, status);
  file->keep_cache = 1;
  fuse_reply_open(request, file);
}

void HandleRead(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                fuse_file_info* /*file*/) {
  std::vector<char> buffer(size);
  const auto count = GetTree(request).ReadContent(GetNode(request, inode), offset, buffer);
  if (!count.ok()) return ReplyStatus(request, count.status());
  fuse_reply_buf(request, buffer.data(), *count);
}

void HandleWrite(fuse_req_t request, fuse_ino_t inode, const char* bytes, size_t size, off_t offset,
                 fuse_file_info* file) {
  const Status status = GetTree(request).WriteContent(GetNode(request, inode), offset,
                                                      {bytes, size}, file->writepage != 0);
  if (!status.ok()) return ReplyStatus(request, status);
  fuse_reply_write(request, size);
}

void HandleAllocate(fuse_req_t request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                    fuse_file_info* /*file*/) {
  ReplyStatus(request,
              GetTree(request).AllocateContent(GetNode(request, inode), mode, offset, length));
}

// The kernel sends this after the last writeback through the handle.
void HandleRelease(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  ReplyStatus(request, GetTree(request).CloseFile(GetNode(request, inode), file->fh == 1));
}

void HandleOpenDirectory(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  const Status status = GetTree(request).OpenDirectory(GetNode(request, inode));
  if (!status.ok()) return ReplyStatus(request, status);
  file->fh = GetContext(request).next_handle++;
  fuse_reply_open(request, file);
}

void HandleReadDirectory(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                         fuse_file_info* file) {
  auto& listing = GetContext(request).listings[file->fh];
  if (offset == 0 || listing.empty()) {
    const WorkNode& directory = GetNode(request, inode);
    listing = {{".", &directory}, {"..", &directory}};
    for (const auto& [name, child] : directory.children) {
      if (child != nullptr) listing.emplace_back(name, child);
    }
  }
  std::vector<char> buffer(size);
  size_t used_size = 0;
  for (; offset >= 0 && offset < std::ssize(listing); ++offset) {
    const auto& [name, child] = listing[offset];
    const struct stat attributes = GetAttributes(*child);
    const size_t entry_size =
        fuse_add_direntry(request, buffer.data() + used_size, size - used_size, name.c_str(),
                          &attributes, offset + 1);
    if (entry_size > size - used_size) break;
    used_size += entry_size;
  }
  fuse_reply_buf(request, buffer.data(), used_size);
}

void HandleReleaseDirectory(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
  GetContext(request).listings.erase(file->fh);
  ReplyStatus(request, OkStatus());
}

void HandleStatFileSystem(fuse_req_t request, fuse_ino_t /*inode*/) {
  struct statvfs statistics {};
  if (statvfs(GetTree(request).log().directory().c_str(), &statistics) != 0) {
    return ReplyStatus(request, MakeFileSystemError(errno));
  }
  fuse_reply_statfs(request, &statistics);
}

void ReplyAttributeBytes(fuse_req_t request, const std::string& bytes, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request, bytes.size());
  } else if (bytes.size() > capacity) {
    ReplyStatus(request, MakeFileSystemError(ERANGE));
  } else {
    fuse_reply_buf(request, bytes.data(), bytes.size());
  }
}

void HandleGetExtendedAttribute(fuse_req_t request, fuse_ino_t inode, const char* name,
                                size_t capacity) {
  if (!IsUserAttribute(name)) return ReplyStatus(request, MakeFileSystemError(EOPNOTSUPP));
  const auto attributes = GetTree(request).base().LoadExtendedAttributes(GetNode(request, inode));
  if (!attributes.ok()) return ReplyStatus(request, attributes.status());
  const auto found = attributes->find(name);
  if (found == attributes->end()) return ReplyStatus(request, MakeFileSystemError(ENODATA));
  ReplyAttributeBytes(request, found->second, capacity);
}

void HandleListExtendedAttributes(fuse_req_t request, fuse_ino_t inode, size_t capacity) {
  const auto attributes = GetTree(request).base().LoadExtendedAttributes(GetNode(request, inode));
  if (!attributes.ok()) return ReplyStatus(request, attributes.status());
  ReplyAttributeBytes(request, FormatAttributeNames(*attributes), capacity);
}

void HandleSetExtendedAttribute(fuse_req_t request, fuse_ino_t inode, const char* name,
                                const char* value, size_t size, int flags) {
  ReplyStatus(request, GetTree(request).SetExtendedAttribute(GetNode(request, inode), name,
                                                             std::string(value, size), flags));
}

void HandleRemoveExtendedAttribute(fuse_req_t request, fuse_ino_t inode, const char* name) {
  ReplyStatus(request, GetTree(request).SetExtendedAttribute(GetNode(request, inode), name,
                                                             std::nullopt, 0));
}

constexpr fuse_lowlevel_ops kOperations = {.init = HandleInit,
                                           .lookup = HandleLookup,
                                           .forget = HandleForget,
                                           .getattr = HandleGetAttributes,
                                           .setattr = HandleSetAttributes,
                                           .readlink = HandleReadLink,
                                           .mknod = HandleMakeNode,
                                           .mkdir = HandleMakeDirectory,
                                           .unlink = HandleRemove,
                                           .rmdir = HandleRemove,
                                           .symlink = HandleSymlink,
                                           .rename = HandleRename,
                                           .link = HandleLink,
                                           .open = HandleOpen,
                                           .read = HandleRead,
                                           .write = HandleWrite,
                                           .release = HandleRelease,
                                           .opendir = HandleOpenDirectory,
                                           .readdir = HandleReadDirectory,
                                           .releasedir = HandleReleaseDirectory,
                                           .statfs = HandleStatFileSystem,
                                           .setxattr = HandleSetExtendedAttribute,
                                           .getxattr = HandleGetExtendedAttribute,
                                           .listxattr = HandleListExtendedAttributes,
                                           .removexattr = HandleRemoveExtendedAttribute,
                                           .create = HandleCreate,
                                           .fallocate = HandleAllocate};

}  // namespace

ViewServer::ViewServer(WorkTree& tree) : context_{tree}, session_(nullptr, fuse_session_destroy) {}

StatusOr<std::unique_ptr<ViewServer>> ViewServer::Mount(WorkTree& tree,
                                                        const std::string& directory) {
  std::unique_ptr<ViewServer> server(new ViewServer(tree));
  std::string program_name = "zenith";
  std::string options = "-onosuid,nodev,default_permissions,allow_other,subtype=zenith-transaction";
  std::array<char*, 2> argument_values = {program_name.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  server->session_.reset(
      fuse_session_new(&arguments, &kOperations, sizeof(kOperations), &server->context_));
  fuse_opt_free_args(&arguments);
  // libfuse has written the cause to standard error.
  if (server->session_ == nullptr ||
      fuse_session_mount(server->session_.get(), directory.c_str()) != 0) {
    return PermissionDeniedError(
        "cannot mount a writable view on {} for the reason above; a transaction needs access to "
        "/dev/fuse",
        Quote(directory));
  }
  return server;
}

Status ViewServer::ServeRequests(int stop_descriptor) {
  const int device = fuse_session_fd(session_.get());
  // A request disappears between poll and read if its process is killed.
  if (fcntl(device, F_SETFL, O_NONBLOCK) != 0) return ErrnoError(errno, "configure /dev/fuse");
  fuse_buf buffer{};
  const absl::Cleanup free_buffer = [&buffer] { std::free(buffer.mem); };
  std::array<pollfd, 2> events = {{{device, POLLIN}, {stop_descriptor, POLLIN}}};
  while (TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1)) > 0) {
    if (events[1].revents != 0) return OkStatus();
    const int size = fuse_session_receive_buf(session_.get(), &buffer);
    if (size == -EAGAIN || size == -EINTR) continue;
    if (size <= 0) return ErrnoError(size == 0 ? ENODEV : -size, "read /dev/fuse");
    // libfuse has a handler for FUSE_TMPFILE only since 3.17. It has the layout of FUSE_CREATE.
    uint32_t& opcode = static_cast<fuse_in_header*>(buffer.mem)->opcode;
    if (opcode == kTemporaryFileOpcode) opcode = FUSE_CREATE;
    fuse_session_process_buf(session_.get(), &buffer);
  }
  return ErrnoError(errno, "poll /dev/fuse");
}

}  // namespace zenith
