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

// Adds --revision and --tag.
void AddRevisionOptions(Command& command, BrowseOptions& options);

// Returns the root directory of the revision that `options` select.
StatusOr<EntryPtr> LoadSelectedRoot(const RepositoryBrowser& browser, const BrowseOptions& options);

}  // namespace zenith
