// Signs and commits the next key list, for the subcommands that take the root key.
#pragma once

#include <functional>
#include <optional>

#include "cli/commit_output.h"
#include "format/key_list.h"

namespace zenith {

struct KeyListChange {
  KeyList list;           // Initially the unchanged successor of the current list.
  uint64_t revision = 0;  // The highest that a genuine manifest may have so far.
  std::optional<PrivateKey> new_root_key;
};
using KeyListEdit = std::function<Status(KeyListChange&)>;

// Prints the result and returns the exit code. Calls `edit` again after a concurrent commit.
StatusOr<int> ChangeKeyList(const CommitOptions& options, const KeyListEdit& edit);

}  // namespace zenith
