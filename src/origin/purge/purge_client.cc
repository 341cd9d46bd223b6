#include "origin/purge/purge_client.h"

#include <algorithm>

#include "base/file_system.h"
#include "catalog/revision_index.h"
#include "fetch/server_status.h"
#include "format/key_list.h"
#include "http/url.h"
#include "origin/purge/purge_list_restorer.h"
#include "publish/origin_selector.h"
#include "replica/status_query.h"
#include "trace/file_aligner.h"

namespace zenith {
namespace {

constexpr uint64_t kReadBytes = 16 * kMiB;
constexpr Duration kStatusTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(250);

using RangeReader = std::function<StatusOr<std::string>(uint64_t offset, uint64_t size)>;

struct SelectedContent {
  PurgeRequest request;
  Fingerprints sharing_fingerprints;  // Sent only if they fit.
};

Status MakeSearchLimitError() {
  return ResourceExhaustedError("one purge searches for at most {} of content; use --quick",
                                FormatByteSize(kMaxFingerprintCount * kScanWindowBytes));
}

// `known_hash`, if set, spares reading a file that needs no fingerprints.
Status AddContent(const RangeReader& read, uint64_t size, const std::optional<Hash>& known_hash,
                  bool skips_scan, SelectedContent& content) {
  if (size == 0) return InvalidArgumentError("the file is empty");
  PurgeRequest& request = content.request;
  Hasher hasher;
  for (uint64_t offset = 0; offset < size && !(known_hash && skips_scan); offset += kReadBytes) {
    const uint64_t length = std::min(kReadBytes, size - offset);
    // A short last part is extended backwards, because a short window would match too much.
    const uint64_t overlap = offset > 0 && length < kFingerprintBytes ? kFingerprintBytes : 0;
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, read(offset - overlap, length + overlap));
    if (bytes.size() != length + overlap) return DataLossError("the file has changed its size");
    hasher.Update(std::string_view(bytes).substr(overlap));
    if (!skips_scan) AddFingerprints(bytes, request.fingerprints);
    if (!skips_scan && content.sharing_fingerprints.CountHashes() <= kMaxFingerprintCount)
      AddSharingFingerprints(bytes, content.sharing_fingerprints);
    for (const auto& [window_length, hashes] : request.fingerprints.hashes()) {
      if (hashes.size() > kMaxFingerprintCount) return MakeSearchLimitError();
    }
  }
  request.content_hashes.insert(known_hash.value_or(hasher.Finish()));
  return OkStatus();
}

Status AddLocalFile(const std::string& path, bool skips_scan, SelectedContent& content) {
  ZENITH_ASSIGN_OR_RETURN(const auto file, GetRealFileSystem().OpenFile(path, OpenMode::kRead));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  const auto read = [&](uint64_t offset, uint64_t length) -> StatusOr<std::string> {
    std::string bytes(length, '\0');
    ZENITH_ASSIGN_OR_RETURN(const size_t read_size, file->ReadAt(offset, bytes));
    bytes.resize(read_size);
    return bytes;
  };
  return AddContent(read, size, std::nullopt, skips_scan, content);
}

Status AddPublishedFile(OriginClient& origin, const TreeReader& reader, const std::string& path,
                        const RevisionRecord& record, bool skips_scan, SelectedContent& content) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath names, ParseTreePath(path));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(record.root));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, reader.LookUpPath(root, names));
  if (file == nullptr) {
    return NotFoundError(
        "revision {} has no such file; name another with --revision, or a copy with --content",
        record.revision);
  }
  if (!file->is_file()) return InvalidArgumentError("it is a {}, not a file", GetTypeName(*file));
  std::pair<ObjectRef, std::string> last_pack;
  const BlockLoader load_block = [&](const BlockRef& block) -> StatusOr<std::string> {
    if (std::exchange(last_pack.first, block.pack) != block.pack) {
      ZENITH_ASSIGN_OR_RETURN(last_pack.second, origin.GetObject(block.pack));
    }
    return last_pack.second.substr(block.pack_offset, block.stored_size);
  };
  const auto read = [&](uint64_t offset, uint64_t length) {
    return ReadFileRange(reader, load_block, *file, offset, length);
  };
  return AddContent(read, file->size, file->content_hash, skips_scan, content);
}

bool CanPurge(const nlohmann::json& status) {
  return status.contains("purge_revision") || status.contains("can_purge");
}

// The hash of the purge list, by Manifest::purge_revision. Names and numbers alone may also be
// those of another repository, or of a purge that the origin has lost.
using PurgeLists = std::map<uint64_t, std::string>;

std::optional<Manifest> FindManifest(const nlohmann::json& status) {
  const auto found = status.find("manifest");
  if (found == status.end() || !found->is_string()) return std::nullopt;
  StatusOr<Manifest> manifest = DecodeManifest(found->get<std::string>());
  return manifest.ok() ? std::optional(*std::move(manifest)) : std::nullopt;
}

// Adds the purge in the manifest of the origin's `status`, if it is later than those of `lists`.
void AddLaterPurge(const nlohmann::json& status, PurgeLists& lists) {
  const std::optional<Manifest> manifest = FindManifest(status);
  if (manifest && manifest->purge_revision > lists.begin()->first) {
    lists[manifest->purge_revision] = manifest->purge_list.hash.ToHex();
  }
}

