#include "cvmfs/object_client.h"

#include <thread>

#include "base/file_system.h"
#include "base/text.h"
#include "cvmfs/inflater.h"

namespace zenith::cvmfs {
namespace {

constexpr uint64_t kMaxSignedFileBytes = kMiB;
// A larger object is fetched in ranges of this size.
constexpr uint64_t kRangeBytes = 32 * kMiB;
constexpr uint64_t kMaxResponseBytes = 256 * kMiB;  // For a server that ignores ranges.
constexpr int kPartialContentStatus = 206;
constexpr int kRangeNotSatisfiableStatus = 416;
constexpr std::chrono::milliseconds kFirstRetryDelay{50};
constexpr std::chrono::milliseconds kMaxRetryDelay{2000};

bool IsTransient(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsInternal(status) || absl::IsResourceExhausted(status);
}

// More than zlib adds to content that it cannot compress.
uint64_t GetMaxStoredSize(uint64_t content_size) { return content_size + content_size / 8 + kKiB; }

}  // namespace

std::string ObjectName::GetPath() const {
  const std::string digits = hash.ToString();
  return fmt::format("data/{}/{}{}", digits.substr(0, 2), digits.substr(2), suffix);
}

StatusOr<std::unique_ptr<ObjectClient>> ObjectClient::Create(ClientOptions options) {
  // Every byte is verified, and Stratum 1 servers redirect to content delivery networks.
  ZENITH_ASSIGN_OR_RETURN(
      auto http, HttpClient::Create({.check_redirect = [](const Url&) { return OkStatus(); }}));
  while (options.url.ends_with('/')) options.url.pop_back();
  return std::unique_ptr<ObjectClient>(new ObjectClient(std::move(options), std::move(http)));
}

HttpClientRequest ObjectClient::MakeRequest(const std::string& path, bool bypasses_caches) const {
  HttpClientRequest request{.url = options_.url + '/' + path, .proxy_url = options_.proxy_url};
  if (bypasses_caches) request.headers.Set("Cache-Control", "no-cache");
  return request;
}

StatusOr<HttpClientResponse> ObjectClient::SendWithRetries(const HttpClientRequest& request) const {
  std::optional<MonotonicTime> deadline;
  for (auto delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    StatusOr<HttpClientResponse> response = http_->Send(request);
    if (response.ok() && response->status == kRangeNotSatisfiableStatus && request.range) {
      return HttpClientResponse{.status = kPartialContentStatus};
    }
    const Status status =
        response.ok() ? AddContext(response->ToStatus(), request.url) : response.status();
    if (status.ok()) return response;
    if (!deadline) deadline = GetMonotonicTime() + options_.retry_timeout;
    if (!IsTransient(status) || GetMonotonicTime() >= *deadline) return status;
    std::this_thread::sleep_for(delay);
  }
}

StatusOr<std::string> ObjectClient::FetchSignedFile(const std::string& name) const {
  HttpClientRequest request = MakeRequest(name, /*bypasses_caches=*/true);
  request.max_response_bytes = kMaxSignedFileBytes;
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendWithRetries(request));
  return std::move(response.body);
}

