#include "bench/tool/plan.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <fstream>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "base/compression.h"
#include "base/file_descriptor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "bench/tool/random.h"
#include "format/profile.h"

namespace zenith::bench {
namespace {

constexpr size_t kReadBytes = 128 * 1024;
constexpr size_t kPageBytes = 4096;
constexpr size_t kMappedRunPages = 4;
constexpr size_t kMappedPageFraction = 20;
constexpr int kRecordThreadCount = 8;

StatusOr<uint64_t> DigestReads(int descriptor, const std::string& path) {
  thread_local std::vector<char> buffer(kReadBytes);
  uint64_t digest = 0;
  // A short read of a regular file is its end. If it is not, the digest differs.
  for (ssize_t size = kReadBytes; size == kReadBytes;) {
    size = read(descriptor, buffer.data(), kReadBytes);
    if (size < 0) return ErrnoError(errno, "cannot read " + path);
    digest = Random(digest).Next() ^ XXH3_64bits(buffer.data(), static_cast<size_t>(size));
    // Before an I/O error the kernel returns the whole pages that it has. Report that error.
    const bool may_precede_error = size > 0 && size != kReadBytes && size % kPageBytes == 0;
    if (may_precede_error && read(descriptor, buffer.data(), 1) < 0) {
      return ErrnoError(errno, "cannot read " + path);
    }
  }
  return digest;
}

// Returns the offset and length of each run of pages that kMap reads.
std::vector<std::pair<size_t, size_t>> ListMappedRuns(size_t file_size) {
  const size_t page_count = (file_size + kPageBytes - 1) / kPageBytes;
  Random random(file_size);
  std::vector<std::pair<size_t, size_t>> runs;
  for (size_t run = 0; run <= page_count / kMappedPageFraction / kMappedRunPages; ++run) {
    const size_t offset = random.NextBelow(page_count) * kPageBytes;
    runs.emplace_back(offset, std::min(kMappedRunPages * kPageBytes, file_size - offset));
  }
  return runs;
}

StatusOr<uint64_t> DigestMappedPages(int descriptor, const std::string& path) {
  const auto size = static_cast<size_t>(lseek(descriptor, 0, SEEK_END));
  void* mapping = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (mapping == MAP_FAILED) return ErrnoError(errno, "cannot map " + path);
  uint64_t digest = 0;
  for (const auto& [offset, length] : ListMappedRuns(size)) {
    digest =
        Random(digest).Next() ^ XXH3_64bits(static_cast<const char*>(mapping) + offset, length);
  }
  munmap(mapping, size);
  return digest;
}

StatusOr<uint64_t> DigestListing(const std::string& path) {
  DIR* directory = opendir(path.c_str());
  if (directory == nullptr) return ErrnoError(errno, "cannot open " + path);
  const absl::Cleanup close_directory = [directory] { closedir(directory); };
  uint64_t digest = 0;  // A sum, because the order of a listing is unspecified.
  errno = 0;
  while (const dirent* entry = readdir(directory)) {
    digest += XXH3_64bits(entry->d_name, std::strlen(entry->d_name));
  }
  if (errno != 0) return ErrnoError(errno, "cannot list " + path);
  return digest;
}

StatusOr<uint64_t> ExecuteOperation(const std::string& root, const Operation& operation) {
  const std::string path = absl::StrCat(root, "/", operation.path);
  if (operation.type == Operation::Type::kList) return DigestListing(path);
  if (operation.type == Operation::Type::kProbe) {
    struct stat attributes {};
    return stat(path.c_str(), &attributes) == 0 ? 0 : errno;
  }
  const FileDescriptor file(open(path.c_str(), O_RDONLY));
  if (!file.is_valid()) return ErrnoError(errno, "cannot open " + path);
  return operation.type == Operation::Type::kMap ? DigestMappedPages(file.get(), path)
                                                 : DigestReads(file.get(), path);
}

}  // namespace

Status WriteProfile(const std::string& root, const Plan& plan, std::ostream& output) {
  Profile profile;
  for (const auto& [type, path, digest] : plan) {
    if (type != Operation::Type::kRead && type != Operation::Type::kMap) continue;
    struct stat attributes {};
    if (stat(absl::StrCat(root, "/", path).c_str(), &attributes) != 0) {
      return ErrnoError(errno, "cannot stat " + path);
    }
    const auto size = static_cast<size_t>(attributes.st_size);
    if (size == 0) continue;
    for (const auto& [offset, length] : type == Operation::Type::kMap
                                            ? ListMappedRuns(size)
                                            : std::vector{std::pair(size_t{0}, size)}) {
      profile.push_back({path, size, offset, length});
    }
  }
  output << EncodeProfile(profile);
  return OkStatus();
}

void WritePlan(const Plan& plan, std::ostream& output) {
  for (const Operation& operation : plan) {
    output << static_cast<char>(operation.type) << ' ' << operation.expected_digest << ' '
           << absl::CEscape(operation.path) << '\n';
  }
}

StatusOr<Plan> ReadPlan(const std::string& path) {
  std::ifstream input(path);
  if (!input) return ErrnoError(errno, "cannot open " + path);
  Plan plan;
  std::string escaped_path;
  for (char type = 0; input >> type;) {
    Operation& operation = plan.emplace_back();
    operation.type = static_cast<Operation::Type>(type);
    input >> operation.expected_digest;
    if (std::strchr("rmpl", type) == nullptr || !std::getline(input.ignore(), escaped_path) ||
        !absl::CUnescape(escaped_path, &operation.path)) {
      return InvalidArgumentError("{}:{}: invalid line", path, plan.size());
    }
  }
  if (plan.empty()) return InvalidArgumentError("{} has no operations", path);
  return plan;
}

Status RecordDigests(const std::string& root, Plan& plan) {
  return RunInParallel(plan.size(), kRecordThreadCount, [&](uint64_t index) -> Status {
    ZENITH_ASSIGN_OR_RETURN(plan[index].expected_digest, ExecuteOperation(root, plan[index]));
    return OkStatus();
  });
}

Status ExecutePlan(const std::string& root, const Plan& plan, int thread_count,
                   uint64_t pass_count) {
  // Each thread takes a fixed share, so that no shared counter limits the rate of warm opens.
  return RunInParallel(thread_count, thread_count, [&](size_t first) -> Status {
    for (uint64_t index = first; index < plan.size() * pass_count; index += thread_count) {
      const Operation& operation = plan[index % plan.size()];
      ZENITH_ASSIGN_OR_RETURN(const uint64_t digest, ExecuteOperation(root, operation));
      if (digest != operation.expected_digest) {
        return DataLossError("{}/{} has digest {}, expected {}", root, operation.path, digest,
                             operation.expected_digest);
      }
    }
    return OkStatus();
  });
}

StatusOr<uint64_t> MeasureCompressedSize(const std::string& root, const Plan& plan) {
  Plan reads;
  std::set<uint64_t> digests;
  std::ranges::copy_if(plan, std::back_inserter(reads), [&](const Operation& operation) {
    return operation.type == Operation::Type::kRead &&
           digests.insert(operation.expected_digest).second;
  });
  std::atomic<uint64_t> total_size = 0;
  ZENITH_RETURN_IF_ERROR(RunInParallel(reads.size(), GetCoreCount(), [&](size_t index) -> Status {
    ZENITH_ASSIGN_OR_RETURN(
        const std::string content,
        ReadFile(GetRealFileSystem(), root + "/" + reads[index].path, UINT32_MAX));
    total_size += std::min(content.size(), Compress(content, 3).size());
    return OkStatus();
  }));
  return total_size.load();
}

}  // namespace zenith::bench
