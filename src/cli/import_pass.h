// One comparison with a CernVM-FS repository, and the commits that follow from it.
#pragma once

#include <string>
#include <vector>

#include "cli/publish_runner.h"
#include "cvmfs/object_client.h"

namespace zenith::cvmfs {

struct ImportOptions {
  PublishRunOptions run;
  ClientOptions client;
  TreePath path;
  bool follows = false;
  bool has_tags = false;
  Duration interval = std::chrono::seconds(60);
  int connection_count = 64;
  uint64_t checkpoint_bytes = 8 * kGiB;
};

struct ImportResult {
  int exit_code = 0;  // kExitUnconfirmed if any commit other than a checkpoint was unconfirmed.
  std::vector<std::string> problems;  // See ImportPlan.
};

// If `repeats_last_commit`, waits for the confirmation of an import that has ended without one.
StatusOr<ImportResult> RunImportPass(const ImportOptions& options, const ObjectClient& client,
                                     bool repeats_last_commit);

}  // namespace zenith::cvmfs
