// Finds symlinks such as `latest` that a change would leave without a release behind them.
// docs/guards.md states the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "format/change_set.h"
#include "format/manifest.h"
#include "publish/review/change_summary.h"
#include "publish/review/incoming_links.h"

namespace zenith {

enum class LinkSearch {
  // The written paths, what a merge or overlay changes below them, and the links in the directories
  // above those.
  kAboveWrittenPaths,
  // Also links to directories below the written paths, at a cost that follows the difference,
  // and, if an entry is removed, links elsewhere.
  kWholeChange,
};

// Returns the paths of the links that an IncomingLinkQuery selects, or kFailedPrecondition if they
// cannot all be found.
using IncomingLinkFinder = std::function<StatusOr<std::vector<TreePath>>(const IncomingLinkQuery&)>;

std::string DescribeBrokenLink(const TreePath& path, const Entry& link);

// Returns a sentence about a link that leads to no file after `change`, the result of `operations`,
// and that either did so before or is what an operation writes. Returns nullopt if it finds none.
// `find_incoming_links`, if set, completes the search in a tree that is too large to read.
StatusOr<std::optional<std::string>> FindBrokenLink(
    const TreeChange& change, std::span<const Operation> operations, LinkSearch search,
    const IncomingLinkFinder& find_incoming_links = nullptr);

struct SearchedTree {
  ListingPtr listing;  // Of its top directory.
  // The symlinks that lead to no file of the tree itself. No other change can break the others.
  std::vector<TreePath> links;
};
// By the path of a put or copy.
using OutgoingLinks = std::map<TreePath, SearchedTree>;

// Searches each large put or copy that creates its path in `head`. Omits a tree that it cannot
// read.
OutgoingLinks ListOutgoingLinks(const TreeReader& reader, const Manifest& head,
                                std::span<const Operation> operations);

// Returns a sentence about a link anywhere in the written trees that leads to no file after
// `change`, but to one in the tree that the publisher intended. Calls `load_intended_root` at most
// once, and finds nothing if it returns null. A copy that is too large to search also gets a
// sentence. Of a new tree that equals one in `outgoing_links`, it reads only those links.
StatusOr<std::optional<std::string>> FindLinkWithLostTarget(
    const TreeChange& change, std::span<const Operation> operations,
    absl::FunctionRef<EntryPtr()> load_intended_root, const OutgoingLinks& outgoing_links = {});

}  // namespace zenith
