#include "worker/revision/mount_state_store.h"

#include <algorithm>

#include "worker/privilege/broker_client.h"
#include "worker/revision/revision_floor.h"
#include "worker/revision/shared_trust_record.h"

namespace zenith {
namespace {

// A tag record takes about 36 KiB, so all take less than 1% of a large cache.
constexpr uint64_t kCacheBytesPerTagRecord = 4 * kMiB;
constexpr uint64_t kMinTagRecordCount = 64;
constexpr uint64_t kMaxTagRecordCount = 1024;  // A job's start may wait for their pruning.

std::string GetTagDirectory(const std::string& directory, std::string_view name) {
  return fmt::format("{}/tags/{}", directory, ComputeHash(name));
}

// An installed mount stores there the ID that a pilot with its sources and tag has.
std::string GetPilotIdPath(const std::string& directory) { return directory + "/trust/pilot-id"; }

// A tag name has no slash, so this differs from every name of SaveTagRecord.
std::string GetFollowedName(const Manifest& manifest, const std::string& tag) {
  return manifest.repository_name + "/" + tag;
}

}  // namespace

MountStateStore::MountStateStore(const ClientOptions& options, std::function<void()> sync_objects,
                                 ErrorLog& errors)
    : options_(options),
      sync_objects_(std::move(sync_objects)),
      errors_(errors),
      file_system_(MakeCacheFileSystem(options.cache_directory)),
      directories_(SelectRecordDirectories(*file_system_, options)) {}

RecordDirectories MountStateStore::GetDirectories() const {
  const MutexLock lock(mutex_);
  return directories_;
}

void MountStateStore::RenewClaim() {
  const std::string path = GetDirectories().claim_path;
  if (path.empty() || !absl::IsNotFound(file_system_->GetFileInfo(path).status())) return;
  RecordDirectories selected = SelectRecordDirectories(*file_system_, options_);
  is_directory_durable_ = false;
  const MutexLock lock(mutex_);
  directories_ = std::move(selected);
}

TrustStore MountStateStore::OpenTrustStore(std::string directory) const {
  return {*file_system_, std::move(directory), options_.trusted_root};
}

std::string MountStateStore::GetFollowedDirectory(const Manifest& manifest) const {
  return GetTagDirectory(GetDirectories().mount, GetFollowedName(manifest, options_.tag));
}

Status MountStateStore::SaveTagRecord(std::string_view name,
                                      const VerifiedManifest& manifest) const {
  const std::string directory = GetDirectories().mount;
  const std::string path = GetTagDirectory(directory, name);
  if (!file_system_->GetFileInfo(path).ok()) PruneTagRecords(directory).IgnoreError();
  return OpenTrustStore(path).Save(manifest);
}

uint64_t MountStateStore::GetMaxTagRecordCount() const {
  return std::clamp(options_.cache_bytes / kCacheBytesPerTagRecord, kMinTagRecordCount,
                    kMaxTagRecordCount);
}

Status MountStateStore::PruneTagRecords(const std::string& directory) const {
  const uint64_t max_count = GetMaxTagRecordCount();
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system_->ListDirectory(directory + "/tags"));
  if (names.size() < max_count) return OkStatus();
  struct Record {
    int64_t mtime_ns = 0;
    std::string path;
    std::vector<std::string> file_paths;
  };
  std::vector<Record> records;
  for (const std::string& name : names) {
    Record record{.path = fmt::format("{}/tags/{}", directory, name)};
    const auto file_names = file_system_->ListDirectory(record.path);
    // A followed record has a number, and keeps its mount from going back.
    const auto is_number = [](const std::string& text) { return ParseUint64(text).has_value(); };
    if (!file_names.ok() || std::ranges::any_of(*file_names, is_number) ||
        record.path == GetTagDirectory(directory, kAllTagsRecordName))
      continue;
    record.mtime_ns = file_system_->GetFileInfo(record.path).value_or(FileInfo()).mtime_ns;
    for (const std::string& file_name : *file_names) {
      const std::string& path = record.file_paths.emplace_back(record.path + "/" + file_name);
      record.mtime_ns =
          std::max(record.mtime_ns, file_system_->GetFileInfo(path).value_or(FileInfo()).mtime_ns);
    }
    records.push_back(std::move(record));
  }
  std::ranges::sort(records, std::greater(), &Record::mtime_ns);
  for (size_t index = max_count / 4 * 3; index < records.size(); ++index) {
    for (const std::string& path : records[index].file_paths)
      file_system_->RemoveFile(path).IgnoreError();
    file_system_->RemoveFile(records[index].path).IgnoreError();
  }
  return OkStatus();
}

