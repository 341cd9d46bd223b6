#include "replica/repository.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/logging.h"
#include "base/mutex.h"
#include "base/text.h"
#include "catalog/purge_list.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

constexpr char kManifestRecordName[] = "/manifest-identity";

StatusOr<struct stat> GetAttributes(const std::string& path) {
  struct stat info {};
  if (stat(path.c_str(), &info) != 0) return ErrnoError(errno, "cannot stat " + Quote(path));
  return info;
}

int64_t ToNanoseconds(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

// Changes whenever `path` is copied or restored, because no tool can set an inode's ctime.
StatusOr<std::string> GetFileFingerprint(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const struct stat info, GetAttributes(path));
  return fmt::format("{} {}.{:09}\n", info.st_ino, info.st_ctim.tv_sec, info.st_ctim.tv_nsec);
}

// Returns nullopt if `path` is absent, or its filesystem has no birth times.
std::optional<struct statx> GetAttributesWithBirthTime(const std::string& path) {
  struct statx info {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME | STATX_INO, &info) != 0 ||
      (info.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return info;
}

// Returns "" unless `path` is a copy with a preserved mtime, which then precedes the file's birth.
std::string GetCopyFingerprint(const std::string& path) {
  const std::optional<struct statx> info = GetAttributesWithBirthTime(path);
  if (!info) return "";
  const std::pair birth_time(info->stx_btime.tv_sec, info->stx_btime.tv_nsec);
  if (birth_time <= std::pair(info->stx_mtime.tv_sec, info->stx_mtime.tv_nsec)) return "";
  return fmt::format("{}.{:09}\n", birth_time.first, birth_time.second);
}

// Identifies the inode of the manifest at `path`, which every commit replaces. Unlike the ctime,
// the birth time is unchanged by chown, chmod, link and utimensat.
std::string FormatManifestRecord(uint64_t revision, const std::string& path) {
  const std::optional<struct statx> info = GetAttributesWithBirthTime(path);
  if (!info) return fmt::format("{} {}", revision, GetFileFingerprint(path).value_or(""));
  return fmt::format("{} {} {}.{:09}\n", revision, info->stx_ino, info->stx_btime.tv_sec,
                     info->stx_btime.tv_nsec);
}

// Static web servers and rsync compare mtimes in whole seconds, and would take two manifests of one
// second for the same. So each gets a later second than its predecessor, even if that is ahead.
Status ReplaceManifest(FileSystem& file_system, const std::string& path, std::string_view text) {
  const StatusOr<struct stat> previous = GetAttributes(path);
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(file_system, path, text));
  const StatusOr<struct stat> current = GetAttributes(path);
  if (previous.ok() && current.ok() && current->st_mtime <= previous->st_mtime) {
    const std::array<timespec, 2> times = {{{0, UTIME_OMIT}, {previous->st_mtime + 1, 0}}};
    utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
  }
  return OkStatus();
}

// Returns nullopt if a list of the chain that ends in `newest` cannot be read.
std::optional<Hash> FindFirstKeyList(ObjectStore& objects, const ObjectRef& newest) {
  for (ObjectRef object = newest;;) {
    const StatusOr<KeyList> list = DecodeKeyList(objects.Get(object).value_or(""));
    if (!list.ok()) return std::nullopt;
    if (!list->previous) return object.hash;
    object = *list->previous;
  }
}

// Fails unless the objects leave `reserve_percent` of the disk's reserves of bytes and inodes.
Status CheckReserves(const Repository& repository, uint64_t object_count, uint64_t byte_count,
                     uint64_t reserve_percent, std::string_view role) {
  constexpr uint64_t kMaxReservedBytes = 256 * kMiB;
  constexpr uint64_t kMinReservedInodeCount = 128;
  constexpr uint64_t kMaxReservedInodeCount = 16'384;
  ZENITH_ASSIGN_OR_RETURN(const DiskSpace space,
                          repository.file_system().GetDiskSpace(repository.directory()));
  const uint64_t reserved_bytes =
      std::min(kMaxReservedBytes, space.total_bytes / 50) * reserve_percent / 100;
  if (space.available_bytes < byte_count + reserved_bytes) {
    return ResourceExhaustedError(
        "no space left on the {}'s disk: an upload needs {}, and of the {} that are free, {} are "
        "reserved for commits",
        role, FormatByteSize(byte_count), FormatByteSize(space.available_bytes),
        FormatByteSize(reserved_bytes));
  }
  struct statvfs info {};
  // A file system that allocates inodes dynamically reports none.
  if (statvfs(repository.directory().c_str(), &info) != 0 || info.f_files == 0) return OkStatus();
  const uint64_t reserved_count =
      std::clamp<uint64_t>(info.f_files / 50, kMinReservedInodeCount, kMaxReservedInodeCount) *
      reserve_percent / 100;
  if (info.f_favail >= object_count + reserved_count) return OkStatus();
  return ResourceExhaustedError(
      "no space left on the {}'s disk: an upload needs {} inodes, and of the {} that are free, {} "
      "are reserved for commits",
      role, object_count, info.f_favail, reserved_count);
}

}  // namespace

