// Recognizes changes that are more likely a mistake than an intention, such as those of an unset
// shell variable or a failed build. docs/guards.md states the rules.
#pragma once

#include <set>
#include <vector>

#include "format/change_set.h"
#include "format/manifest.h"
#include "publish/review/change_summary.h"
#include "publish/review/guard_rules.h"

namespace zenith {

// What the command line reveals about the user's intention.
struct LossGuardOptions {
  // Parses a path argument, which must not be empty, and adds it to `incomplete_paths` if it has an
  // empty component, as "nightly/$UNSET" does.
  StatusOr<TreePath> ParseTargetPath(std::string_view text);
  // True for the root and for `incomplete_paths`.
  bool MayBeIncomplete(const TreePath& path) const;
  bool Allows(GuardRule rule) const { return allowed_rules.Contains(rule); }
  bool AllowsAllRules() const { return allowed_rules == GuardRuleSet::MakeAll(); }

  GuardRuleSet allowed_rules;
  std::vector<TreePath> incomplete_paths;
  std::vector<TreePath> absolute_paths;  // Given with a leading slash, as a local path would be.
  // Replaced from a pipe, which does not carry the exit code of `tar c bin missing`.
  std::vector<TreePath> piped_paths;
  // The former paths of the directories that a transaction has renamed.
  std::set<TreePath> renamed_paths;
  bool rolls_back_to_tag = false;
};

// Returns a sentence about what `change` would lose at the path of `operation`, and adds the rules
// that forbid it to `violated_rules`. Returns "" if `options` allow it. `head` is the revision of
// change.before.
StatusOr<std::string> DescribeLoss(const TreeChange& change, const Manifest& head,
                                   const Operation& operation, const LossGuardOptions& options,
                                   GuardRuleSet& violated_rules);

}  // namespace zenith
