#include "publish/review/guard_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/text.h"

namespace zenith {
namespace {

using enum GuardRule;

struct NamedRule {
  GuardRule rule;
  std::string_view name;
};

constexpr auto kRules = std::to_array<NamedRule>({
    {kEmptyDirectory, "empty-directory"},
    {kRemoveSubdirectories, "remove-subdirectories"},
    {kChangeType, "change-type"},
    {kPipeRemoval, "pipe-removal"},
    {kTrailingSlash, "trailing-slash"},
    {kRemoveRoot, "remove-root"},
    {kWideRollback, "wide-rollback"},
    {kBrokenSymlink, "broken-symlink"},
    {kOverwrite, "overwrite"},
    {kMissingPath, "missing-path"},
    {kIncompleteArchive, "incomplete-archive"},
    {kWhiteoutFile, "whiteout-file"},
    {kPrivateTop, "private-top"},
    {kUnknownAcl, "unknown-acl"},
    {kPurgedContent, "purged-content"},
    {kUnsupportedEntry, "unsupported-entry"},
    {kRestrictedRepository, "restricted-repository"},
    {kDiscardWork, "discard-work"},
    {kRepeatWork, "repeat-work"},
    {kRebaseOverwrite, "rebase-overwrite"},
    {kRebaseOwner, "rebase-owner"},
    {kRebaseLinks, "rebase-links"},
});

std::string JoinNames(const GuardRuleSet& rules, std::string_view separator) {
  std::vector<std::string_view> names;
  for (const auto& [rule, name] : kRules) {
    if (rules.Contains(rule)) names.push_back(name);
  }
  return fmt::format("{}", fmt::join(names, separator));
}

}  // namespace

std::string_view GetRuleName(GuardRule rule) {
  return std::ranges::find(kRules, rule, &NamedRule::rule)->name;
}

std::string FormatRuleNames() { return JoinNames(GuardRuleSet::MakeAll(), ", "); }

std::string FormatAllowOption(GuardRule rule) {
  return fmt::format("--allow {}", GetRuleName(rule));
}

GuardRuleSet GuardRuleSet::MakeAll() {
  GuardRuleSet rules;
  for (const NamedRule& named : kRules) rules.AddRule(named.rule);
  return rules;
}

Status GuardRuleSet::AddNamedRules(std::string_view names) {
  for (const std::string_view name : SplitText(names, ',')) {
    const auto* const found = std::ranges::find(kRules, name, &NamedRule::name);
    if (found == kRules.end()) {
      return InvalidArgumentError("unknown rule {}; the rules are {}", Quote(name),
                                  FormatRuleNames());
    }
    AddRule(found->rule);
  }
  return OkStatus();
}

std::string GuardRuleSet::FormatAllowOption() const { return "--allow " + JoinNames(*this, ","); }

}  // namespace zenith