const std::vector<Reference>* CheckedCatalogs::FindShards(const Reference& reference,
                                                          const Manifest& manifest) const {
  if (reference.kind != ObjectKind::kCatalog || manifest.purge_revision != purge_revision)
    return nullptr;
  const auto found = shards_by_catalog.find(reference.object);
  return found == shards_by_catalog.end() ? nullptr : &found->second;
}

Repository::Repository(FileSystem* file_system, const std::string& directory)
    : file_system_(*file_system),
      directory_(directory),
      state_directory_(directory + "/state"),
      manifest_path_(GetManifestPath(directory)),
      retired_manifests_(file_system, state_directory_ + "/retired") {}

StatusOr<std::unique_ptr<Repository>> Repository::Open(FileSystem* file_system,
                                                       const std::string& directory) {
  if (directory.empty()) return InvalidArgumentError("the repository directory has an empty name");
  std::unique_ptr<Repository> repository(new Repository(file_system, directory));
  ZENITH_RETURN_IF_ERROR(repository->CreateLayout());
  ZENITH_RETURN_IF_ERROR(repository->LoadHead());
  ZENITH_RETURN_IF_ERROR(repository->DetectRestoredCopy());
  ZENITH_RETURN_IF_ERROR(repository->ReadCommitTime());
  return repository;
}

Status Repository::CreateLayout() {
  const std::string objects_directory = directory_ + "/objects";
  const std::string staging_directory = state_directory_ + "/staging";
  const bool is_new = absl::IsNotFound(file_system_.GetFileInfo(directory_).status());
  for (const std::string& path :
       {objects_directory, staging_directory, state_directory_ + "/retired"}) {
    ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(path));
  }
  StatusOr<FileDescriptor> lock = LockFile(state_directory_ + "/lock");
  if (absl::IsFailedPrecondition(lock.status())) {
    return FailedPreconditionError("repository {} is in use by another process", Quote(directory_));
  }
  ZENITH_ASSIGN_OR_RETURN(lock_, std::move(lock));
  // A collection must be able to start on a disk without free inodes.
  LockFile(GetCollectionLockPath()).IgnoreError();
  if (is_new) ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_ + "/.."));
  // A killed process may have renamed a manifest or an epoch without making that durable.
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(state_directory_));
  ZENITH_ASSIGN_OR_RETURN(objects_,
                          ObjectStore::Open(&file_system_, objects_directory, staging_directory));
  ZENITH_ASSIGN_OR_RETURN(complete_set_,
                          CompleteSet::Open(&file_system_, state_directory_ + "/complete"));
  return OkStatus();
}