std::optional<VerifiedManifest> MountStateStore::LoadTagRecord(
    std::span<const std::string_view> names, const VerifiedManifest& adopted) const {
  std::optional<VerifiedManifest> record;
  for (const std::string& directory : {GetDirectories().mount, GetDirectories().repository}) {
    for (const std::string_view name : names) {
      auto candidate =
          OpenTrustStore(GetTagDirectory(directory, name)).Load().value_or(std::nullopt);
      if (candidate && CompareManifests(adopted, *candidate) != ManifestOrder::kVoidsCurrent &&
          (!record || candidate->manifest.revision > record->manifest.revision)) {
        record = std::move(candidate);
      }
    }
    if (record) break;
  }
  return record;
}

Status MountStateStore::SaveRecord(RecordWriter& writer, const RecordWriter::Write& write_cache,
                                   uint64_t floor_number, const VerifiedManifest& manifest,
                                   bool is_cache_optional) {
  const RecordWriter::Write write_floor = [&] {
    if (options_.floor == nullptr || floor_number == 0) return OkStatus();
    const Status status = options_.floor->RecordRevision(floor_number, manifest);
    // On a full disk, an earlier record of the mount point may have the number already.
    return options_.floor->LoadInitialNumber(manifest.key_list) >= floor_number ? OkStatus()
                                                                                : status;
  };
  // After a rotation, a later mount may trust the new root key, which has another floor.
  const bool is_floor_sufficient = is_cache_optional && options_.floor != nullptr &&
                                   manifest.key_list.root_key == options_.trusted_root;
  ZENITH_RETURN_IF_ERROR(
      writer.WriteRecord(write_cache, is_floor_sufficient ? write_floor : nullptr));
  write_floor().IgnoreError();
  return OkStatus();
}

RecordWriter::Write MountStateStore::MakeManifestWrite(const VerifiedManifest& manifest,
                                                       bool has_cached_objects) {
  return [this, manifest, has_cached_objects] {
    RenewClaim();
    // After a power loss, the record must still lead to what was cached.
    if (has_cached_objects && options_.tag.empty()) sync_objects_();
    ZENITH_RETURN_IF_ERROR(OpenTrustStore(GetTrustDirectory()).Save(manifest));
    if (!options_.is_pilot) {
      const auto file =
          file_system_->OpenFile(GetPilotIdPath(GetDirectories().mount), OpenMode::kReadWrite);
      if (file.ok()) (*file)->WriteAt(0, ComputePilotId(options_)).IgnoreError();
    }
    if (is_directory_durable_) return OkStatus();
    for (std::string path = GetDirectories().mount;
         path.size() > options_.cache_directory.size();) {
      path.resize(path.rfind('/'));
      ZENITH_RETURN_IF_ERROR(file_system_->SyncDirectory(path));
    }
    is_directory_durable_ = true;
    return OkStatus();
  };
}

StatusOr<std::optional<VerifiedManifest>> MountStateStore::LoadManifest() {
  StatusOr<std::optional<VerifiedManifest>> stored = OpenTrustStore(GetTrustDirectory()).Load();
  is_directory_durable_ = stored.ok() && *stored;
  if (options_.shared_record == nullptr || !options_.start_from_record) return stored;
  std::optional<VerifiedManifest> shared = options_.shared_record->Load(options_.trusted_root);
  if (!IsNewerRecord(shared, stored.value_or(std::nullopt))) {
    // A newer record may be that of another pilot, or of a mount of an earlier version. Version
    // 0.3.0 leaves `shared` outdated.
    const bool is_current = shared && shared->manifest.revision >= options_.live_revision_number;
    return is_current ? shared : stored;
  }
  if (!stored.ok()) errors_.AddError(fmt::format("the cache is unreadable: {}", stored.status()));
  manifest_writer_.StartWrite(MakeManifestWrite(*shared, /*has_cached_objects=*/true));
  return shared;
}

