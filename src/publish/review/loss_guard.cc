#include "publish/review/loss_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "catalog/tree_shape.h"
#include "publish/review/path_difference.h"
#include "publish/review/rollback_scope.h"

namespace zenith {
namespace {

using Type = Operation::Type;

// What a rule examines. The entry at the operation's path existed before.
struct RuleInput : PathDifference {
  bool IsRemoval() const { return operation.type == Type::kRemove; }
  bool ChangesType() const { return after != nullptr && after->type != before->type; }

  const TreeChange& target;
  const Manifest& head;
  const Operation& operation;
  const LossGuardOptions& options;
};

// Each of these returns the rest of a sentence whose subject is the path, or "" if its rule holds.

StatusOr<std::string> DescribeRootRemoval(const RuleInput& input) {
  const Operation& operation = input.operation;
  // A copy to its own path is a rollback, which has its own rule.
  const bool is_copy = operation.type == Type::kCopy && operation.source_path != operation.path;
  const bool is_replaced =
      (operation.type == Type::kPut || is_copy) && input.loses_most_subdirectories;
  return (input.IsRemoval() || is_replaced) && operation.path.empty() ? "is the whole tree" : "";
}

StatusOr<std::string> DescribeEmptiedDirectory(const RuleInput& input) {
  return !input.IsRemoval() && input.is_emptied ? "would be left without any file" : "";
}

StatusOr<std::string> DescribeTypeChange(const RuleInput& input) {
  if (!input.ChangesType()) return "";
  return fmt::format("is a {}, and would become a {}", GetTypeName(*input.before),
                     GetTypeName(*input.after));
}

StatusOr<std::string> DescribeWideRollback(const RuleInput& input) {
  const Operation& operation = input.operation;
  if (operation.type != Type::kCopy || !input.options.MayBeIncomplete(operation.path)) return "";
  ZENITH_ASSIGN_OR_RETURN(
      const bool is_too_wide,
      UndoesUnrelatedWork(input.target, input.head, operation, input.options.rolls_back_to_tag));
  return is_too_wide ? "would lose all later work, whereas --path can restore a single release"
                     : "";
}

// The rules above cover a directory that is emptied or gets another type.
StatusOr<std::string> DescribeLostSubdirectories(const RuleInput& input) {
  const bool is_covered = input.IsRemoval() || input.is_emptied || input.ChangesType();
  if (is_covered) return "";
  if (input.loses_most_subdirectories) return "would lose most of its subdirectories";
  ZENITH_ASSIGN_OR_RETURN(const auto suffix, FindDirectoryThatLosesReleases(input.target));
  if (!suffix) return "";
  return fmt::format("would lose most of the releases in {}",
                     Quote(FormatTreePath(JoinTreePaths(input.operation.path, *suffix))));
}

StatusOr<std::string> DescribePipeRemoval(const RuleInput& input) {
  if (std::ranges::count(input.options.piped_paths, input.operation.path) == 0) return "";
  ChangeSummary summary;
  ZENITH_RETURN_IF_ERROR(SummarizeChange(input.target, {TreePath()}, summary));
  return summary.removed_count > 0
             ? "would lose entries, and the program that wrote to the pipe may have failed"
             : "";
}

// Also applies to a replacement, so that a job which allows another rule for "nightly/$DAY" cannot
// replace all nightlies.
StatusOr<std::string> DescribeTrailingSlash(const RuleInput& input) {
  const Operation& operation = input.operation;
  if (std::ranges::count(input.options.incomplete_paths, operation.path) == 0 ||
      operation.path.empty()) {
    return "";
  }
  ZENITH_ASSIGN_OR_RETURN(const auto parts, CountSubdirectories(input.target.reader, input.before));
  // Any subdirectory without a standard name may be a package.
  if (parts.has_software_part && parts.installation_part_count == parts.count) return "";
  // Each release may be one file, such as a container image.
  const bool loses_files = parts.other_entry_count > 1 && (input.is_emptied || input.ChangesType());
  if (!input.loses_most_subdirectories && !loses_files) return "";
  return fmt::format(
      "has several {}, and its trailing or doubled slash may come from an unset variable",
      input.loses_most_subdirectories ? "subdirectories" : "files");
}

struct LossRule {
  GuardRule rule;
  StatusOr<std::string> (*describe_violation)(const RuleInput&);
};

constexpr auto kLossRules = std::to_array<LossRule>({
    {GuardRule::kRemoveRoot, DescribeRootRemoval},
    {GuardRule::kEmptyDirectory, DescribeEmptiedDirectory},
    {GuardRule::kChangeType, DescribeTypeChange},
    {GuardRule::kWideRollback, DescribeWideRollback},
    {GuardRule::kRemoveSubdirectories, DescribeLostSubdirectories},
    {GuardRule::kPipeRemoval, DescribePipeRemoval},
    {GuardRule::kTrailingSlash, DescribeTrailingSlash},
});

// False if `operation` is acceptable whatever the trees hold.
bool NeedsCheck(const Operation& operation, const LossGuardOptions& options) {
  if (options.AllowsAllRules()) return false;
  if (operation.type == Type::kRemove) return options.MayBeIncomplete(operation.path);
  if (operation.type == Type::kCopy) return operation.overwrite && !IsReplacementMark(operation);
  return operation.type == Type::kPut || operation.type == Type::kMerge;
}

}  // namespace

StatusOr<TreePath> LossGuardOptions::ParseTargetPath(std::string_view text) {
  if (text.empty()) return InvalidArgumentError("the path is empty; write / for the root");
  ZENITH_ASSIGN_OR_RETURN(TreePath path, ParseTreePath(text));
  if (text.starts_with('/')) absolute_paths.push_back(path);
  if (text.ends_with('/') || text.ends_with("/.") || text.find("//") != std::string_view::npos) {
    incomplete_paths.push_back(path);
  }
  return path;
}

bool LossGuardOptions::MayBeIncomplete(const TreePath& path) const {
  return path.empty() || std::ranges::count(incomplete_paths, path) != 0;
}

StatusOr<std::string> DescribeLoss(const TreeChange& change, const Manifest& head,
                                   const Operation& operation, const LossGuardOptions& options,
                                   GuardRuleSet& violated_rules) {
  if (!NeedsCheck(operation, options)) return "";
  ZENITH_ASSIGN_OR_RETURN(const TreeChange target, change.SelectSubtree(operation.path));
  if (target.before == nullptr) return "";
  ZENITH_ASSIGN_OR_RETURN(PathDifference difference,
                          ComputePathDifference(target, operation, options.renamed_paths));
  const RuleInput input{std::move(difference), target, head, operation, options};
  std::vector<std::string> violations;
  for (const auto& [rule, describe_violation] : kLossRules) {
    if (options.Allows(rule)) continue;
    ZENITH_ASSIGN_OR_RETURN(const std::string violation, describe_violation(input));
    if (violation.empty()) continue;
    violated_rules.AddRule(rule);
    violations.push_back(fmt::format("{} (rule {})", violation, GetRuleName(rule)));
  }
  if (violations.empty()) return "";
  ChangeSummary summary;
  ZENITH_RETURN_IF_ERROR(SummarizeChange(change, {operation.path}, summary));
  const PathSample& paths =
      summary.removed_paths.GetCount() > 0 ? summary.removed_paths : summary.modified_paths;
  return fmt::format("{} {}: {} entries would be removed and {} modified, in {}",
                     Quote(FormatTreePath(operation.path)), fmt::join(violations, ", and "),
                     summary.removed_count, summary.modified_count, paths.FormatPaths());
}

}  // namespace zenith
