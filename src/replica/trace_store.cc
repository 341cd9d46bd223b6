#include "replica/trace_store.h"

#include <set>

#include "base/byte_stream.h"
#include "base/metrics.h"
#include "http/protocol.h"
#include "replica/tuning.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kIndexMagic = "ZTX1";

}  // namespace

std::string EncodeStoredIndex(const VersionedIndex& index) {
  ByteWriter writer;
  writer.WriteVarint(index.version);
  writer.WriteVarint(index.revision);
  writer.WriteString(EncodeReleaseMap(index.releases));
  return EncodeStateFile(kIndexMagic, writer.bytes());
}

StatusOr<VersionedIndex> DecodeStoredIndex(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kIndexMagic, bytes));
  ByteReader reader(content);
  VersionedIndex index{.version = reader.ReadVarint(), .revision = reader.ReadVarint()};
  ZENITH_ASSIGN_OR_RETURN(const TraceIndex entries, DecodeTraceIndex(reader.ReadString()));
  index.releases = BuildReleaseMap(entries);
  return index;
}

TraceStore::TraceStore(Repository& repository, bool is_origin)
    : objects_(repository.objects()),
      directory_(repository.state_directory() + "/traces"),
      index_server_(is_origin) {
  if (const Status status = LoadBundleList(); !status.ok() && !absl::IsNotFound(status)) {
    LogWarning("ignoring the stored traces: {}", status);
  }
  VersionedIndex index = LoadStateFile(file_system_, directory_ + "/index", DecodeStoredIndex);
  MarkAbsentBundles(index);
  index_server_.SetIndex(std::move(index));
}

std::string TraceStore::GetBundlePath(const Hash& hash) const {
  return fmt::format("{}/bundles/{}", directory_, hash);
}

Status TraceStore::LoadBundleList() {
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_ + "/bundles"));
  const MutexLock lock(mutex_);
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/bundles/{}", directory_, name);
    const StatusOr<Hash> hash = Hash::FromHex(name);
    const StatusOr<FileInfo> info = file_system_.GetFileInfo(path);
    if (hash.ok() && info.ok()) bundles_[*hash] = {info->size, GetMonotonicTime()};
    if (!hash.ok()) file_system_.RemoveFile(path).IgnoreError();
  }
  return OkStatus();
}

bool TraceStore::TryHandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  if (request.method != "GET") return false;
  if (request.path == kTracesUrlPath) {
    index_server_.HandleRequest(request, responder);
    return true;
  }
  const std::optional<ObjectUrlPath> object = ParseObjectUrlPath(request.path);
  if (!object || !object->prefix.empty()) return false;
  MutexLock lock(mutex_);
  const auto found = bundles_.find(object->hash);
  if (found == bundles_.end() && !absent_bundles_.Contains(object->hash)) return false;
  const ObjectRef bundle{object->hash, found == bundles_.end() ? 0 : found->second.size};
  lock.unlock();
  // Somebody may have published a bundle as a file, which makes it a pack too.
  if (bundle.size == 0 && objects_.OpenObject(bundle.hash).ok()) return false;
  // A dropped responder answers 503.
  read_pool_.TrySubmit([this, bundle, headers = request.headers, responder] {
    StatusOr<std::string> bytes = ReadBundle(bundle);
    responder.Send(bytes.ok()
                       ? MakeObjectResponse(headers, HttpBody::FromString(*std::move(bytes)))
                       : MakeErrorResponse(NotFoundError("no trace bundle {}", bundle.hash)));
  });
  return true;
}

Status TraceStore::SetIndex(VersionedIndex index) {
  const Status status = WriteIndex(index);
  ServeIndex(std::move(index));
  return status;
}

Status TraceStore::WriteIndex(const VersionedIndex& index) {
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_ + "/bundles"));
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_ + "/bundles"));
  return WriteFileDurably(file_system_, directory_ + "/index", EncodeStoredIndex(index));
}

bool TraceStore::HasBundle(const ObjectRef& bundle) const {
  const MutexLock lock(mutex_);
  return bundles_.contains(bundle.hash);
}