StatusOr<std::shared_ptr<const RepositoryHead>> Repository::MakeHead(
    std::string_view manifest_text) {
  auto head = std::make_shared<RepositoryHead>();
  head->text = manifest_text;
  ZENITH_ASSIGN_OR_RETURN(head->manifest, DecodeManifest(manifest_text));
  ZENITH_ASSIGN_OR_RETURN(const std::string key_list, objects_->Get(head->manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(head->key_list, DecodeKeyList(key_list));
  if (const auto previous = GetHead()) head->identity = previous->identity;
  head->identity.name = head->manifest.repository_name;
  if (!head->identity.first_key_list) {
    head->identity.first_key_list = FindFirstKeyList(*objects_, head->manifest.key_list);
  }
  return head;
}

Status Repository::LoadHead() {
  const StatusOr<std::string> text = ReadFile(file_system_, manifest_path_, kMaxManifestBytes);
  if (absl::IsNotFound(text.status())) return OkStatus();
  const auto head = text.ok() ? MakeHead(*text) : text.status();
  const Status& status = head.status();
  if (status.ok()) {
    const MutexLock lock(head_mutex_);
    head_ = *head;
  } else if (IsAbsentOrCorrupt(status) || absl::IsUnauthenticated(status) ||
             absl::IsResourceExhausted(status)) {
    LogError("ignoring the corrupt manifest {}: {}", Quote(manifest_path_), status);
  } else {
    return AddContext(status, Quote(manifest_path_));
  }
  return OkStatus();
}

// The record is not flushed, so it may lag behind the manifest. It is overwritten in place, so that
// a snapshot of hard links also receives the records of later commits.
void Repository::RecordManifestFingerprint(uint64_t revision) {
  const auto file =
      file_system_.OpenFile(state_directory_ + kManifestRecordName, OpenMode::kTruncate);
  if (file.ok()) (*file)->WriteAt(0, FormatManifestRecord(revision, manifest_path_)).IgnoreError();
}

// True if the recorded fingerprint is of a later revision than the head, or of the head with
// another inode, as after a restore. Returns nullopt if the record is absent or lags.
std::optional<bool> Repository::IsManifestRestored() const {
  const std::string record =
      ReadFile(file_system_, state_directory_ + kManifestRecordName, kKiB).value_or("");
  const std::optional<uint64_t> revision = ParseUint64(record.substr(0, record.find(' ')));
  const auto head = GetHead();
  if (head == nullptr || !record.ends_with('\n') || revision < head->manifest.revision) {
    return std::nullopt;
  }
  return record != FormatManifestRecord(head->manifest.revision, manifest_path_);
}

Status Repository::DetectRestoredCopy() {
  const std::string identity_path = state_directory_ + "/identity";
  const std::string marker_path = state_directory_ + "/restored";
  ZENITH_ASSIGN_OR_RETURN(std::string fingerprint, GetFileFingerprint(state_directory_ + "/lock"));
  // rsync into the existing directory skips the unchanged lock file. This suffix recognizes a
  // backup of a version that lacks RecordManifestFingerprint. The next commit makes it empty again.
  fingerprint += GetCopyFingerprint(manifest_path_);
  const StatusOr<std::string> recorded = ReadFile(file_system_, identity_path, kKiB);
  const std::optional<bool> is_manifest_restored = IsManifestRestored();
  const bool has_same_identity =
      recorded.ok() && recorded->starts_with(fingerprint) && is_manifest_restored != true;
  const auto head = GetHead();
  // Clear the complete set of a copied directory: if it was copied while in use, the set may list
  // objects that the copy lacks.
  if (!has_same_identity || head == nullptr) {
    ZENITH_RETURN_IF_ERROR(complete_set_->RetainOnly([](const Reference&) { return false; }));
  }
  // A change of metadata also changes `fingerprint`, so the manifest's record takes precedence.
  is_restored_copy_ =
      (head != nullptr && (!recorded.ok() || is_manifest_restored.value_or(!has_same_identity))) ||
      !absl::IsNotFound(file_system_.GetFileInfo(marker_path).status());
  if (has_same_identity) {
    if (head != nullptr && !is_manifest_restored.has_value())
      RecordManifestFingerprint(head->manifest.revision);
    return OkStatus();
  }
  // A restore over the existing files brings purged packs back, and keeps the newer record.
  if (is_restored_copy_) {
    const Status removal = file_system_.RemoveFile(GetPurgeRecordPath());
    if (!absl::IsNotFound(removal)) ZENITH_RETURN_IF_ERROR(removal);
  }
  // A commit takes a present object for durable, but cp, tar and rsync do not flush what they copy.
  ZENITH_ASSIGN_OR_RETURN(const auto buckets, file_system_.ListDirectory(directory_ + "/objects"));
  if (!buckets.empty()) ZENITH_RETURN_IF_ERROR(file_system_.SyncFileSystem(directory_));
  // On a full disk these writes fail, and the next start reaches the same conclusion.
  if (!is_restored_copy_ || WriteFileDurably(file_system_, marker_path, "").ok()) {
    WriteFileDurably(file_system_, identity_path, fingerprint).IgnoreError();
    if (head != nullptr) RecordManifestFingerprint(head->manifest.revision);
  }
  return OkStatus();
}

void Repository::MarkCaughtUp() {
  if (is_restored_copy_.exchange(false)) {
    file_system_.RemoveFile(state_directory_ + "/restored").IgnoreError();
  }
}

Status Repository::ReadCommitTime() {
  if (GetHead() == nullptr) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const struct stat info, GetAttributes(manifest_path_));
  // ReplaceManifest may have advanced the mtime, and a later chmod the ctime.
  initial_commit_time_ns_ = std::min(ToNanoseconds(info.st_mtim), ToNanoseconds(info.st_ctim));
  return OkStatus();
}

std::shared_ptr<const RepositoryHead> Repository::GetHead() const {
  const MutexLock lock(head_mutex_);
  return head_;
}

ObjectRef Repository::GetPurgeList() const {
  const auto head = GetHead();
  return head == nullptr ? ObjectRef() : head->manifest.purge_list;
}

Status Repository::StoreFetchedObject(const Hash& hash, std::string_view bytes,
                                      const ObjectRef& purge_list, bool needs_mark) {
  // The sweep of a later purge waits until the object is stored.
  const SweepBlocker sweep_blocker(&leases_);
  const auto head = GetHead();
  const Manifest manifest = head == nullptr ? Manifest() : head->manifest;
  const TreeReader reader([this](const ObjectRef& object) {
    StatusOr<std::string> catalog = objects_->Get(object);
    // The mark causes a repair, without which no pack could be stored again.
    if (IsAbsentOrCorrupt(catalog.status())) objects_->MarkCorrupt(object.hash, catalog.status());
    return catalog;
  });
  const StatusOr<bool> is_listed = IsPackPurged(reader, manifest, hash);
  if (is_listed.value_or(false)) {
    if (objects_->IsCorrupt(hash)) RequestPurgeSweep();  // It removes the mark and the file.
    return AbortedError("pack {} is purged", hash);
  }
  if ((!is_listed.ok() || manifest.purge_list != purge_list) && MayHoldPurgedData(bytes)) {
    return is_listed.ok() ? AbortedError("a purge has overlapped the download of pack {}", hash)
                          : AbortedError("pack {} may be purged, and the list is unreadable: {}",
                                         hash, is_listed.status());
  }
  return needs_mark ? objects_->PutIfMarked(hash, bytes) : objects_->Put(hash, bytes);
}

StatusOr<std::vector<Reference>> Repository::EnsurePresent(const Reference& reference,
                                                           const RepositoryCommitOptions& options) {
  if (options.stop_token.stop_requested()) return CancelledError("the server is stopping");
  const ObjectRef& object = reference.object;
  StatusOr<std::string> bytes = NotFoundError("object {} is absent", object.hash);
  const auto cached =
      reference.kind == ObjectKind::kCatalog ? cached_references_.Find(object) : std::nullopt;
  if (reference.kind == ObjectKind::kPack || cached) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_present, objects_->Contains(object));
    const Status verification = is_present ? objects_->Verify(object.hash) : bytes.status();
    if (verification.ok()) return cached ? **cached : std::vector<Reference>();
    // An unreadable file has a corruption mark too, and is replaced like a corrupt one.
    if (is_present && !objects_->IsCorrupt(object.hash)) return verification;
  } else {
    bytes = objects_->Get(object);
  }
  const auto may_be_absent = [&] {
    return options.ignore_irreparable_objects && objects_->IsIrreparable(object.hash);
  };
  if (options.fetch_object && IsAbsentOrCorrupt(bytes.status()) && !may_be_absent()) {
    bytes = options.fetch_object(object);
    if (bytes.ok()) ZENITH_RETURN_IF_ERROR(objects_->Put(object.hash, *bytes));
  }
  if (!bytes.ok() && may_be_absent()) return std::vector<Reference>();
  if (options.ignore_lost_objects && IsAbsentOrCorrupt(bytes.status())) {
    LogError("continuing without a lost object: {}", bytes.status());
    return std::vector<Reference>();
  }
  ZENITH_RETURN_IF_ERROR(bytes.status());
  return ListReferences(reference.kind, *bytes);
}

