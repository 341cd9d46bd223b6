#include "replica/check_target.h"

#include "base/thread_pool.h"
#include "catalog/purge_list.h"
#include "catalog/revision_index.h"
#include "fetch/fetcher.h"
#include "format/trust.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"
#include "replica/directory_owner.h"
#include "replica/repository.h"
#include "replica/synchronizer.h"
#include "replica/tuning.h"
#include "store/object_store.h"

namespace zenith {
namespace {

// Stores objects from other nodes in a directory that a server may have open.
class DirectoryRepairer {
 public:
  static StatusOr<std::unique_ptr<DirectoryRepairer>> Create(const std::string& directory,
                                                             const std::vector<std::string>& urls) {
    ZENITH_RETURN_IF_ERROR(CheckDirectoryOwner(directory));
    auto repairer = std::make_unique<DirectoryRepairer>();
    FileSystem& file_system = GetRealFileSystem();
    const std::string staging_directory = directory + "/state/check-staging";
    ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(staging_directory));
    ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory + "/objects"));
    ZENITH_ASSIGN_OR_RETURN(repairer->lock_, LockFile(directory + "/state/check.lock"));
    ZENITH_ASSIGN_OR_RETURN(
        repairer->objects_,
        ObjectStore::Open(&file_system, directory + "/objects", staging_directory));
    ZENITH_ASSIGN_OR_RETURN(repairer->fetcher_, Fetcher::Create({.replica_urls = urls}));
    return repairer;
  }

  // Leaves nothing stored unless `check_no_purge` succeeds after the store, in which case a later
  // purge sees the object.
  Status Repair(const ObjectRef& object, const std::function<Status()>& check_no_purge) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, fetcher_->GetObject(object));
    ZENITH_RETURN_IF_ERROR(check_no_purge());
    const uint64_t lost_object_count = objects_->GetLostObjectCount();
    ZENITH_RETURN_IF_ERROR(objects_->Put(object.hash, bytes));
    ZENITH_RETURN_IF_ERROR(objects_->Sync(lost_object_count));
    Status status = check_no_purge();
    // A catalog holds no content of files.
    if (!absl::IsAborted(status) || IsMetadataObject(bytes)) return status;
    ZENITH_RETURN_IF_ERROR(objects_->Remove(object.hash));
    ZENITH_RETURN_IF_ERROR(objects_->Sync(lost_object_count));
    return status;
  }

 private:
  FileDescriptor lock_;
  std::unique_ptr<ObjectStore> objects_;
  std::unique_ptr<Fetcher> fetcher_;
};

struct CheckTarget {
  std::function<StatusOr<std::string>()> load_manifest;
  // Its second argument fails with kAborted once a purge has followed the checked manifest.
  std::function<Status(const ObjectRef&, const std::function<Status()>&)> repair;
};

// True if gc has expired revisions after `checked_revision`, and so may delete their objects.
StatusOr<bool> HasLaterExpiry(const CheckTarget& target, const TreeReader& reader,
                              uint64_t checked_revision) {
  ZENITH_ASSIGN_OR_RETURN(const std::string text, target.load_manifest());
  ZENITH_ASSIGN_OR_RETURN(const Manifest current, DecodeManifest(text));
  if (current.revision <= checked_revision) return false;
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, current.revision_index));
  ZENITH_ASSIGN_OR_RETURN(auto records, index.ListRevisions(current.revision - checked_revision));
  std::erase_if(records, [&](const auto& record) { return record.revision <= checked_revision; });
  return index.HasExpiry(records);
}

// Fails with kAborted if a purge or gc may have deleted objects that the manifest reaches.
StatusOr<CheckResult> CheckCurrentManifest(const CheckTarget& target,
                                           const CheckTargetOptions& options, CheckOptions check) {
  ZENITH_ASSIGN_OR_RETURN(const std::string text, target.load_manifest());
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
  std::stop_source stop_source;
  const auto check_no_purge = [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::string current_text, target.load_manifest());
    ZENITH_ASSIGN_OR_RETURN(const Manifest current, DecodeManifest(current_text));
    if (current.purge_revision == manifest.purge_revision) return OkStatus();
    stop_source.request_stop();
    return AbortedError("revision {} is a purge", current.purge_revision);
  };
  const TreeReader reader(check.load_object);
  check.handle_error = [&](const ObjectRef& object, const Status& error) {
    if (!absl::IsDataLoss(error) &&
        HasLaterExpiry(target, reader, manifest.revision).value_or(false)) {
      stop_source.request_stop();
      return AbortedError("gc has expired revisions");
    }
    Status repair = check_no_purge();
    if (repair.ok()) repair = target.repair(object, check_no_purge);
    if (!absl::IsAborted(repair)) options.report_error(object.hash, error, repair);
    return repair;
  };
  check.stop_token = stop_source.get_token();
  check.report_progress = options.report_progress;
  const StatusOr<CheckReport> result = CheckObjects(manifest, check);
  if (stop_source.stop_requested()) return AbortedError("a purge or gc has interrupted the check");
  ZENITH_ASSIGN_OR_RETURN(const CheckReport report, result);
  // After the objects, because a key list may have needed repair.
  ZENITH_ASSIGN_OR_RETURN(const std::string key_list_bytes, check.load_object(manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(key_list_bytes));
  ZENITH_RETURN_IF_ERROR(VerifyManifest(text, options.trusted_root.value_or(key_list.root_key),
                                        nullptr, check.load_object)
                             .status());
  return CheckResult{manifest.revision, report};
}

