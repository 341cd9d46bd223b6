// The query for the symlinks that lead into given paths from outside them. The origin answers it
// from an index, because a publisher cannot read a whole large tree.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "format/change_set.h"

namespace zenith {

inline constexpr size_t kMaxLinkQueryKeyCount = 500'000;
inline constexpr size_t kLinkQueryPathBytes = 2
                                              << 20;  // A query ends with the path that passes it.

struct IncomingLinkQuery {
  bool operator==(const IncomingLinkQuery&) const = default;

  std::vector<TreePath> paths;
  // Unless empty, a link's target must also have a name with one of these ComputeLinkKey values.
  std::vector<uint32_t> name_keys;
};

uint32_t ComputeLinkKey(std::string_view text);

// Returns the paths that a symlink in `directory` names if `target` passes no other symlink. Like
// LinkResolver, it ends at a variable, and reads an absolute target from each possible top name.
std::vector<TreePath> ListLexicalTargets(const TreePath& directory, std::string_view target);

std::string EncodeIncomingLinkQuery(const IncomingLinkQuery& query);
StatusOr<IncomingLinkQuery> DecodeIncomingLinkQuery(std::string_view bytes);
std::string EncodeLinkPaths(const std::vector<TreePath>& paths);
StatusOr<std::vector<TreePath>> DecodeLinkPaths(std::string_view bytes);

}  // namespace zenith
