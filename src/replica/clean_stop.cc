#include "replica/clean_stop.h"

#include <sys/stat.h>

#include <thread>

#include "base/text.h"
#include "base/thread_pool.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

// Longer than a tick of the clock from which the kernel takes ctimes.
constexpr Duration kFileClockResolution = std::chrono::milliseconds(20);

std::string GetRecordPath(const Repository& repository) {
  return repository.state_directory() + "/clean-stop";
}

std::string GetBucketPath(const Repository& repository, size_t bucket) {
  return fmt::format("{}/objects/{:02x}", repository.directory(), bucket);
}

// No tool can set a ctime. Returns the maximum if `path` cannot be examined.
uint64_t GetChangeTimeNs(const std::string& path) {
  struct stat info {};
  if (stat(path.c_str(), &info) != 0) return UINT64_MAX;
  return info.st_ctim.tv_sec * uint64_t{1'000'000'000} + info.st_ctim.tv_nsec;
}

// Changes with the manifest, and whenever an object file is added, removed or replaced.
std::string ComputeFingerprint(const Repository& repository) {
  std::string text = repository.GetHead()->text;
  for (size_t bucket = 0; bucket < ObjectStore::kBucketCount; ++bucket) {
    text += fmt::format(" {}", GetChangeTimeNs(GetBucketPath(repository, bucket)));
  }
  return ComputeHash(text).ToHex();
}

}  // namespace

void RecordCleanStop(Repository& repository) {
  ObjectStore& objects = repository.objects();
  FileSystem& file_system = repository.file_system();
  const std::string path = GetRecordPath(repository);
  if (repository.GetHead() == nullptr || !objects.Sync(objects.GetLostObjectCount()).ok()) return;
  // The empty file proves nothing, and gives the time by the file system's own clock.
  std::this_thread::sleep_for(kFileClockResolution);
  if (!WriteFileDurably(file_system, path, "").ok()) return;
  const uint64_t stop_time_ns = GetChangeTimeNs(path);
  const std::string fingerprint = ComputeFingerprint(repository);
  // The watcher has seen every change before that time.
  const ObjectWatcher::Changes changes = objects.watcher().TakeChanges();
  if (stop_time_ns == UINT64_MAX || changes.is_incomplete || !changes.hashes.empty() ||
      !objects.ListCorruptObjects().empty()) {
    return;
  }
  WriteFileDurably(file_system, path, fmt::format("{} {}", stop_time_ns, fingerprint))
      .IgnoreError();
}

bool IsUnchangedSinceCleanStop(Repository& repository, const std::stop_token& stop_token) {
  FileSystem& file_system = repository.file_system();
  const std::string path = GetRecordPath(repository);
  const std::string record = ReadFile(file_system, path, kKiB).value_or("");
  // A corruption that this process finds need not change a ctime.
  file_system.RemoveFile(path).IgnoreError();
  const std::vector<std::string_view> fields = SplitText(record, ' ');
  if (fields.size() != 2 || repository.GetHead() == nullptr || repository.IsRestoredCopy() ||
      fields[1] != ComputeFingerprint(repository)) {
    return false;
  }
  const uint64_t stop_time_ns = ParseUint64(fields[0]).value_or(0);
  const auto check_bucket = [&](size_t bucket) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<Hash> hashes,
                            repository.objects().ListBucket(bucket));
    const std::string directory = GetBucketPath(repository, bucket);
    for (const Hash& hash : hashes) {
      if (stop_token.stop_requested() ||
          GetChangeTimeNs(directory + "/" + hash.ToHex().substr(2)) >= stop_time_ns) {
        return AbortedError("object {} may have changed", hash);
      }
    }
    return OkStatus();
  };
  return RunInParallel(ObjectStore::kBucketCount, replica_tuning::kCheckDirectoryThreadCount,
                       check_bucket)
      .ok();
}

}  // namespace zenith
