#include "replica/check_target.h"

#include <absl/container/flat_hash_set.h>

#include "base/mutex.h"
#include "fetch/fetcher.h"
#include "format/trust.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"
#include "replica/directory_owner.h"
#include "replica/object_walker.h"
#include "replica/purge_sweeper.h"
#include "replica/repository.h"
#include "replica/synchronizer.h"
#include "replica/tuning.h"
#include "store/object_store.h"

namespace zenith {
namespace {

// Stores objects from other nodes in a directory that a server may have open. Thread-safe.
class DirectoryRepairer {
 public:
  static StatusOr<std::unique_ptr<DirectoryRepairer>> Create(const std::string& directory,
                                                             const std::vector<std::string>& urls) {
    ZENITH_RETURN_IF_ERROR(CheckDirectoryOwner(directory));
    auto repairer = std::make_unique<DirectoryRepairer>();
    repairer->directory_ = directory;
    FileSystem& file_system = GetRealFileSystem();
    ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(GetCheckStagingPath(directory)));
    ZENITH_ASSIGN_OR_RETURN(repairer->lock_, LockFile(directory + "/state/check.lock"));
    ZENITH_RETURN_IF_ERROR(RemoveCheckStagingFiles(file_system, directory));
    ZENITH_ASSIGN_OR_RETURN(repairer->fetcher_, Fetcher::Create({.replica_urls = urls}));
    return repairer;
  }

  Status Repair(const ObjectRef& object, const std::function<Status()>& check_no_purge) {
    constexpr int kMaxAttemptCount = 3;  // Each start of the server removes the staging files too.
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, fetcher_->GetObject(object));
    for (int attempt = 1;; ++attempt) {
      const std::string staging_path =
          fmt::format("{}/{}", GetCheckStagingPath(directory_), next_file_number_++);
      Status status = StoreObject(object.hash, bytes, staging_path, check_no_purge);
      GetRealFileSystem().RemoveFile(staging_path).IgnoreError();
      if (!absl::IsNotFound(status) || attempt == kMaxAttemptCount) return status;
    }
  }

 private:
  // The staging file is created before `check_no_purge`, and written after it. So the sweep of any
  // later purge either removes that file or finds the object, whenever this process is killed.
  Status StoreObject(const Hash& hash, std::string_view bytes, const std::string& staging_path,
                     const std::function<Status()>& check_no_purge) const {
    FileSystem& file_system = GetRealFileSystem();
    const std::string path = fmt::format("{}/{}", directory_, GetObjectPath(hash));
    ZENITH_ASSIGN_OR_RETURN(auto file, file_system.OpenFile(staging_path, OpenMode::kCreateNew));
    ZENITH_RETURN_IF_ERROR(check_no_purge());
    ZENITH_RETURN_IF_ERROR(file->WriteAt(0, bytes));
    ZENITH_RETURN_IF_ERROR(file->Sync());
    file.reset();
    ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(GetParentPath(path)));
    ZENITH_RETURN_IF_ERROR(file_system.RenameFile(staging_path, path));
    for (const std::string& parent : {GetParentPath(path), directory_ + "/objects", directory_}) {
      ZENITH_RETURN_IF_ERROR(file_system.SyncDirectory(parent));
    }
    return OkStatus();
  }

  std::string directory_;
  FileDescriptor lock_;
  std::unique_ptr<Fetcher> fetcher_;
  std::atomic<uint64_t> next_file_number_ = 0;
};

struct CheckTarget {
  std::function<StatusOr<std::string>()> load_manifest;
  // Its second argument fails with kAborted once a purge has followed the checked manifest.
  std::function<Status(const ObjectRef&, const std::function<Status()>&)> repair;
};

// Finds the objects of a checked manifest that a purge or gc may have deleted. Thread-safe.
class ObsoleteObjectDetector {
 public:
  // The arguments must outlive this object.
  ObsoleteObjectDetector(const CheckTarget& target, const CheckOptions& check,
                         const std::string& checked_text)
      : target_(target), check_(check), checked_text_(checked_text) {}

