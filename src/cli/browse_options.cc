#include "cli/browse_options.h"

namespace zenith {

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