void Repository::CacheReferences(const ObjectRef& object, std::string_view bytes) {
  constexpr uint64_t kEntryOverheadBytes = 256;
  const StatusOr<std::vector<Reference>> references = ListReferences(ObjectKind::kCatalog, bytes);
  if (!references.ok()) return;
  cached_references_.Insert(object, std::make_shared<const std::vector<Reference>>(*references),
                            std::span(*references).size_bytes() + kEntryOverheadBytes);
}

StatusOr<std::vector<Reference>> Repository::LoadReferences(const Reference& reference) {
  if (reference.kind == ObjectKind::kCatalog) {
    if (const auto cached = cached_references_.Find(reference.object)) return **cached;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, objects_->Get(reference.object));
  return ListReferences(reference.kind, bytes);
}

Status Repository::Commit(std::string_view manifest_text, const RepositoryCommitOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  if (const auto head = GetHead(); head && head->text != manifest_text) WaitForStartupCheck();
  const SweepBlocker sweep_blocker(&leases_, SweepBlocker::Mode::kYield);
  const MutexLock commit_lock(commit_mutex_);
  const uint64_t lost_object_count = objects_->GetLostObjectCount();

  Mutex walk_mutex;
  std::vector<Reference> completed;
  absl::flat_hash_set<ObjectRef> seen_packs;
  const CheckedCatalogs* checked =
      objects_->GetCorruptCount() == 0 ? options.checked_catalogs : nullptr;
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (reference.kind != ObjectKind::kPack) {
      const MutexLock lock(walk_mutex);
      completed.push_back(reference);
    }
    if (const auto* shards =
            checked != nullptr ? checked->FindShards(reference, manifest) : nullptr)
      return *shards;
    ZENITH_ASSIGN_OR_RETURN(std::vector<Reference> children, EnsurePresent(reference, options));
    MutexLock lock(walk_mutex);
    std::erase_if(children, [&](const Reference& child) {
      return child.kind == ObjectKind::kPack && !seen_packs.insert(child.object).second;
    });
    lock.unlock();
    // The walker starts a thread per child, which costs far more than finding a verified pack.
    std::erase_if(children, [this](const Reference& child) {
      return child.kind == ObjectKind::kPack && objects_->IsVerified(child.object);
    });
    return children;
  };
  const auto is_complete = [&](const Reference& reference) {
    // Key lists are few, and nothing works without them, so every commit reads them.
    return reference.kind != ObjectKind::kKeyList &&
           complete_set_->Find(reference.object.hash) == reference;
  };
  ZENITH_RETURN_IF_ERROR(
      ObjectWalker(options.thread_count).Walk(ListReferences(manifest), visit, is_complete));
  if (options.ignore_lost_objects) {
    for (const Reference& root : ListReferences(manifest)) {
      ZENITH_RETURN_IF_ERROR(
          AddContext(objects_->Get(root.object).status(),
                     "no change can follow a revision without its root objects"));
    }
  }
  if (options.check_objects) ZENITH_RETURN_IF_ERROR(options.check_objects(manifest));
  ZENITH_RETURN_IF_ERROR(objects_->Sync(lost_object_count));

  ZENITH_ASSIGN_OR_RETURN(std::shared_ptr<const RepositoryHead> head, MakeHead(manifest_text));
  const std::shared_ptr<const RepositoryHead> previous = GetHead();
  std::optional<MutexLock> record_lock;
  if (options.check_head && previous != nullptr && previous->key_list != head->key_list) {
    record_lock.emplace(record_mutex_);
    ZENITH_RETURN_IF_ERROR(options.check_head(*head));
  }
  if (previous == nullptr || previous->text != manifest_text) {
    if (previous != nullptr) ZENITH_RETURN_IF_ERROR(retired_manifests_.Add(previous->text));
    ZENITH_RETURN_IF_ERROR(ReplaceManifest(file_system_, manifest_path_, manifest_text));
    RecordManifestFingerprint(manifest.revision);
  }
  complete_set_->Add(completed);
  for (const Reference& reference : completed) cached_references_.Erase(reference.object);
  const MutexLock head_lock(head_mutex_);
  head_ = std::move(head);
  return OkStatus();
}