  // Fails with kAborted unless the current manifest reaches `object`. Reads all catalogs once for
  // each manifest other than the checked one.
  Status CheckObjectIsReachable(const ObjectRef& object) {
    const MutexLock lock(mutex_);
    ZENITH_ASSIGN_OR_RETURN(const std::string text, target_.load_manifest());
    if (text == checked_text_) return OkStatus();
    if (text != walked_text_) {
      ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
      auto walker = std::make_unique<ObjectWalker>(check_.thread_count);
      const auto visit = [&](const Reference& next) -> StatusOr<std::vector<Reference>> {
        if (next.kind == ObjectKind::kPack) return std::vector<Reference>();
        return ListReferences(next.kind, check_.load_object(next.object).value_or(""))
            .value_or(std::vector<Reference>());
      };
      ZENITH_RETURN_IF_ERROR(walker->Walk(ListReferences(manifest), visit));
      walker_ = std::move(walker);
      walked_text_ = text;
    }
    if (walker_->HasVisited(object.hash)) return OkStatus();
    return AbortedError("the current manifest does not reach object {}", object.hash);
  }

 private:
  const CheckTarget& target_;
  const CheckOptions& check_;
  const std::string& checked_text_;
  Mutex mutex_;
  std::string walked_text_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<ObjectWalker> walker_ ABSL_GUARDED_BY(mutex_);
};

// Fails with kAborted if a purge or gc may have deleted objects that the manifest reaches.
StatusOr<CheckResult> CheckCurrentManifest(const CheckTarget& target,
                                           const CheckTargetOptions& options, CheckOptions check) {
  ZENITH_ASSIGN_OR_RETURN(const std::string text, target.load_manifest());
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
  const auto check_no_purge = [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::string current_text, target.load_manifest());
    ZENITH_ASSIGN_OR_RETURN(const Manifest current, DecodeManifest(current_text));
    if (current.purge_list == manifest.purge_list) return OkStatus();
    return AbortedError("revision {} is a purge", current.purge_revision);
  };
  ObsoleteObjectDetector detector(target, check, text);
  const auto repair_object = [&](const ObjectRef& object) -> Status {
    ZENITH_RETURN_IF_ERROR(detector.CheckObjectIsReachable(object));
    Status repair = target.repair(object, check_no_purge);
    // The server may have repaired or deleted the object during the download.
    if (repair.ok() || absl::IsAborted(repair)) return repair;
    if (check.load_object(object).ok()) return OkStatus();
    ZENITH_RETURN_IF_ERROR(detector.CheckObjectIsReachable(object));
    return repair;
  };
  std::stop_source stop_source;
  std::atomic<uint64_t> failed_repair_count = 0;
  check.handle_error = [&](const ObjectRef& object, const Status& error) {
    Status repair = stop_source.stop_requested() ? AbortedError("stopped") : repair_object(object);
    if (absl::IsAborted(repair)) {
      stop_source.request_stop();
    } else {
      failed_repair_count += repair.ok() ? 0 : 1;
      options.report_error(object.hash, error, repair);
    }
    return repair;
  };
  check.stop_token = stop_source.get_token();
  check.report_progress = options.report_progress;
  const StatusOr<CheckReport> result = CheckObjects(manifest, check);
  // An object may also have been deleted just after its repair.
  const bool has_lost_repair = result.ok() && result->corrupt_count > failed_repair_count;
  if (stop_source.stop_requested() ||
      (has_lost_repair && target.load_manifest().value_or(text) != text)) {
    return AbortedError("a purge or gc has interrupted the check");
  }
  ZENITH_ASSIGN_OR_RETURN(const CheckReport report, result);
  // After the objects, because a key list may have needed repair.
  ZENITH_ASSIGN_OR_RETURN(const std::string key_list_bytes, check.load_object(manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(key_list_bytes));
  ZENITH_RETURN_IF_ERROR(VerifyManifest(text, options.trusted_root.value_or(key_list.root_key),
                                        nullptr, check.load_object)
                             .status());
  return CheckResult{manifest.revision, report};
}

// A repetition skips the packs that were intact, so that a check which outlasts each gc ends.
StatusOr<CheckResult> CheckManifest(const CheckTarget& target, const CheckTargetOptions& options,
                                    const CheckOptions& check) {
  constexpr int kMaxAttemptCount = 20;
  Mutex mutex;
  absl::flat_hash_set<ObjectRef> intact_packs;
  CheckOptions resumable_check = check;
  resumable_check.check_pack = [&](const ObjectRef& pack) -> Status {
    if (const MutexLock lock(mutex); intact_packs.contains(pack)) return OkStatus();
    ZENITH_RETURN_IF_ERROR(check.check_pack ? check.check_pack(pack)
                                            : check.load_object(pack).status());
    const MutexLock lock(mutex);
    intact_packs.insert(pack);
    return OkStatus();
  };
  for (int attempt = 1;; ++attempt) {
    StatusOr<CheckResult> result = CheckCurrentManifest(target, options, resumable_check);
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