std::vector<ObjectRef> TraceStore::MarkAbsentBundles(const VersionedIndex& index) {
  std::set<ObjectRef> absent;
  const MutexLock lock(mutex_);
  for (const auto& [release, entry] : index.releases) {
    if (bundles_.contains(entry.bundle.hash)) continue;
    absent.insert(entry.bundle);
    absent_bundles_.Insert(entry.bundle.hash);
  }
  return {absent.begin(), absent.end()};
}

StatusOr<std::string> TraceStore::ReadBundle(const ObjectRef& bundle) {
  StatusOr<std::string> bytes = ReadFile(file_system_, GetBundlePath(bundle.hash), kMaxObjectBytes);
  if (bytes.ok() ? ComputeHash(*bytes) == bundle.hash : !absl::IsNotFound(bytes.status())) {
    return bytes;
  }
  if (HasBundle(bundle)) {
    LogWarning("trace bundle {} is absent or corrupt", bundle.hash);
    RemoveBundle(bundle.hash);
  }
  return NotFoundError("no trace bundle {}", bundle.hash);
}

StatusOr<TraceBundle> TraceStore::LoadBundle(const ObjectRef& bundle) {
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, ReadBundle(bundle));
  return DecodeTraceBundle(bytes);
}

StatusOr<ObjectRef> TraceStore::WriteBundle(std::string_view bytes) {
  const ObjectRef bundle = MakeObjectRef(bytes);
  MutexLock lock(mutex_);
  if (bundles_.contains(bundle.hash)) return bundle;
  // Copies of a release have the same bundle, which two threads may write at once.
  const std::string temporary_path =
      fmt::format("{}.{}", GetBundlePath(bundle.hash), ++temporary_file_count_);
  lock.unlock();
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_ + "/bundles"));
  ZENITH_ASSIGN_OR_RETURN(const auto file,
                          file_system_.OpenFile(temporary_path, OpenMode::kTruncate));
  Status status = file->WriteAt(0, bytes);
  if (status.ok()) status = file->Sync();
  if (status.ok()) status = file_system_.RenameFile(temporary_path, GetBundlePath(bundle.hash));
  if (!status.ok()) {
    file_system_.RemoveFile(temporary_path).IgnoreError();
    return status;
  }
  lock.lock();
  bundles_[bundle.hash] = {bundle.size, GetMonotonicTime()};
  return bundle;
}

void TraceStore::RemoveBundle(const Hash& hash) {
  file_system_.RemoveFile(GetBundlePath(hash)).IgnoreError();
  const MutexLock lock(mutex_);
  bundles_.erase(hash);
  absent_bundles_.Insert(hash);
}

void TraceStore::RemoveSupersededBundles() {
  static Gauge& release_count = GetGauge("zenith_trace_releases", "Releases that have traces.");
  static Gauge& stored_bytes = GetGauge("zenith_trace_stored_bytes", "Size of the trace bundles.");
  const std::shared_ptr<const VersionedIndex> index = GetIndex();
  const MonotonicTime now = GetMonotonicTime();
  std::vector<std::pair<MonotonicTime, ObjectRef>> superseded;
  uint64_t total_bytes = 0;
  {
    const MutexLock lock(mutex_);
    for (const auto& [release, entry] : index->releases) {
      const auto found = bundles_.find(entry.bundle.hash);
      if (found != bundles_.end()) found->second.last_listed_time = now;
    }
    for (const auto& [hash, stored] : bundles_) {
      total_bytes += stored.size;
      if (stored.last_listed_time == now) continue;
      superseded.emplace_back(stored.last_listed_time, ObjectRef{hash, stored.size});
    }
  }
  std::ranges::sort(superseded, std::greater());
  uint64_t superseded_bytes = 0;
  for (const auto& [time, bundle] : superseded) {
    superseded_bytes += std::max(bundle.size, 4 * kKiB);
    if (now - time <= replica_tuning::kSupersededBundleLifetime &&
        superseded_bytes <= replica_tuning::kMaxSupersededBundleBytes)
      continue;
    RemoveBundle(bundle.hash);
    total_bytes -= bundle.size;
  }
  release_count.Set(static_cast<double>(index->releases.size()));
  stored_bytes.Set(static_cast<double>(total_bytes));
}

}  // namespace zenith
