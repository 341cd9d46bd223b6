#include "store/object_store.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <utility>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/text.h"

namespace zenith {
namespace {

// A journaling file system serves concurrent flushes with one journal commit.
constexpr int kFlushThreadCount = 32;
// Each waiting object holds a file descriptor.
constexpr size_t kMaxQueuedFlushCount = 256;
constexpr size_t kVerifyBufferBytes = 256 * kKiB;

StatusOr<int64_t> ReadChangeTimeNs(const File& file) {
  struct stat info {};
  if (fstat(file.descriptor(), &info) != 0) return ErrnoError(errno, "cannot stat an object");
  return info.st_ctim.tv_sec * 1'000'000'000 + info.st_ctim.tv_nsec;
}

}  // namespace

ObjectStore::ObjectStore(FileSystem* file_system, std::string objects_directory,
                         std::string staging_directory)
    : file_system_(*file_system),
      objects_directory_(std::move(objects_directory)),
      staging_directory_(std::move(staging_directory)),
      flush_pool_("flush", kFlushThreadCount, kMaxQueuedFlushCount) {}

StatusOr<std::unique_ptr<ObjectStore>> ObjectStore::Open(FileSystem* file_system,
                                                         std::string objects_directory,
                                                         std::string staging_directory) {
  ZENITH_ASSIGN_OR_RETURN(const auto stale_names, file_system->ListDirectory(staging_directory));
  for (const std::string& name : stale_names) {
    ZENITH_RETURN_IF_ERROR(file_system->RemoveFile(fmt::format("{}/{}", staging_directory, name)));
  }
  ZENITH_ASSIGN_OR_RETURN(const auto bucket_names, file_system->ListDirectory(objects_directory));
  std::unique_ptr<ObjectStore> store(
      new ObjectStore(file_system, std::move(objects_directory), std::move(staging_directory)));
  const MutexLock lock(store->mutex_);
  for (const std::string& name : bucket_names) {
    const std::optional<std::string> prefix = DecodeHex(name);
    if (prefix && prefix->size() == 1) store->existing_buckets_.set(uint8_t(prefix->front()));
  }
  // A killed process may have left renames that are visible but not durable.
  store->dirty_buckets_ = store->existing_buckets_;
  return store;
}

std::string ObjectStore::GetBucketPath(size_t bucket) const {
  return fmt::format("{}/{:02x}", objects_directory_, bucket);
}

std::string ObjectStore::GetFinalPath(const Hash& hash) const {
  return fmt::format("{}/{}", GetBucketPath(hash.bytes[0]), hash.ToHex().substr(2));
}

std::string ObjectStore::GetStagingPath(uint64_t sequence_number) const {
  return fmt::format("{}/{}", staging_directory_, sequence_number);
}

template <typename Function>
auto ObjectStore::AccessObject(const Hash& hash, const Function& access) {
  MutexLock lock(mutex_);
  if (const auto staged = staged_objects_.find(hash); staged != staged_objects_.end()) {
    const std::string staging_path = GetStagingPath(staged->second);
    lock.unlock();
    auto result = access(staging_path);
    if (!absl::IsNotFound(result.status())) return result;  // kNotFound: a flush has renamed it.
  } else {
    lock.unlock();
  }
  return access(GetFinalPath(hash));
}

Status ObjectStore::Put(const Hash& hash, std::string_view bytes) {
  return Stage(hash, bytes, /*needs_mark=*/false);
}

Status ObjectStore::PutIfMarked(const Hash& hash, std::string_view bytes) {
  return Stage(hash, bytes, /*needs_mark=*/true);
}

Status ObjectStore::Stage(const Hash& hash, std::string_view bytes, bool needs_mark) {
  if (const auto existing = OpenObject(hash); existing.ok()) {
    if (VerifyObjectFile(**existing, hash).ok()) {
      ClearCorruptionMark(hash);
      return OkStatus();
    }
  }
  const uint64_t sequence_number = next_sequence_number_++;
  const std::string path = GetStagingPath(sequence_number);
  ZENITH_ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                          file_system_.OpenFile(path, OpenMode::kTruncate));
  Status status = file->WriteAt(0, bytes);
  bool is_staged = false;
  if (status.ok()) {
    const MutexLock lock(mutex_);
    if (!needs_mark || corrupt_objects_.contains(hash) || staged_objects_.contains(hash)) {
      is_staged = staged_objects_.try_emplace(hash, sequence_number).second;
      if (is_staged) staged_sequence_numbers_.insert(sequence_number);
      staged_repairs_.insert(corrupt_objects_.extract(hash));
    } else if (!file_system_.GetFileInfo(GetFinalPath(hash)).ok()) {
      status = NotFoundError("it was deleted during its repair");
    }
  }
  if (is_staged) {
    flush_pool_.Submit([this, hash, sequence_number, file = std::move(file)]() mutable {
      Flush(hash, sequence_number, std::move(file));
    });
  } else {
    file_system_.RemoveFile(path).IgnoreError();  // After a failure, the next Open removes it.
  }
  return AddContext(status, fmt::format("cannot store object {}", hash));
}

