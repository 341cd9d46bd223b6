#include "replica/check_target.h"

#include "base/thread_pool.h"
#include "fetch/fetcher.h"
#include "format/trust.h"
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

  Status Repair(const ObjectRef& object) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, fetcher_->GetObject(object));
    const uint64_t lost_object_count = objects_->GetLostObjectCount();
    ZENITH_RETURN_IF_ERROR(objects_->Put(object.hash, bytes));
    return objects_->Sync(lost_object_count);
  }

 private:
  FileDescriptor lock_;
  std::unique_ptr<ObjectStore> objects_;
  std::unique_ptr<Fetcher> fetcher_;
};

StatusOr<CheckResult> CheckManifest(std::string_view text, const CheckTargetOptions& options,
                                    const CheckOptions& check) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
  ZENITH_ASSIGN_OR_RETURN(const CheckReport report, CheckObjects(manifest, check));
  // After the objects, because a key list may have needed repair.
  ZENITH_ASSIGN_OR_RETURN(const std::string key_list_bytes, check.load_object(manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(key_list_bytes));
  ZENITH_RETURN_IF_ERROR(VerifyManifest(text, options.trusted_root.value_or(key_list.root_key),
                                        nullptr, check.load_object)
                             .status());
  return CheckResult{manifest.revision, report};
}

}  // namespace

StatusOr<CheckResult> CheckDirectory(const std::string& directory,
                                     const CheckTargetOptions& options) {
  FileSystem& file_system = GetRealFileSystem();
  ZENITH_ASSIGN_OR_RETURN(const std::string text,
                          ReadFile(file_system, GetManifestPath(directory), kMaxManifestBytes));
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
  check.handle_error = [&](const ObjectRef& object, const Status& error) {
    Status repair =
        repairer ? repairer->Repair(object) : NotFoundError("no --repair-from is given");
    options.report_error(object.hash, error, repair);
    return repair;
  };
  check.report_progress = options.report_progress;
  check.thread_count = replica_tuning::kCheckDirectoryThreadCount;
  return CheckManifest(text, options, check);
}

StatusOr<CheckResult> CheckServer(const std::string& url, const CheckTargetOptions& options) {
  if (!options.repair_urls.empty()) {
    return InvalidArgumentError("--repair-from needs a directory; a server repairs itself");
  }
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, Fetcher::Create(MakeBulkFetcherOptions(
                                                  {url}, kDefaultParallelRequestCount)));
  ZENITH_ASSIGN_OR_RETURN(const FetchedManifest manifest,
                          fetcher->GetManifest({.bypass_cache = true}));
  CheckOptions check;
  check.load_object = [&](const ObjectRef& object) { return fetcher->GetObject(object); };
  if (options.skip_pack_content) {
    check.check_pack = [](const ObjectRef&) { return OkStatus(); };
  }
  check.handle_error = [&](const ObjectRef& object, const Status& error) {
    Status repair = UnavailableError("the server has no intact source");
    options.report_error(object.hash, error, repair);
    return repair;
  };
  check.report_progress = options.report_progress;
  check.thread_count = kDefaultParallelRequestCount;
  return CheckManifest(manifest.text, options, check);
}

}  // namespace zenith