StatusOr<RepositoryManifest> ObjectClient::FetchVerifiedManifest() const {
  ZENITH_ASSIGN_OR_RETURN(const std::string manifest_bytes, FetchSignedFile(".cvmfspublished"));
  ZENITH_ASSIGN_OR_RETURN(const std::string whitelist_bytes, FetchSignedFile(".cvmfswhitelist"));
  StatusOr<RepositoryManifest> manifest = ParseManifest(manifest_bytes);
  const StatusOr<Whitelist> whitelist = ParseWhitelist(whitelist_bytes);
  ZENITH_RETURN_IF_ERROR(AddContext(manifest.status(), options_.url + "/.cvmfspublished"));
  ZENITH_RETURN_IF_ERROR(AddContext(whitelist.status(), options_.url + "/.cvmfswhitelist"));
  ZENITH_RETURN_IF_ERROR(VerifyWhitelist(*whitelist, options_.master_keys, GetUnixSeconds()));
  ZENITH_ASSIGN_OR_RETURN(const std::string certificate,
                          FetchObject({manifest->certificate, "X"}, kMaxSignedFileBytes));
  ZENITH_RETURN_IF_ERROR(VerifyManifest(*manifest, *whitelist, certificate));
  const auto apply_blacklist = [&](const std::string& path) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::string text,
                            ReadFile(GetRealFileSystem(), path, kMaxSignedFileBytes));
    return AddContext(ApplyBlacklist(text, certificate, *manifest), path);
  };
  if (const Status status = apply_blacklist(kSystemBlacklistPath); !absl::IsNotFound(status))
    ZENITH_RETURN_IF_ERROR(status);
  for (const std::string& path : options_.blacklist_paths)
    ZENITH_RETURN_IF_ERROR(apply_blacklist(path));
  return manifest;
}

StatusOr<uint64_t> ObjectClient::AttemptDownload(const ObjectName& name, uint64_t max_size,
                                                 const ContentSink& write,
                                                 bool bypasses_caches) const {
  uint64_t size = 0;
  const auto write_content = [&](std::string_view bytes) {
    if (bytes.size() > max_size - size) return DataLossError("it has over {} bytes", max_size);
    return write(std::exchange(size, size + bytes.size()), bytes);
  };
  HttpClientRequest request = MakeRequest(name.GetPath(), bypasses_caches);
  const uint64_t max_stored_size = GetMaxStoredSize(max_size);
  request.max_response_bytes = kMaxResponseBytes;
  ContentHasher hasher(name.hash.algorithm);
  Inflater inflater;
  for (uint64_t offset = 0;; offset += kRangeBytes) {
    if (offset > max_stored_size) return DataLossError("it has over {} bytes", max_size);
    if (max_stored_size > kRangeBytes) request.range = ByteRange{offset, kRangeBytes};
    ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response, SendWithRetries(request));
    // A cache may honor one range, and answer the next with the whole object.
    const std::string_view body = std::string_view(response.body)
                                      .substr(response.status == kPartialContentStatus
                                                  ? 0
                                                  : std::min(offset, response.body.size()));
    hasher.Update(body);
    ZENITH_RETURN_IF_ERROR(name.is_compressed ? inflater.Inflate(body, write_content)
                                              : write_content(body));
    if (response.status != kPartialContentStatus || response.body.size() < kRangeBytes) break;
  }
  ZENITH_ASSIGN_OR_RETURN(const ContentHash hash, hasher.Finish());
  if (hash != name.hash) return DataLossError("its bytes have the hash {}", hash.ToString());
  if (name.is_compressed && !inflater.is_finished()) return DataLossError("it is truncated");
  return size;
}

StatusOr<uint64_t> ObjectClient::DownloadObject(const ObjectName& name, uint64_t max_size,
                                                const ContentSink& write) const {
  StatusOr<uint64_t> size = AttemptDownload(name, max_size, write, /*bypasses_caches=*/false);
  if (!absl::IsDataLoss(size.status())) return size;
  size = AttemptDownload(name, max_size, write, /*bypasses_caches=*/true);
  if (!absl::IsDataLoss(size.status())) return size;
  return DataLossError("{}/{} is corrupt: {}", options_.url, name.GetPath(), size.status());
}

StatusOr<std::string> ObjectClient::FetchObject(const ObjectName& name, uint64_t max_size) const {
  std::string content;
  content.reserve(max_size);
  const auto append = [&](uint64_t offset, std::string_view bytes) {
    content.resize(offset);
    content.append(bytes);
    return OkStatus();
  };
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, DownloadObject(name, max_size, append));
  content.resize(size);
  return content;
}

}  // namespace zenith::cvmfs