Status ObjectStore::MoveToBucket(const Hash& hash, const std::string& staging_path) {
  Status status = file_system_.RenameFile(staging_path, GetFinalPath(hash));
  if (!absl::IsNotFound(status)) return status;
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(GetBucketPath(hash.bytes[0])));
  return file_system_.RenameFile(staging_path, GetFinalPath(hash));
}

void ObjectStore::Flush(const Hash& hash, uint64_t sequence_number, std::shared_ptr<File> file) {
  const std::string staging_path = GetStagingPath(sequence_number);
  const Status status = watcher_.RunUnreported(hash, [&]() -> Status {
    ZENITH_RETURN_IF_ERROR(file->Sync());
    ZENITH_RETURN_IF_ERROR(MoveToBucket(hash, staging_path));
    verifications_.Insert(hash, {ReadChangeTimeNs(*file).value_or(0), GetMonotonicTime()}, 1);
    file.reset();  // Closing the file is an event too.
    return OkStatus();
  });
  if (!status.ok()) {
    LogError("cannot store object {}: {}", hash, status);
    file_system_.RemoveFile(staging_path).IgnoreError();
  }
  const size_t bucket = hash.bytes[0];
  const MutexLock lock(mutex_);
  if (status.ok()) {
    is_objects_directory_dirty_ |= !existing_buckets_[bucket];
    existing_buckets_.set(bucket);
    dirty_buckets_.set(bucket);
  } else {
    ++lost_object_count_;
    corrupt_objects_.insert(staged_repairs_.extract(hash));
    last_flush_error_ = AddContext(status, fmt::format("cannot store object {}", hash));
  }
  staged_objects_.erase(hash);
  staged_repairs_.erase(hash);
  staged_sequence_numbers_.erase(sequence_number);
  flush_finished_.notify_all();
}

uint64_t ObjectStore::GetLostObjectCount() const {
  const MutexLock lock(mutex_);
  return lost_object_count_;
}

Status ObjectStore::Sync(uint64_t lost_object_count) {
  {
    const uint64_t end_sequence_number = next_sequence_number_;
    MutexLock lock(mutex_);
    flush_finished_.wait(lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return staged_sequence_numbers_.empty() ||
             *staged_sequence_numbers_.begin() >= end_sequence_number;
    });
    if (lost_object_count_ != lost_object_count) return last_flush_error_;
  }
  return SyncDirectories();
}

Status ObjectStore::SyncDirectories() {
  const MutexLock sync_lock(directory_sync_mutex_);
  MutexLock lock(mutex_);
  const std::bitset<kBucketCount> buckets = std::exchange(dirty_buckets_, {});
  std::vector<std::string> paths;
  if (std::exchange(is_objects_directory_dirty_, false)) paths.push_back(objects_directory_);
  lock.unlock();

  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (buckets[bucket]) paths.push_back(GetBucketPath(bucket));
  }
  Status status = RunInParallel(paths.size(), kFlushThreadCount, [&](size_t index) {
    const Status result = file_system_.SyncDirectory(paths[index]);
    // A removed bucket's objects count as absent.
    return absl::IsNotFound(result) ? OkStatus() : result;
  });
  if (!status.ok()) {
    lock.lock();
    dirty_buckets_ |= buckets;
    is_objects_directory_dirty_ = true;
  }
  return status;
}

