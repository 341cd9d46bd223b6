// Gives `--proxy auto` its meaning. See docs/roaming.md.
#pragma once

#include <optional>
#include <string>

#include "base/signing.h"
#include "fetch/fetcher_options.h"
#include "format/trust.h"
#include "worker/client_options.h"

namespace zenith {

struct StoredProxyTable {
  std::string text;  // The last table, or "".
  // The newest manifest of the mounts that share the table. No older one's table replaces `text`.
  std::optional<VerifiedManifest> record;
};

// If `options` has the proxy "auto", replaces it with the proxy in $http_proxy, or else with those
// that the repository's table lists for this machine, or else with none, and allows direct
// requests. Otherwise does nothing. Fails only for conflicting options. Blocks for a few seconds
// at most, unless a source keeps sending data.
//
// Unless `stored_table` is null, it holds the last table, and receives the current one. The last
// table selects the proxies through which the current one is fetched, and serves without it.
Status ResolveProxies(FetcherOptions& options, const PublicKey& trusted_root,
                      StoredProxyTable* stored_table = nullptr);

// These keep `stored_table` in a mount's cache, if `options` has the proxy "auto". A lost table
// costs only the proxies, so they report no error.
StoredProxyTable LoadProxyTable(const ClientOptions& options);
void SaveProxyTable(const std::string& table, const std::string& cache_directory,
                    const PublicKey& trusted_root);

}  // namespace zenith
