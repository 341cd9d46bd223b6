#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cvmfs/signed_files.h"
#include "http/client.h"

namespace zenith::cvmfs {

inline constexpr char kSystemBlacklistPath[] = "/etc/cvmfs/blacklist";

struct ClientOptions {
  std::string url;
  std::string proxy_url;                 // Empty for none.
  std::vector<std::string> master_keys;  // Of LoadMasterKey.
  // Read for each manifest, like kSystemBlacklistPath, but these must exist.
  std::vector<std::string> blacklist_paths;
  Duration retry_timeout = std::chrono::seconds(30);
};

struct ObjectName {
  // Returns its path below the repository's URL, such as "data/ab/cdef...C".
  std::string GetPath() const;

  friend bool operator==(const ObjectName&, const ObjectName&) = default;

  ContentHash hash;  // Of the stored bytes.
  // "C" for a catalog, "P" for a chunk, "H" for the history, "X" for a certificate.
  std::string_view suffix;
  bool is_compressed = true;
};

// Downloads and verifies the files of a CernVM-FS repository. Calls block, and retry transient
// errors. Thread-safe.
class ObjectClient {
 public:
  // Receives consecutive parts of an object's content, which start again at 0 for a new attempt.
  using ContentSink = std::function<Status(uint64_t offset, std::string_view bytes)>;

  static StatusOr<std::unique_ptr<ObjectClient>> Create(ClientOptions options);

  StatusOr<RepositoryManifest> FetchVerifiedManifest() const;

  // Returns the size of the content, which may not exceed `max_size`. What `write` has received is
  // verified only if this succeeds. Returns kNotFound if the server lacks the object.
  StatusOr<uint64_t> DownloadObject(const ObjectName& name, uint64_t max_size,
                                    const ContentSink& write) const;
  StatusOr<std::string> FetchObject(const ObjectName& name, uint64_t max_size) const;

 private:
  ObjectClient(ClientOptions options, std::unique_ptr<HttpClient> http)
      : options_(std::move(options)), http_(std::move(http)) {}

  HttpClientRequest MakeRequest(const std::string& path, bool bypasses_caches) const;
  StatusOr<HttpClientResponse> SendWithRetries(const HttpClientRequest& request) const;
  StatusOr<std::string> FetchSignedFile(const std::string& name) const;
  StatusOr<uint64_t> AttemptDownload(const ObjectName& name, uint64_t max_size,
                                     const ContentSink& write, bool bypasses_caches) const;

  const ClientOptions options_;
  const std::unique_ptr<HttpClient> http_;
};

}  // namespace zenith::cvmfs
