// Gives `--proxy auto` its meaning. See docs/roaming.md.
#pragma once

#include <string>

#include "base/signing.h"
#include "fetch/fetcher_options.h"

namespace zenith {

// If `options` has the proxy "auto", replaces it with the proxy in $http_proxy, or else with those
// that the repository's table lists for this machine, or else with none, and allows direct
// requests. Otherwise does nothing. Fails only for conflicting options. Blocks for a few seconds
// at most, unless a source keeps sending data.
//
// Unless `stored_table` is null, it holds the last table or "", and receives the current one. The
// last table selects the proxies through which the current one is fetched, and serves without it.
Status ResolveProxies(FetcherOptions& options, const PublicKey& trusted_root,
                      std::string* stored_table = nullptr);

// These keep `stored_table` in a mount's cache, if `options` has the proxy "auto". A lost table
// costs only the proxies, so they report no error.
std::string LoadProxyTable(const FetcherOptions& options, const std::string& cache_directory,
                           const PublicKey& trusted_root);
void SaveProxyTable(const std::string& table, const std::string& cache_directory,
                    const PublicKey& trusted_root);

}  // namespace zenith