// A proxy reports a purge for each of its upstreams, and any one of them suffices.
std::string FindProblem(const nlohmann::json& status, const std::string& repository_name,
                        const PurgeLists& lists) {
  if (status.contains("error")) return "no answer: " + SerializeJson(status["error"]);
  if (!CanPurge(status)) return "its software cannot purge";
  const auto has_purged = [&](const nlohmann::json& value) {
    if (!value.contains("repository") || value["repository"] != repository_name ||
        !value.contains("purge_revision") || !value["purge_revision"].is_number_unsigned()) {
      return false;
    }
    const auto list = lists.find(value["purge_revision"].get<uint64_t>());
    if (list == lists.end()) return false;
    if (const std::optional<Manifest> manifest = FindManifest(value)) {
      return manifest->purge_list.hash.ToHex() == list->second;
    }
    // A proxy up to 0.5.0 names no list.
    return !value.contains("purge_list") || value["purge_list"] == list->second;
  };
  const bool is_complete =
      has_purged(status) ||
      (status.contains("upstreams") && std::ranges::any_of(status["upstreams"], has_purged));
  return is_complete ? "" : "in progress, or behind its upstream";
}

}  // namespace

StatusOr<PurgeRequest> MakePurgeRequest(OriginClient& origin, const PurgeSelection& selection) {
  const Manifest& manifest = origin.base_manifest();
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t revision,
      ResolveRevisionName(reader, manifest.revision_index,
                          selection.revision.value_or(std::to_string(manifest.revision))));
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(revision));
  SelectedContent content;
  for (const std::string& path : selection.paths) {
    ZENITH_RETURN_IF_ERROR(
        AddContext(AddPublishedFile(origin, reader, path, record, selection.skips_scan, content),
                   Quote(path)));
  }
  for (const std::string& path : selection.local_paths) {
    ZENITH_RETURN_IF_ERROR(
        AddContext(AddLocalFile(path, selection.skips_scan, content), Quote(path)));
  }
  auto& [request, sharing_fingerprints] = content;
  if (request.fingerprints.CountHashes() + sharing_fingerprints.CountHashes() <=
      kMaxFingerprintCount) {
    for (const auto& [length, hashes] : sharing_fingerprints.hashes()) {
      for (const uint64_t hash : hashes) request.fingerprints.AddHash(length, hash);
    }
  }
  if (EncodePurgeRequest(request).size() > kMaxPurgeMessageBytes) return MakeSearchLimitError();
  return std::move(request);
}

Status CheckPurgeIsRetained(OriginClient& origin, uint64_t revision) {
  if (revision == origin.base_manifest().purge_revision) return OkStatus();
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          RevisionIndex::Open(reader, origin.base_manifest().revision_index));
  return AddContext(index.GetRevision(revision).status(),
                    "unless its revision has expired, the origin may have lost the purge");
}

StatusOr<PurgeProgress> WaitForPurge(const OriginClientOptions& options, OriginClient& origin,
                                     const std::vector<std::string>& other_urls, Duration timeout) {
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  const Manifest& manifest = origin.base_manifest();
  PurgeProgress progress{manifest.purge_revision};
  if (manifest.purge_revision == 0) {
    const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
    ZENITH_ASSIGN_OR_RETURN(const auto purge_list, FindDroppedPurgeList(reader, manifest));
    if (!purge_list) return progress;
    return FailedPreconditionError(
        "an origin before 0.3.0 has dropped the purge list from revision {}; an upgraded origin "
        "restores it after its start",
        manifest.revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string origin_url, FindCurrentOrigin(options.url));
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  ZENITH_ASSIGN_OR_RETURN(const NodeStatus status,
                          FetchNodeStatus(*http, origin_url, {}, options.stop_token));
  ZENITH_ASSIGN_OR_RETURN(const std::string key_list_bytes, origin.GetObject(manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(key_list_bytes));
  ZENITH_ASSIGN_OR_RETURN(std::vector<std::string> urls, ParseOriginUrls(options.url));
  for (const auto* list : {&status.replica_urls, &key_list.replicas.urls, &other_urls}) {
    for (const std::string& text : *list) {
      ZENITH_ASSIGN_OR_RETURN(std::string url, NormalizeUrl(text));
      if (std::ranges::count(urls, url) == 0) urls.push_back(std::move(url));
    }
  }
  PurgeLists lists = {{manifest.purge_revision, manifest.purge_list.hash.ToHex()}};
  bool is_pending = false;
  do {
    ZENITH_ASSIGN_OR_RETURN(const auto statuses, FetchServerStatuses(urls, kStatusTimeout));
    progress.servers.clear();
    is_pending = false;
    for (size_t index = 0; index < urls.size(); ++index) {
      if (urls[index] == origin_url) AddLaterPurge(statuses[index], lists);
    }
    for (size_t index = 0; index < urls.size(); ++index) {
      const nlohmann::json& server = statuses[index];
      progress.servers.push_back(
          {urls[index], FindProblem(server, manifest.repository_name, lists)});
      is_pending |= !progress.servers.back().problem.empty() &&
                    (server.contains("error") || CanPurge(server));
    }
  } while (is_pending && GetMonotonicTime() < deadline &&
           SleepUnlessStopped(kPollInterval, options.stop_token));
  return progress;
}

}  // namespace zenith
