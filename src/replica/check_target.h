// What `zenith check` does: verify a repository's directory, or all that a server serves.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/signing.h"
#include "replica/integrity_check.h"

namespace zenith {

struct CheckTargetOptions {
  // Unset: the manifest is checked against the root key that its own key list names.
  std::optional<PublicKey> trusted_root;
  // For a directory only.
  std::vector<std::string> repair_urls;
  bool skip_pack_content = false;
  // Called on several threads at once, for each object that was absent, corrupt or unreadable.
  std::function<void(const Hash&, const Status& error, const Status& repair)> report_error;
  std::function<void(const CheckReport&)> report_progress;
};

struct CheckResult {
  uint64_t revision = 0;
  CheckReport report;
};

// A server may be running on `directory`. Writes only to repair.
StatusOr<CheckResult> CheckDirectory(const std::string& directory,
                                     const CheckTargetOptions& options);

// Downloads every object. A Zenith server repairs what it finds corrupt as it serves it.
StatusOr<CheckResult> CheckServer(const std::string& url, const CheckTargetOptions& options);

}  // namespace zenith