void Repository::SetStartupCheck(std::shared_future<void> check, MonotonicTime deadline) {
  const MutexLock lock(head_mutex_);
  startup_check_ = {std::move(check), deadline};
}

void Repository::WaitForStartupCheck() const {
  MutexLock lock(head_mutex_);
  const auto [check, deadline] = startup_check_;
  lock.unlock();
  if (check.valid()) check.wait_until(deadline);
}

void Repository::WaitForRunningCommit() { const MutexLock lock(commit_mutex_); }

StatusOr<std::optional<Manifest>> Repository::ReadStoredManifest() const {
  const StatusOr<std::string> text = ReadFile(file_system_, manifest_path_, kMaxManifestBytes);
  if (!absl::IsNotFound(text.status())) ZENITH_RETURN_IF_ERROR(text.status());
  StatusOr<Manifest> manifest = DecodeManifest(text.value_or(""));
  return manifest.ok() ? std::optional(*std::move(manifest)) : std::nullopt;
}

Status CheckSpaceForUpload(const Repository& repository, uint64_t object_count, uint64_t byte_count,
                           std::string_view role) {
  return CheckReserves(repository, object_count, byte_count, /*reserve_percent=*/100, role);
}

Status CheckSpaceForAddition(const Repository& repository) {
  return CheckReserves(repository, 0, 0, /*reserve_percent=*/50, "origin");
}

}  // namespace zenith