std::vector<MountRecord> MountStateStore::LoadOtherRecords() const {
  if (IsStoreInSharedCache(options_.mount_id)) return {};
  const auto load_manifest = [&](const std::string& path) {
    auto record = OpenTrustStore(path).Load().value_or(std::nullopt);
    return record ? std::make_shared<const VerifiedManifest>(*std::move(record)) : nullptr;
  };
  std::vector<MountRecord> records;
  for (const std::string& directory :
       ListOtherRecordDirectories(*file_system_, options_, GetDirectories())) {
    const auto adopted = load_manifest(directory + "/trust");
    if (adopted == nullptr) continue;
    FollowedRecord shown = {adopted->manifest.revision, adopted};
    if (!options_.tag.empty()) {
      const std::string path =
          GetTagDirectory(directory, GetFollowedName(adopted->manifest, options_.tag));
      shown.manifest = load_manifest(path);
      shown.number = shown.manifest != nullptr ? LoadNumber(path).value_or(0) : 0;
    }
    const bool is_equivalent =
        options_.is_pilot &&
        ReadFile(*file_system_, GetPilotIdPath(directory), kKiB).value_or("") == options_.mount_id;
    records.push_back({adopted, shown, is_equivalent});
  }
  return records;
}

std::optional<VerifiedManifest> MountStateStore::InheritRecord(
    const VerifiedManifest* adopted, bool is_online,
    const std::function<bool(const MountRecord&)>& is_withdrawn) {
  MountStart start = {.adopted = adopted, .is_online = is_online};
  start.get_min_number = [&](const KeyList& key_list) {
    return options_.floor != nullptr ? options_.floor->LoadInitialNumber(key_list) : 0;
  };
  if (adopted != nullptr) {
    start.number = options_.tag.empty() ? adopted->manifest.revision
                                        : LoadFollowedNumber(adopted->manifest).value_or(0);
  }
  const std::optional<MountRecord> record = SelectInheritedRecord(LoadOtherRecords(), start);
  if (!record) return std::nullopt;
  if (is_withdrawn && start.number >= start.get_min_number(record->adopted->key_list) &&
      is_withdrawn(*record))
    return *record->adopted;
  // LoadFollowed discards a record that the inherited manifest voids.
  if (!options_.tag.empty() &&
      record->shown.number > LoadFollowed(*record->adopted).value_or(FollowedRecord()).number)
    WriteFollowed(record->shown, /*has_cached_objects=*/false).IgnoreError();
  return *record->adopted;
}

Status MountStateStore::SaveManifest(const VerifiedManifest& manifest,
                                     const VerifiedManifest* current) {
  // With a tag, the floor has the followed number.
  const uint64_t floor_number = options_.tag.empty() ? manifest.manifest.revision : 0;
  // Only the cache's record keeps a revoked or retired key from being trusted again.
  const auto has_key_list = [&](const MountRecord& other) {
    return other.adopted->manifest.key_list == manifest.manifest.key_list;
  };
  const bool is_cache_optional = current != nullptr
                                     ? current->manifest.key_list == manifest.manifest.key_list
                                     : std::ranges::any_of(LoadOtherRecords(), has_key_list);
  return SaveRecord(manifest_writer_, MakeManifestWrite(manifest, current != nullptr), floor_number,
                    manifest, is_cache_optional);
}

Status MountStateStore::RestoreManifest(const VerifiedManifest& adopted) {
  RenewClaim();
  ZENITH_ASSIGN_OR_RETURN(const auto record, OpenTrustStore(GetTrustDirectory()).Load());
  if (record) return OkStatus();
  is_directory_durable_ = false;
  return MakeManifestWrite(adopted, /*has_cached_objects=*/true)();
}

void MountStateStore::RecordAdoption(const VerifiedManifest& adopted) {
  const MutexLock lock(mutex_);
  if (options_.shared_record != nullptr) options_.shared_record->Save(adopted);
  if (signers_ != nullptr)
    signers_->AddManifest(adopted.manifest.signing_key, adopted.manifest.revision);
}

void MountStateStore::StartSignerHistory(const VerifiedManifest& adopted) {
  const MutexLock lock(mutex_);
  signers_ = options_.signers != nullptr ? options_.signers : &own_signers_;
  // A daemon that keeps no history may have put a voided revision in the live tree. The adopted
  // revision is then no successor of that.
  const Manifest& manifest = adopted.manifest;
  const uint64_t live_number = options_.live_revision_number;
  if (live_number > signers_->GetHighestRevision() && live_number >= manifest.revision &&
      (live_number != manifest.revision || options_.live_root != manifest.root) &&
      std::ranges::any_of(adopted.key_list.revoked_signing_keys, [&](const auto& revoked) {
        return live_number > revoked.last_valid_revision;
      })) {
    signers_->AddUnknownSigner(live_number);
  }
  signers_->AddManifest(manifest.signing_key, manifest.revision);
}

