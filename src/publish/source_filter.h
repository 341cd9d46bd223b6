// Decides which entries of a source are published, and with which modes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "publish/exclude_patterns.h"
#include "publish/hard_link_table.h"
#include "publish/publish_stats.h"
#include "publish/review/guard_rules.h"
#include "publish/source.h"

namespace zenith {

struct FilterOptions {
  bool PublishesPrivateEntries() const { return makes_world_readable || keeps_modes; }

  std::vector<std::string> exclude_patterns;  // See ExcludePatterns.
  // With neither of these, an entry that other users cannot read is an error.
  bool makes_world_readable = false;
  bool keeps_modes = false;
  bool makes_top_readable = false;  // Like makes_world_readable, for a source's top directory.
  bool keeps_attributes = true;
  SettingChoices image_settings;
};

// The references must outlive a source that is made from the filter.
struct SourceFilter {
  const FilterOptions& options;
  const TreeReader& reader;
  ExcludePatterns& exclude_patterns;
  HardLinkTable& hard_links;  // CheckSource fills it.
  uint64_t format_version = 1;
  TreePath path;  // Where the source is published.
  // For an overlay, the published entry at `path`, if any. Its directories keep their attributes.
  EntryPtr overlay_base;
  std::set<std::string> removed_paths;  // What the same revision removes from `overlay_base` first.
  EntryPtr replaced_entry;              // Otherwise, the published entry that the source replaces.
  GuardRuleSet allowed_rules;
  // For a transaction, its directory, at or above or below `path`. Patterns start there.
  std::optional<TreePath> transaction_path;
};

// Receives an item that is published, and its path from the top of the source, such as "/a/b".
using ItemVisitor = std::function<void(std::string_view relative_path, const SourceItem& item)>;

// Walks `source` without reading the content that it will publish, and rewinds it. Returns an error
// that names the entries which `filter` refuses. Calls `visit` on several threads.
Status CheckSource(Source& source, const SourceFilter& filter, const ItemVisitor& visit);

// Returns the items of `source` that are published. It fails at the first one that `filter`
// refuses, and records in `stats` what a repository cannot hold.
std::unique_ptr<Source> FilterSource(Source& source, const SourceFilter& filter,
                                     PublishStats& stats);

}  // namespace zenith