StatusOr<std::unique_ptr<File>> ObjectStore::OpenObject(const Hash& hash) {
  return AccessObject(
      hash, [&](const std::string& path) { return file_system_.OpenFile(path, OpenMode::kRead); });
}

StatusOr<FileInfo> ObjectStore::GetObjectInfo(const Hash& hash) {
  return AccessObject(hash,
                      [&](const std::string& path) { return file_system_.GetFileInfo(path); });
}

bool ObjectStore::HasVerification(const Hash& hash, int64_t change_time_ns,
                                  MonotonicTime min_time) {
  const std::optional<Verification> last = verifications_.Find(hash);
  return last && last->change_time_ns == change_time_ns && last->time > min_time;
}

bool ObjectStore::IsVerified(const ObjectRef& object) {
  if (!Contains(object).value_or(false)) return false;
  const StatusOr<int64_t> change_time_ns = GetChangeTimeNs(object.hash);
  return change_time_ns.ok() &&
         HasVerification(object.hash, *change_time_ns, GetMonotonicTime() - kVerificationLifetime);
}

Status ObjectStore::Verify(const Hash& hash, Duration max_age) {
  const auto verify_file = [&](File& file) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const int64_t change_time_ns, ReadChangeTimeNs(file));
    const MonotonicTime now = GetMonotonicTime();
    const auto is_verified = [&] { return HasVerification(hash, change_time_ns, now - max_age); };
    if (is_verified()) return OkStatus();
    const MutexLock lock(verification_mutexes_[hash.bytes[0]]);
    if (is_verified()) return OkStatus();
    ZENITH_RETURN_IF_ERROR(VerifyObjectFile(file, hash));
    verifications_.Insert(hash, {change_time_ns, now}, 1);
    return OkStatus();
  };
  const auto file = OpenObject(hash);
  Status status = file.ok() ? verify_file(**file) : file.status();
  if (status.ok()) {
    ClearCorruptionMark(hash);
  } else if (file.ok() || watcher_.HasChanged(hash)) {
    MarkCorrupt(hash, status);
  }
  return status;
}

void ObjectStore::MarkCorrupt(const Hash& hash, const Status& error) {
  static Counter& corruption_count = GetCounter(
      "zenith_object_damage_total", "Stored objects found absent, corrupt or unreadable.");
  verifications_.Erase(hash);
  if (const MutexLock lock(mutex_); !corrupt_objects_.try_emplace(hash).second) return;
  corruption_count.Increment();
  LogError("stored object {} needs repair: {}", hash, error);
}

void ObjectStore::ClearCorruptionMark(const Hash& hash) {
  const MutexLock lock(mutex_);
  corrupt_objects_.erase(hash);
}

bool ObjectStore::IsCorrupt(const Hash& hash) const {
  const MutexLock lock(mutex_);
  return corrupt_objects_.contains(hash);
}

std::vector<Hash> ObjectStore::ListCorruptObjects() const {
  const MutexLock lock(mutex_);
  std::vector<Hash> hashes;
  hashes.reserve(corrupt_objects_.size());
  for (const auto& [hash, mark] : corrupt_objects_) hashes.push_back(hash);
  return hashes;
}

uint64_t ObjectStore::GetCorruptCount() const {
  const MutexLock lock(mutex_);
  return staged_repairs_.size() + std::ranges::count_if(corrupt_objects_, [](const auto& entry) {
           return !entry.second.is_unreachable;
         });
}

void ObjectStore::SetUnreachable(const Hash& hash, bool is_unreachable) {
  const MutexLock lock(mutex_);
  const auto found = corrupt_objects_.find(hash);
  if (found != corrupt_objects_.end()) found->second.is_unreachable = is_unreachable;
}

void ObjectStore::SetIrreparable(const Hash& hash, bool is_irreparable) {
  const MutexLock lock(mutex_);
  const auto found = corrupt_objects_.find(hash);
  if (found != corrupt_objects_.end()) found->second.is_irreparable = is_irreparable;
}

bool ObjectStore::IsIrreparable(const Hash& hash) const {
  const MutexLock lock(mutex_);
  const auto found = corrupt_objects_.find(hash);
  return found != corrupt_objects_.end() && found->second.is_irreparable;
}

void ObjectStore::SetDenied(const Hash& hash, bool is_denied) {
  const MutexLock lock(mutex_);
  const auto found = corrupt_objects_.find(hash);
  if (found != corrupt_objects_.end()) found->second.is_denied = is_denied;
}

