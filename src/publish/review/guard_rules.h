// The named rules by which a command refuses a change, and the set that the user has allowed.
// docs/guards.md describes them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace zenith {

enum class GuardRule : uint8_t {
  kEmptyDirectory,
  kRemoveSubdirectories,
  kChangeType,
  kPipeRemoval,
  kTrailingSlash,
  kRemoveRoot,
  kWideRollback,
  kBrokenSymlink,
  kOverwrite,
  kMissingPath,
  kIncompleteArchive,
  kWhiteoutFile,
  kPrivateTop,
  kUnknownAcl,
  kPurgedContent,
  kUnsupportedEntry,
  kRestrictedRepository,
  kDiscardWork,
  kRepeatWork,
  kRebaseOverwrite,
  kRebaseOwner,
  kRebaseLinks,
};

std::string_view GetRuleName(GuardRule rule);
// Returns the names of all rules, separated by ", ".
std::string FormatRuleNames();
// Returns the option that allows `rule`, such as "--allow change-type".
std::string FormatAllowOption(GuardRule rule);

class GuardRuleSet {
 public:
  static GuardRuleSet MakeAll();

  void AddRule(GuardRule rule) { bits_ |= GetBit(rule); }
  // Adds the comma-separated `names`. The error for an unknown one lists the rules.
  Status AddNamedRules(std::string_view names);
  bool Contains(GuardRule rule) const { return (bits_ & GetBit(rule)) != 0; }
  // Returns the option that allows these rules, such as "--allow change-type,pipe-removal".
  std::string FormatAllowOption() const;

  friend bool operator==(const GuardRuleSet&, const GuardRuleSet&) = default;

 private:
  static uint32_t GetBit(GuardRule rule) { return uint32_t{1} << static_cast<int>(rule); }

  uint32_t bits_ = 0;
};

}  // namespace zenith