StatusOr<CheckResult> CheckManifest(const CheckTarget& target, const CheckTargetOptions& options,
                                    const CheckOptions& check) {
  constexpr int kMaxAttemptCount = 20;
  for (int attempt = 1;; ++attempt) {
    StatusOr<CheckResult> result = CheckCurrentManifest(target, options, check);
    if (!absl::IsAborted(result.status()) || attempt == kMaxAttemptCount) return result;
  }
}

}  // namespace

StatusOr<CheckResult> CheckDirectory(const std::string& directory,
                                     const CheckTargetOptions& options) {
  FileSystem& file_system = GetRealFileSystem();
  CheckTarget target;
  target.load_manifest = [&] {
    return ReadFile(file_system, GetManifestPath(directory), kMaxManifestBytes);
  };
  ZENITH_RETURN_IF_ERROR(target.load_manifest().status());
  std::unique_ptr<DirectoryRepairer> repairer;
  if (!options.repair_urls.empty()) {
    ZENITH_ASSIGN_OR_RETURN(repairer, DirectoryRepairer::Create(directory, options.repair_urls));
  }
  const auto get_path = [&](const ObjectRef& object) {
    return fmt::format("{}/{}", directory, GetObjectPath(object.hash));
  };
  CheckOptions check;
  check.load_object = [&](const ObjectRef& object) -> StatusOr<std::string> {
    ZENITH_ASSIGN_OR_RETURN(std::string bytes,
                            ReadFile(file_system, get_path(object), kMaxObjectBytes));
    ZENITH_RETURN_IF_ERROR(VerifyObject(object, bytes));
    return bytes;
  };
  check.check_pack = [&](const ObjectRef& pack) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(get_path(pack), OpenMode::kRead));
    ZENITH_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    if (size != pack.size) return DataLossError("it has {} bytes instead of {}", size, pack.size);
    return options.skip_pack_content ? OkStatus() : VerifyObjectFile(*file, pack.hash);
  };
  target.repair = [&](const ObjectRef& object, const std::function<Status()>& check_no_purge) {
    return repairer ? repairer->Repair(object, check_no_purge)
                    : NotFoundError("no --repair-from is given");
  };
  check.thread_count = replica_tuning::kCheckDirectoryThreadCount;
  return CheckManifest(target, options, check);
}

StatusOr<CheckResult> CheckServer(const std::string& url, const CheckTargetOptions& options) {
  if (!options.repair_urls.empty()) {
    return InvalidArgumentError("--repair-from needs a directory; a server repairs itself");
  }
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, Fetcher::Create(MakeBulkFetcherOptions(
                                                  {url}, kDefaultParallelRequestCount)));
  ZENITH_ASSIGN_OR_RETURN(const std::string base_url, NormalizeUrl(url));
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  CheckTarget target;
  target.load_manifest = [&]() -> StatusOr<std::string> {
    ZENITH_ASSIGN_OR_RETURN(const auto manifest, fetcher->GetManifest({.bypass_cache = true}));
    return manifest.text;
  };
  target.repair = [](const ObjectRef&, const std::function<Status()>&) {
    return UnavailableError("the server has no intact source");
  };
  CheckOptions check;
  check.load_object = [&](const ObjectRef& object) { return fetcher->GetObject(object); };
  if (options.skip_pack_content) {
    check.check_pack = [&](const ObjectRef& pack) -> Status {
      const auto response =
          http->Send({.method = "HEAD", .url = base_url + MakeObjectUrlPath(pack.hash)});
      Status status = response.ok() ? response->ToStatus() : response.status();
      if (status.ok() || IsAbsentOrCorrupt(status)) return status;
      return fetcher->GetObject(pack).status();  // It retries transient errors.
    };
  }
  check.thread_count = kDefaultParallelRequestCount;
  return CheckManifest(target, options, check);
}

}  // namespace zenith
