#include "worker/revision/revision_floor.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/confined_file_system.h"
#include "base/logging.h"
#include "base/state_directory.h"
#include "base/text.h"
#include "base/user_namespace.h"
#include "worker/revision/record_directory.h"

namespace zenith {
namespace {

// A record has the number, the revision and signing key of the manifest that named it, the
// repository's root key, trusted root key and hashed name, and a checksum. It has a fixed size
// below this, so a power loss leaves the old record or the new.
constexpr size_t kSectorBytes = 512;
// Bounds the number of processes that can be stopped within a write.
constexpr size_t kMaxSectorCount = 256;
// 258,000 names. A list grows by one for each new cache directory, root key or host name.
constexpr uint64_t kMaxListBytes = 16 * kMiB;
enum FieldIndex : size_t {
  kNumberIndex,
  kRevisionIndex,
  kSigningKeyIndex,
  kRootKeyIndex,
  kTrustedRootIndex,
  kNameIndex,
  kChecksumIndex
};

std::string AppendChecksum(const std::string& text) {
  return fmt::format("{} {}\n", text, ComputeHash(text));
}

std::string FormatRecord(uint64_t number, const VerifiedManifest& verified,
                         const PublicKey& trusted_root) {
  return AppendChecksum(fmt::format("{:020} {:020} {} {} {} {}", number, verified.manifest.revision,
                                    verified.manifest.signing_key.ToHex(),
                                    verified.key_list.root_key.ToHex(), trusted_root.ToHex(),
                                    ComputeHash(verified.key_list.repository_name)));
}

std::vector<std::string_view> SplitRecord(std::string_view text) {
  std::vector<std::string_view> fields = SplitText(text, ' ');
  fields.resize(kChecksumIndex, "");
  return fields;
}

// Returns 0 if the record `text` is empty, malformed or voided by `key_list`.
uint64_t ParseNumber(std::string_view text, const KeyList& key_list) {
  const std::vector<std::string_view> fields = SplitRecord(text);
  if (!text.starts_with(AppendChecksum(fmt::to_string(fmt::join(fields, " "))))) return 0;
  const Manifest manifest = {
      .revision = ParseUint64(fields[kRevisionIndex]).value_or(0),
      .signing_key = PublicKey::FromHex(fields[kSigningKeyIndex]).value_or(PublicKey())};
  return IsVoidedBy(manifest, key_list) ? 0 : ParseUint64(fields[kNumberIndex]).value_or(0);
}

// Any key can be replaced, so a repository is recognized by its name and one key in common.
bool IsSameRepository(const std::vector<std::string_view>& fields, const KeyList& key_list,
                      const PublicKey& trusted_root) {
  std::vector<PublicKey> keys = key_list.signing_keys;
  for (const auto& revoked : key_list.revoked_signing_keys) keys.push_back(revoked.key);
  keys.insert(keys.end(), {trusted_root, key_list.root_key});
  return fields[kNameIndex] == ComputeHash(key_list.repository_name).ToHex() &&
         std::ranges::any_of(keys, [&](const PublicKey& key) {
           return std::ranges::count(fields, key.ToHex()) > 0;
         });
}

std::vector<std::string_view> SplitSectors(std::string_view text) {
  std::vector<std::string_view> sectors;
  for (size_t offset = 0; offset < text.size(); offset += kSectorBytes)
    sectors.push_back(text.substr(offset, kSectorBytes));
  return sectors;
}

uint64_t ParseHighestNumber(std::string_view text, const KeyList& key_list) {
  uint64_t number = 0;
  for (const std::string_view sector : SplitSectors(text))
    number = std::max(number, ParseNumber(sector, key_list));
  return number;
}

// `type` is F_WRLCK or F_UNLCK. Returns false only if another process has locked the sector.
bool SetSectorLock(const FileDescriptor& file, size_t offset, int16_t type) {
  struct flock range = {.l_type = type,
                        .l_whence = SEEK_SET,
                        .l_start = static_cast<off_t>(offset),
                        .l_len = kSectorBytes};
  return fcntl(file.get(), F_OFD_SETLK, &range) == 0 || (errno != EAGAIN && errno != EACCES);
}

// Returns an empty string after a failure.
std::string ReadSectors(const FileDescriptor& file) {
  std::string text(kMaxSectorCount * kSectorBytes, '\0');
  text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
  return text;
}

// Appends if `file` has O_APPEND.
bool WriteSector(const FileDescriptor& file, std::string_view text, size_t offset = 0) {
  return pwrite(file.get(), text.data(), text.size(), static_cast<off_t>(offset)) ==
             std::ssize(text) &&
         fdatasync(file.get()) == 0;
}

// Lets a full btrfs overwrite the empty `file` later. Other filesystems refuse the flag.
void DisableCopyOnWrite(const FileDescriptor& file) {
  int flags = 0;  // The kernel transfers an int, although the request codes name a long.
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

StatusOr<FileDescriptor> OpenOrCreateFile(const std::string& directory, const std::string& name,
                                          int flags) {
  const auto file_system = MakeConfinedFileSystem(directory);
  const std::string path = directory + "/" + name;
  StatusOr<FileDescriptor> file = file_system->OpenDescriptor(path, flags, 0);
  if (!absl::IsNotFound(file.status())) return file;
  ZENITH_RETURN_IF_ERROR(file_system->CreateDirectories(directory));
  file = file_system->OpenDescriptor(path, flags | O_CREAT, 0600);
  if (file.ok()) DisableCopyOnWrite(*file);
  if (file.ok()) ZENITH_RETURN_IF_ERROR(file_system->SyncDirectory(directory));
  return file;
}

// Every user is root after `unshare --map-root-user`, and must not take root's directory.
StatusOr<std::string> PrepareLocalDirectory(const std::string& parent) {
  return PrepareUserDirectory(parent, fmt::format(".zenith-mount-{}", GetOuterUserId()));
}

// Returns the names that this machine has had before `host_name`, and records that. A home
// directory cannot hold them, because other machines may share it.
std::vector<std::string> UpdateHostNames(const std::string& host_name) {
  constexpr size_t kMaxNameCount = 4;
  const StatusOr<std::string> directory = PrepareLocalDirectory("/var/tmp");
  if (!directory.ok()) return {};
  const StatusOr<FileDescriptor> file = OpenOrCreateFile(*directory, "host-names", O_RDWR);
  if (!file.ok()) return {};
  const std::string old_text = ReadSectors(*file);
  std::vector<std::string> names;
  for (const std::string_view name : SplitText(old_text, '\n')) {
    if (!name.empty() && name != host_name && names.size() < kMaxNameCount)
      names.emplace_back(name);
  }
  std::string text = fmt::format("{}\n{}", host_name, fmt::join(names, "\n"));
  text.resize(kSectorBytes, '\n');
  if (text != old_text) WriteSector(*file, text);
  return names;
}

}  // namespace

StatusOr<std::unique_ptr<RevisionFloor>> RevisionFloor::Open(const ClientOptions& options,
                                                             const std::string& mount_point) {
  const std::filesystem::path full_path = options.cache_directory;
  const auto cache_path =
      options.is_default_cache ? full_path.filename() : (full_path / "").lexically_normal();
  utsname host = {};  // Machines may share the directory.
  uname(&host);
  const std::string cache_key =
      fmt::format("{} {} {} {}", host.nodename, Quote(cache_path.string()),
                  options.trusted_root.ToHex(), options.tag);
  const std::string name = ComputeHash(fmt::format("{} {}", cache_key, options.mount_id)).ToHex();
  auto floor = std::unique_ptr<RevisionFloor>(new RevisionFloor());
  floor->trusted_root_ = options.trusted_root;
  floor->name_ = name;
  if (const Status status = floor->OpenRecord(FindStateDirectory("zenith-mount")); !status.ok()) {
    // Not beside the default cache, because the same cleanup would remove both.
    if (!floor->OpenRecord(PrepareLocalDirectory("/dev/shm")).ok()) return status;
    LogWarning("after a reboot and a loss of its cache, this mount may go back: {}", status);
  }

  // Independent pilot jobs mount at the same path, each in its own namespace.
  const bool is_pilot = options.is_pilot;
  const bool is_store = IsStoreInSharedCache(options.mount_id);
  const std::string mount_key =
      fmt::format("{}{}{} {}", Quote(mount_point), is_pilot ? Quote(cache_path.string()) : "",
                  is_pilot && is_store ? options.mount_id : "", options.tag);
  const auto get_host_hash = [&](std::string_view host_name) {
    return ComputeHash(fmt::format("{} {}", host_name, mount_key)).ToHex();
  };
  // The directory of the host's root belongs to one machine, which may be renamed.
  const bool is_local = geteuid() == 0 && !is_pilot;
  const std::string host_hash = get_host_hash(host.nodename);
  const std::string list_name = (is_local ? ComputeHash(mount_key).ToHex() : host_hash) + ".list";
  std::vector<std::string> other_list_names = {host_hash + ".last"};
  if (!is_local) {
    for (const std::string& host_name : UpdateHostNames(host.nodename))
      other_list_names.push_back(get_host_hash(host_name) + ".list");
  }
  // Up to version 0.5.0, all mounts of a cache had one record.
  const std::string shared_name = is_store ? "" : ComputeHash(cache_key).ToHex();
  if (const Status status = floor->OpenRecordList(list_name, other_list_names, shared_name);
      !status.ok()) {
    LogWarning("with another --cache or --trust, this mount may go back: {}", status);
  }
  return floor;
}

Status RevisionFloor::OpenRecord(const StatusOr<std::string>& directory) {
  ZENITH_ASSIGN_OR_RETURN(directory_, directory);
  ZENITH_ASSIGN_OR_RETURN(file_, OpenOrCreateFile(directory_, name_, O_RDWR));
  initial_record_ = ReadSectors(file_);
  return OkStatus();
}

Status RevisionFloor::OpenRecordList(const std::string& list_name,
                                     const std::vector<std::string>& other_list_names,
                                     const std::string& shared_name) {
  const auto file_system = MakeConfinedFileSystem(directory_);
  Status status;
  const auto read_file = [&](std::string_view name) {
    const StatusOr<std::string> text =
        ReadFile(*file_system, fmt::format("{}/{}", directory_, name), kMaxListBytes);
    if (!absl::IsNotFound(text.status())) status.Update(text.status());
    return text.value_or("");
  };
  const std::string list = read_file(list_name);
  std::string other_lists = name_;
  for (const std::string& other_name : other_list_names)
    other_lists += "\n" + read_file(other_name);
  std::vector<std::string_view> names = SplitText(list, '\n');
  for (const std::string_view name : SplitText(other_lists, '\n')) {
    if (!Hash::FromHex(name).ok() || std::ranges::count(names, name) > 0) continue;
    // The separator comes first, so that a torn append does not affect the next one.
    unlisted_names_ += fmt::format("\n{}", name);
    names.push_back(name);
  }
  names.push_back(shared_name);
  for (const std::string_view name : names) {
    if (name != name_ && Hash::FromHex(name).ok()) earlier_records_.emplace(name, read_file(name));
  }
  if (unlisted_names_.empty()) return status;
  ZENITH_ASSIGN_OR_RETURN(list_file_, OpenOrCreateFile(directory_, list_name, O_WRONLY | O_APPEND));
  return status;
}

std::map<std::string, uint64_t> RevisionFloor::ListInitialNumbers(const KeyList& key_list) const {
  std::map<std::string, uint64_t> numbers = {
      {name_, ParseHighestNumber(initial_record_, key_list)}};
  for (const auto& [name, text] : earlier_records_) {
    const auto is_same_repository = [&](std::string_view sector) {
      return IsSameRepository(SplitRecord(sector), key_list, trusted_root_);
    };
    if (std::ranges::any_of(SplitSectors(text), is_same_repository))
      numbers[name] = ParseHighestNumber(text, key_list);
  }
  return numbers;
}

uint64_t RevisionFloor::LoadNumber(const KeyList& key_list) const {
  return std::max(ParseHighestNumber(ReadSectors(file_), key_list), LoadInitialNumber(key_list));
}

uint64_t RevisionFloor::LoadInitialNumber(const KeyList& key_list) const {
  uint64_t max_number = 0;
  for (const auto& [name, number] : ListInitialNumbers(key_list))
    max_number = std::max(max_number, number);
  return max_number;
}

Status RevisionFloor::CheckRevision(uint64_t number, const VerifiedManifest& adopted) const {
  uint64_t min_number = number;
  std::string paths;
  for (const auto& [name, recorded_number] : ListInitialNumbers(adopted.key_list)) {
    min_number = std::max(min_number, recorded_number);
    if (recorded_number > number) paths += " " + Quote(directory_ + "/" + name);
  }
  if (paths.empty()) return OkStatus();
  return FailedPreconditionError(
      "this mount used revision {} before it lost its cache, and would go back to {}; wait for a "
      "current replica or for the tag to advance, or delete{}",
      min_number, number, paths);
}

Status RevisionFloor::RecordRevision(uint64_t number, const VerifiedManifest& manifest) {
  const std::string text = FormatRecord(number, manifest, trusted_root_);
  Status status;
  size_t offset = 0;
  while (!SetSectorLock(file_, offset, F_WRLCK)) {
    offset += kSectorBytes;
    if (offset == kMaxSectorCount * kSectorBytes)
      return PathError("lock", directory_ + "/" + name_);
  }
  const std::string old_text = ReadSectors(file_).erase(0, offset).substr(0, kSectorBytes);
  // An equal number is written again only after a failure, which may have left it unsynced.
  if (const uint64_t old_number = ParseNumber(old_text, manifest.key_list);
      number > old_number || (number == old_number && has_failed_)) {
    has_failed_ = !WriteSector(file_, text, offset);
    if (has_failed_) status = PathError("write", directory_ + "/" + name_);
  }
  SetSectorLock(file_, offset, F_UNLCK);
  if (list_file_.is_valid() && WriteSector(list_file_, unlisted_names_)) list_file_.Reset();
  if (!status.ok()) {
    LogWarning("after a loss of its cache, this mount may go back from revision {}: {}", number,
               status);
  }
  return status;
}

}  // namespace zenith
