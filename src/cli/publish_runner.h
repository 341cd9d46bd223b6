// The options, progress and summary of the subcommands that upload content.
#pragma once

#include <optional>
#include <vector>

#include "cli/commit_output.h"
#include "publish/publisher.h"

namespace zenith {

struct PublishRunOptions {
  CommitOptions commit;
  PublishOptions publish;  // RunPublish sets its changes.
  bool quiet = false;
  bool omits_uploads = false;  // The change is committed already, and only awaits its confirmation.
  std::vector<PathChange> further_changes;  // From --add, --symlink and --remove.
};

// Adds the options for threads, compression and sizes.
void AddTuningOptions(Command& command, PublishOptions& options);
// Adds the options of `zenith publish` other than SOURCE, --path, --overlay, --base-revision and
// those of AddCommitOptions.
void AddPublishOptions(Command& command, PublishRunOptions& options);
Status ValidateFilterOptions(const PublishRunOptions& options);

// Publishes `main_change` and options.further_changes, prints the summary, and returns the exit
// code.
StatusOr<int> RunPublish(PublishRunOptions& options, const std::optional<PathChange>& main_change);

}  // namespace zenith
