// The options that log, diff, ls and cat share.
#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "publish/repository_browser.h"

namespace zenith {

struct BrowseOptions {
  FetcherOptions fetch;
  PublicKey trusted_root;
  std::optional<std::string> revision;  // A number or a tag.
};

// Adds the replicas' URLs and --trust, for both of which a mount point can stand.
void AddBrowseSourceOptions(Command& command, BrowseOptions& options);

// Returns whether `target`, which is given in place of a URL, names a local directory.
bool IsLocalTarget(const std::string& target, bool has_trusted_key);

// If the URL in `options` is a mount point, takes the sources from that mount, and also the key
// unless `options` has one.
StatusOr<std::unique_ptr<RepositoryBrowser>> OpenBrowser(const BrowseOptions& options);

// Returns the sources that OpenBrowser would use.
StatusOr<FetcherOptions> GetFetcherOptions(const BrowseOptions& options);

// Adds --revision and --tag.
void AddRevisionOptions(Command& command, BrowseOptions& options);

// Returns the root directory of the revision that `options` select.
StatusOr<EntryPtr> LoadSelectedRoot(const RepositoryBrowser& browser, const BrowseOptions& options);

// Returns a fetcher for the replicas of `options`, which must be URLs.
StatusOr<std::unique_ptr<Fetcher>> CreateSourceFetcher(BrowseOptions options);

}  // namespace zenith
