#include "replica/record_file.h"

#include <algorithm>
#include <map>

#include "base/logging.h"
#include "base/text.h"
#include "http/manifest_evidence.h"
#include "http/url.h"
#include "replica/epoch_witness.h"

namespace zenith {
namespace {

using replication::DecodedNodeRecord;
using replication::NodeRecord;
using replication::Role;

// By name. A file that cannot be read has an empty content.
using OldFiles = std::map<std::string, std::string>;

std::string GetStatePath(const Repository& repository, std::string_view name) {
  return fmt::format("{}/{}", repository.state_directory(), name);
}

OldFiles ReadOldFiles(const Repository& repository) {
  OldFiles files;
  for (const char* name : {"follower", "first-sync", "unverified-epoch", "mirror", "confirmed",
                           "unreviewed", "discovered-replicas"}) {
    const auto text = ReadFile(repository.file_system(), GetStatePath(repository, name), kMiB);
    if (!absl::IsNotFound(text.status())) files[name] = text.value_or("");
  }
  return files;
}

// A corrupt number stands for all revisions up to `head_revision`.
void ApplyOldFiles(const OldFiles& files, uint64_t head_revision, NodeRecord& record) {
  if (files.contains("follower") && !record.IsEpochLost()) {
    record.role = record.epoch ? Role::kReplica : Role::kMirror;
  }
  // An origin of 0.4.0 that recovered on such a directory deleted only the first marker.
  if (files.contains("follower") && files.contains("mirror")) record.role = Role::kMirror;
  if (files.contains("unverified-epoch")) {
    record.phase = std::min(record.phase, replication::SyncPhase::kUnverified);
  }
  if (files.contains("first-sync")) record.phase = replication::SyncPhase::kFirstSync;
  if (files.contains("confirmed")) {
    record.confirmed_revision = std::max(
        record.confirmed_revision, ParseUint64(files.at("confirmed")).value_or(head_revision));
  }
  if (files.contains("unreviewed")) {
    std::vector<std::string_view> fields = SplitText(files.at("unreviewed"), ' ');
    if (fields.size() != 2) fields = {"", ""};
    record.review = {ParseUint64(fields[0]).value_or(0),
                     ParseUint64(fields[1]).value_or(head_revision)};
  }
  if (files.contains("discovered-replicas")) {
    record.discovered_urls.clear();
    for (const std::string_view line : SplitText(files.at("discovered-replicas"), '\n')) {
      if (NormalizeUrl(line).ok()) record.discovered_urls.emplace_back(line);
    }
  }
}

// For a directory of 0.4.0 or earlier. Before 0.4.0, nothing marked that of a follower, but only an
// origin has an index. The result of `zenith init` has none yet.
Role InferRole(const Repository& repository, const NodeRecord& record) {
  const auto head = repository.GetHead();
  const bool has_index = !absl::IsNotFound(
      repository.file_system().GetFileInfo(GetStatePath(repository, "index")).status());
  if (has_index || (head != nullptr && head->manifest.revision == 0 && HasNeverRun(repository)))
    return Role::kOrigin;
  return record.epoch ? Role::kReplica : Role::kMirror;
}

DecodedNodeRecord ReadRecord(const Repository& repository, const OldFiles& files) {
  const std::string path = GetStatePath(repository, "epoch");
  const StatusOr<std::string> text = ReadFile(repository.file_system(), path, kMiB);
  const auto decoded = text.ok() ? replication::DecodeNodeRecord(*text) : text.status();
  const auto head = repository.GetHead();
  NodeRecord record;
  bool lacks_role = false;
  if (decoded.ok() || absl::IsNotFound(decoded.status())) {
    if (decoded.ok()) record = decoded->record;
    lacks_role = decoded.ok() ? decoded->has_only_epoch : head != nullptr;
    if (lacks_role) record.role = InferRole(repository, record);
  } else {
    LogError("ignoring the epoch record {}: {}", Quote(path), decoded.status());
    record = replication::MakeLostRecord();
    if (head != nullptr) record.review = {0, head->manifest.revision};
  }
  ApplyOldFiles(files, head ? head->manifest.revision : 0, record);
  return {record, lacks_role};
}

}  // namespace

NodeRecord ReadNodeRecord(const Repository& repository) {
  return ReadRecord(repository, ReadOldFiles(repository)).record;
}

bool HasNeverRun(const Repository& repository) {
  const std::string timestamp_path = repository.directory() + std::string(kTimestampUrlPath);
  return absl::IsNotFound(repository.file_system().GetFileInfo(timestamp_path).status());
}

Status WriteNodeRecord(const Repository& repository, const NodeRecord& record) {
  const MutexLock lock(repository.record_mutex());
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(repository.file_system(),
                                          GetStatePath(repository, "epoch"),
                                          replication::EncodeNodeRecord(record)));
  UpdateEpochWitness(record);
  return OkStatus();
}

NodeRecord MigrateNodeRecord(const Repository& repository) {
  const OldFiles files = ReadOldFiles(repository);
  auto [record, lacks_role] = ReadRecord(repository, files);
  LoadEpochWitness(record);
  // The process may report an epoch that its predecessor stored just before a crash.
  UpdateEpochWitness(record);
  if ((files.empty() && !lacks_role) || !WriteNodeRecord(repository, record).ok()) return record;
  FileSystem& file_system = repository.file_system();
  for (const auto& [name, text] : files) {
    file_system.RemoveFile(GetStatePath(repository, name)).IgnoreError();
  }
  file_system.SyncDirectory(repository.state_directory()).IgnoreError();
  return record;
}

bool IsDirectoryIntact(const Repository& repository) {
  return repository.GetHead() && !repository.IsRestoredCopy() &&
         ReadNodeRecord(repository).role == Role::kOrigin;
}

}  // namespace zenith