std::optional<uint64_t> MountStateStore::FindVoidedRevision(const KeyList& key_list) const {
  const MutexLock lock(mutex_);
  return signers_->FindVoidedRevision(key_list);
}

StatusOr<FollowedRecord> MountStateStore::LoadFollowed(const VerifiedManifest& adopted) {
  const std::string directory = GetFollowedDirectory(adopted.manifest);
  ZENITH_ASSIGN_OR_RETURN(std::optional<VerifiedManifest> record, OpenTrustStore(directory).Load());
  // A running mount keeps a voided record, so that it still reports the revocation.
  if (!record || (!options_.start_from_record &&
                  CompareManifests(adopted, *record) == ManifestOrder::kVoidsCurrent)) {
    ZENITH_RETURN_IF_ERROR(RemoveNumbersBelow(directory, UINT64_MAX));
    return FollowedRecord();
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t number, LoadFollowedNumber(adopted.manifest));
  if (number == 0) return FollowedRecord();
  return FollowedRecord{number, std::make_shared<const VerifiedManifest>(*std::move(record))};
}

Status MountStateStore::SaveFollowed(const FollowedRecord& record, bool has_cached_objects) {
  return SaveRecord(
      followed_writer_,
      std::bind_front(&MountStateStore::WriteFollowed, this, record, has_cached_objects),
      record.number, *record.manifest, /*is_cache_optional=*/true);
}

Status MountStateStore::WriteFollowed(const FollowedRecord& record, bool has_cached_objects) {
  RenewClaim();
  const std::string directory = GetFollowedDirectory(record.manifest->manifest);
  if (has_cached_objects) sync_objects_();
  ZENITH_RETURN_IF_ERROR(OpenTrustStore(directory).Save(*record.manifest));
  const std::string path = fmt::format("{}/{}", directory, record.number);
  ZENITH_RETURN_IF_ERROR(file_system_->OpenFile(path, OpenMode::kReadWrite).status());
  ZENITH_RETURN_IF_ERROR(file_system_->SyncDirectory(directory));
  ZENITH_RETURN_IF_ERROR(file_system_->SyncDirectory(GetDirectories().mount));
  RemoveNumbersBelow(directory, record.number).IgnoreError();
  return OkStatus();
}

StatusOr<uint64_t> MountStateStore::LoadFollowedNumber(const Manifest& adopted) const {
  return LoadNumber(GetFollowedDirectory(adopted));
}

StatusOr<uint64_t> MountStateStore::LoadNumber(const std::string& directory) const {
  ZENITH_ASSIGN_OR_RETURN(const auto numbers, ListNumbers(directory));
  return numbers.empty() ? 0 : std::ranges::max(numbers);
}

StatusOr<std::vector<uint64_t>> MountStateStore::ListNumbers(const std::string& directory) const {
  const auto names = file_system_->ListDirectory(directory);
  if (!names.ok() && !absl::IsNotFound(names.status())) return names.status();
  std::vector<uint64_t> numbers;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (const std::optional<uint64_t> number = ParseUint64(name)) numbers.push_back(*number);
  }
  return numbers;
}

Status MountStateStore::RemoveNumbersBelow(const std::string& directory,
                                           uint64_t end_number) const {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListNumbers(directory));
  for (const uint64_t number : numbers) {
    if (number < end_number)
      ZENITH_RETURN_IF_ERROR(file_system_->RemoveFile(fmt::format("{}/{}", directory, number)));
  }
  return OkStatus();
}

StatusOr<uint64_t> MountStateStore::LoadHighestNumber(const VerifiedManifest& adopted) const {
  uint64_t number = 0;
  if (options_.tag.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const auto record, OpenTrustStore(GetTrustDirectory()).Load());
    if (record) number = record->manifest.revision;
  } else {
    ZENITH_ASSIGN_OR_RETURN(number, LoadFollowedNumber(adopted.manifest));
  }
  if (options_.floor == nullptr) return number;
  return std::max(number, options_.floor->LoadNumber(adopted.key_list));
}

Status MountStateStore::ApplyFloor(uint64_t number, const VerifiedManifest& adopted,
                                   bool is_voided) {
  if (options_.floor == nullptr) return OkStatus();
  // The cache's record may be from a version without a floor.
  if (!is_voided) options_.floor->RecordRevision(number, adopted).IgnoreError();
  return options_.start_from_record ? OkStatus() : options_.floor->CheckRevision(number, adopted);
}

}  // namespace zenith