bool ObjectStore::HasPendingRepair() const {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(corrupt_objects_, [](const auto& entry) {
    return !entry.second.is_unreachable && !entry.second.is_irreparable && !entry.second.is_denied;
  });
}

StatusOr<bool> ObjectStore::Contains(const ObjectRef& object) {
  if (IsCorrupt(object.hash)) return false;
  const StatusOr<FileInfo> info = GetObjectInfo(object.hash);
  if (info.ok()) return !info->is_directory && info->size == object.size;
  if (absl::IsNotFound(info.status())) return false;
  return info.status();
}

StatusOr<std::string> ObjectStore::ReadRange(const Hash& hash, uint64_t offset, uint64_t size) {
  ZENITH_ASSIGN_OR_RETURN(const auto file, OpenObject(hash));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  if (offset <= file_size && size <= file_size - offset) {
    std::string bytes(size, '\0');
    ZENITH_ASSIGN_OR_RETURN(const size_t read_size, file->ReadAt(offset, bytes));
    if (read_size == size) return bytes;
  }
  return DataLossError("object {} has {} bytes, too few to read {} at offset {}", hash, file_size,
                       size, offset);
}

StatusOr<std::string> ObjectStore::Get(const ObjectRef& object) {
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, ReadRange(object.hash, 0, object.size));
  if (ComputeHash(bytes) != object.hash) {
    return DataLossError("object {} does not match its hash", object.hash);
  }
  return bytes;
}

StatusOr<std::vector<Hash>> ObjectStore::ListBucket(size_t bucket) {
  const auto names = file_system_.ListDirectory(GetBucketPath(bucket));
  if (!names.ok() && !absl::IsNotFound(names.status())) return names.status();
  std::vector<Hash> hashes;
  if (!names.ok()) return hashes;
  for (const std::string& name : *names) {
    const StatusOr<Hash> hash = Hash::FromHex(fmt::format("{:02x}{}", bucket, name));
    if (hash.ok()) hashes.push_back(*hash);
  }
  return hashes;
}

StatusOr<int64_t> ObjectStore::GetChangeTimeNs(const Hash& hash) {
  ZENITH_ASSIGN_OR_RETURN(const auto file, OpenObject(hash));
  return ReadChangeTimeNs(*file);
}

StatusOr<std::string> ObjectStore::ReadUnverified(const Hash& hash) {
  ZENITH_ASSIGN_OR_RETURN(const FileInfo info, GetObjectInfo(hash));
  return ReadRange(hash, 0, std::min(info.size, kMaxObjectBytes));
}

StatusOr<std::vector<Hash>> ObjectStore::ListAllObjects() {
  ZENITH_RETURN_IF_ERROR(Sync(GetLostObjectCount()));
  std::vector<Hash> all_hashes;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<Hash> hashes, ListBucket(bucket));
    all_hashes.insert(all_hashes.end(), hashes.begin(), hashes.end());
  }
  return all_hashes;
}

Status ObjectStore::Remove(const Hash& hash) {
  MutexLock lock(mutex_);
  flush_finished_.wait(lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return !staged_objects_.contains(hash);
  });
  auto mark = corrupt_objects_.extract(hash);
  lock.unlock();
  Status status =
      watcher_.RunUnreported(hash, [&] { return file_system_.RemoveFile(GetFinalPath(hash)); });
  lock.lock();
  corrupt_objects_.erase(hash);
  if (!status.ok() && !absl::IsNotFound(status)) corrupt_objects_.insert(std::move(mark));
  dirty_buckets_[hash.bytes[0]] = true;
  return status;
}

Status VerifyObjectFile(File& file, const Hash& hash) {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  std::string buffer(std::min<uint64_t>(file_size, kVerifyBufferBytes), '\0');
  Hasher hasher;
  for (uint64_t offset = 0; offset < file_size; offset += buffer.size()) {
    ZENITH_ASSIGN_OR_RETURN(const size_t read_size, file.ReadAt(offset, buffer));
    hasher.Update({buffer.data(), read_size});
  }
  if (hasher.Finish() != hash) return DataLossError("object {} does not match its hash", hash);
  return OkStatus();
}

}  // namespace zenith
