#include "worker/revision/proxy_discovery.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

#include "base/logging.h"
#include "catalog/tree_reader.h"
#include "fetch/export_fetcher.h"
#include "fetch/latest_manifest.h"
#include "format/block.h"
#include "http/url.h"
#include "worker/privilege/broker_client.h"
#include "worker/revision/proxy_table.h"
#include "worker/revision/record_directory.h"
#include "worker/revision/trust_store.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxTableBytes = kMiB;
// Delays the start of a mount in an outage.
constexpr Duration kTableTimeout = std::chrono::seconds(3);

bool HasAutomaticProxy(const FetcherOptions& options) {
  return std::ranges::any_of(options.proxy_urls, [](const std::string& urls) {
    return std::ranges::count(SplitText(urls, ','), "auto") > 0;
  });
}

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread sets one.
  return value != nullptr ? value : "";
}

// True if $no_proxy names the hosts of all replicas.
bool IsExcludedFromProxy(const FetcherOptions& options) {
  std::string exclusions = GetVariable("no_proxy");
  if (exclusions.empty()) exclusions = GetVariable("NO_PROXY");
  std::ranges::replace(exclusions, ' ', ',');
  const std::string urls = fmt::to_string(fmt::join(options.replica_urls, ","));
  return std::ranges::all_of(SplitText(urls, ','), [&](std::string_view text) {
    const StatusOr<Url> url = ParseUrl(text);
    return !url.ok() || std::ranges::any_of(SplitText(exclusions, ','), [&](std::string_view name) {
      return name == "*" || IsInDomain(url->authority.host, name) ||
             IsInNetwork(url->authority.host, std::string(name));
    });
  });
}

// Like curl, ignores $HTTP_PROXY, which a CGI request can set.
std::optional<std::string> FindEnvironmentProxy(const FetcherOptions& options) {
  const std::string text = GetVariable("http_proxy");
  if (text.empty() || IsExcludedFromProxy(options)) return std::nullopt;
  if (StatusOr<std::string> url = NormalizeUrl(text); url.ok()) return *std::move(url);
  // The value may hold a password.
  LogWarning("$http_proxy is ignored, because it is not an HTTP URL without credentials");
  return std::nullopt;
}

// Returns "" if, and only if, the newest revision has no table.
StatusOr<std::string> FetchTable(FetcherOptions options, const PublicKey& trusted_root,
                                 const VerifiedManifest* previous) {
  options.timeout = std::min(options.timeout, kTableTimeout);
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, Fetcher::Create(options));
  ZENITH_ASSIGN_OR_RETURN(const VerifiedManifest latest,
                          FetchLatestManifest(*fetcher, trusted_root,
                                              {.previous = previous, .timeout = options.timeout}));
  const TreeReader reader([&](const ObjectRef& object) { return fetcher->GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(latest.manifest.root));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr file,
                          reader.LookUpPath(root, TreePath{".zenith-sites", "proxies.json"}));
  if (file == nullptr) return "";
  if (!file->is_file() || file->size > kMaxTableBytes)
    return InvalidArgumentError("it is not a file of at most {}", FormatByteSize(kMaxTableBytes));
  if (file->size == 0) return InvalidArgumentError("it is empty");
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(*file, 0, file->size));
  std::string table(file->size, '\0');
  for (const auto& [file_offset, extent] : extents) {
    if (!extent.block) continue;
    const BlockRef& block = *extent.block;
    ZENITH_ASSIGN_OR_RETURN(const std::string pack, fetcher->GetObject(block.pack));
    ZENITH_ASSIGN_OR_RETURN(
        const std::string content,
        DecodeBlock(block, pack.substr(std::min<size_t>(block.pack_offset, pack.size()),
                                       block.stored_size)));
    table.replace(file_offset, extent.length, content, extent.block_offset, extent.length);
  }
  return table;
}

void UseProxies(FetcherOptions& options, const SiteProxies& proxies) {
  options.proxy_urls = proxies.urls;
  options.backup_proxy_urls = proxies.backup_urls;
}

std::string GetTablePath(const std::string& cache_directory, const PublicKey& trusted_root) {
  return fmt::format("{}/trust/{}.proxies", cache_directory, trusted_root.ToHex().substr(0, 16));
}

}  // namespace

Status ResolveProxies(FetcherOptions& options, const PublicKey& trusted_root,
                      StoredProxyTable* stored_table) {
  if (!HasAutomaticProxy(options)) return OkStatus();
  if (options.proxy_urls != std::vector<std::string>{"auto"} || !options.backup_proxy_urls.empty())
    return InvalidArgumentError("--proxy auto excludes other proxies and --backup-proxy");
  options.proxy_urls.clear();
  ZENITH_ASSIGN_OR_RETURN(const auto store, FindStoreDirectory(options));
  if (store) return OkStatus();
  // The machine may have left the network in which the proxies were found.
  options.allow_direct = true;
  if (const std::optional<std::string> url = FindEnvironmentProxy(options)) {
    LogDebug("using the proxy {} of $http_proxy", *url);
    options.proxy_urls = {*url};
    return OkStatus();
  }
  const HostIdentity host = ReadHostIdentity();
  const VerifiedManifest* previous = nullptr;
  if (stored_table != nullptr) {
    UseProxies(options, SelectSiteProxies(stored_table->text, host).value_or(SiteProxies()));
    if (stored_table->record) previous = &*stored_table->record;
  }
  const StatusOr<std::string> table = FetchTable(options, trusted_root, previous);
  StatusOr<SiteProxies> proxies = SiteProxies();
  if (!table.ok()) proxies = table.status();
  if (table.ok() && !table->empty()) proxies = SelectSiteProxies(*table, host);
  if (!proxies.ok()) {
    LogWarning("cannot use /.zenith-sites/proxies.json, so {}: {}",
               options.proxy_urls.empty() ? "no proxy is used" : "its last version applies",
               proxies.status());
    return OkStatus();
  }
  LogDebug("using the {} proxies of the site {}", proxies->urls.size(), Quote(proxies->site_name));
  UseProxies(options, *proxies);
  if (stored_table != nullptr) stored_table->text = *table;
  return OkStatus();
}

StoredProxyTable LoadProxyTable(const ClientOptions& options) {
  if (!HasAutomaticProxy(options.fetch)) return {};
  const auto file_system = MakeCacheFileSystem(options.cache_directory);
  const std::string path = GetTablePath(options.cache_directory, options.trusted_root);
  StoredProxyTable table = {ReadFile(*file_system, path, kMaxTableBytes).value_or("")};
  if (table.text.empty()) return table;
  const RecordDirectories own = SelectRecordDirectories(*file_system, options);
  std::vector<std::string> directories = ListOtherRecordDirectories(*file_system, options, own);
  directories.insert(directories.end(), {own.mount, own.repository});
  for (const std::string& directory : directories) {
    auto record = TrustStore(*file_system, directory + "/trust", options.trusted_root).Load();
    if (record.ok() && IsNewerRecord(*record, table.record)) table.record = *std::move(record);
  }
  return table;
}

void SaveProxyTable(const std::string& table, const std::string& cache_directory,
                    const PublicKey& trusted_root) {
  const auto file_system = MakeCacheFileSystem(cache_directory);
  const std::string path = GetTablePath(cache_directory, trusted_root);
  file_system->CreateDirectories(GetParentPath(path)).IgnoreError();
  const auto file = file_system->OpenFile(path, OpenMode::kTruncate);
  if (file.ok()) (*file)->WriteAt(0, table).IgnoreError();
}

}  // namespace zenith
