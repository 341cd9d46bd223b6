#include "cli/browse_options.h"

#include <filesystem>

#include "cli/client_options.h"
#include "worker/job/mounted_path.h"
#include "worker/revision/proxy_discovery.h"

namespace zenith {
namespace {

// A SymlinkMapper that resolves a target as the mount does.
std::optional<std::string> MapMountedTarget(const MountedPath& mounted, const std::string& stored) {
  std::string target = mounted.variants.ExpandTarget(stored);
  if (!target.starts_with('/')) return target;
  if (!(target + '/').starts_with(mounted.mount_point + '/')) return std::nullopt;
  return '/' + target.substr(mounted.mount_point.size());
}

// Returns the mount that stands for the URL of `options`, with the other options applied.
StatusOr<MountedPath> LocateSourceMount(const BrowseOptions& options) {
  const std::string& target = options.fetch.replica_urls.front();
  ZENITH_ASSIGN_OR_RETURN(MountedPath mounted, LocateInMount(target));
  if (!mounted.path.empty()) {
    return InvalidArgumentError("{} is not a mount point; give {}, and the path separately",
                                Quote(target), Quote(mounted.mount_point));
  }
  FetcherOptions& fetch = mounted.options.fetch;
  fetch.timeout = options.fetch.timeout;
  fetch.allow_direct |= options.fetch.allow_direct;
  if (!options.fetch.proxy_urls.empty()) fetch.proxy_urls = options.fetch.proxy_urls;
  if (!options.fetch.backup_proxy_urls.empty()) {
    fetch.backup_proxy_urls = options.fetch.backup_proxy_urls;
  }
  return mounted;
}

StatusOr<std::unique_ptr<RepositoryBrowser>> OpenWithProxies(FetcherOptions fetch,
                                                             const PublicKey& trusted_root) {
  ZENITH_RETURN_IF_ERROR(ResolveProxies(fetch, trusted_root));
  fetch.is_inspection = true;
  return RepositoryBrowser::Open(std::move(fetch), trusted_root);
}

}  // namespace

bool IsLocalTarget(const std::string& target, bool has_trusted_key) {
  // If `has_trusted_key`, a bare name is a host even if a directory of that name exists.
  std::error_code error;
  return target.starts_with('/') || target.starts_with('.') ||
         (!has_trusted_key && std::filesystem::exists(target, error));
}

void AddBrowseSourceOptions(Command& command, BrowseOptions& options) {
  Option& trust = AddSourceOptions(command, options.fetch, options.trusted_root);
  trust.required = false;
  trust.description += "; not needed with a mount point in place of the URL";
  command.SetValidator([&options] {
    if (options.trusted_root != PublicKey() ||
        IsLocalTarget(options.fetch.replica_urls.front(), false))
      return OkStatus();
    return InvalidArgumentError("--trust is required with a URL");
  });
}

StatusOr<FetcherOptions> GetFetcherOptions(const BrowseOptions& options) {
  FetcherOptions fetch = options.fetch;
  PublicKey trusted_root = options.trusted_root;
  if (IsLocalTarget(fetch.replica_urls.front(), trusted_root != PublicKey())) {
    ZENITH_ASSIGN_OR_RETURN(const MountedPath mounted, LocateSourceMount(options));
    fetch = mounted.options.fetch;
    trusted_root = mounted.options.trusted_root;
  }
  ZENITH_RETURN_IF_ERROR(ResolveProxies(fetch, trusted_root));
  return fetch;
}

StatusOr<std::unique_ptr<RepositoryBrowser>> OpenBrowser(const BrowseOptions& options) {
  const std::string& target = options.fetch.replica_urls.front();
  const bool has_trusted_key = options.trusted_root != PublicKey();
  if (!IsLocalTarget(target, has_trusted_key))
    return OpenWithProxies(options.fetch, options.trusted_root);
  ZENITH_ASSIGN_OR_RETURN(const MountedPath mounted, LocateSourceMount(options));
  const PublicKey& trusted_root =
      has_trusted_key ? options.trusted_root : mounted.options.trusted_root;
  ZENITH_ASSIGN_OR_RETURN(auto browser, OpenWithProxies(mounted.options.fetch, trusted_root));
  browser->set_symlink_mapper(std::bind_front(MapMountedTarget, mounted));
  return browser;
}

StatusOr<std::unique_ptr<Fetcher>> CreateSourceFetcher(BrowseOptions options) {
  ZENITH_RETURN_IF_ERROR(ResolveProxies(options.fetch, options.trusted_root));
  return Fetcher::Create(std::move(options.fetch));
}

void AddRevisionOptions(Command& command, BrowseOptions& options) {
  const auto store = [&options](const std::string& name) {
    if (options.revision) return InvalidArgumentError("give only one of --revision and --tag");
    options.revision = name;
    return OkStatus();
  };
  command.AddCustomOption("--revision", "N", "Read this revision, not the current one", store);
  command.AddCustomOption("--tag", "NAME", "Read the revision with this tag", store);
}

StatusOr<EntryPtr> LoadSelectedRoot(const RepositoryBrowser& browser,
                                    const BrowseOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, browser.ResolveRevision(options.revision));
  return browser.LoadRevisionRoot(revision);
}

}  // namespace zenith
