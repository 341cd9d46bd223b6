// Reads a published tree back from the origin.
#pragma once

#include <memory>
#include <span>

#include "base/file_system.h"
#include "publish/review/draft_store.h"
#include "publish/source.h"

namespace zenith {

// Yields the tree `top`. It opens every directory, and all other items have `is_published` set.
// `reader` must outlive the result.
std::unique_ptr<Source> OpenPublishedSource(const TreeReader& reader, EntryPtr top);

// Writes the content of each of `extents`, which have blocks, to its `file_offset` in `spool`.
// Downloads each pack once.
Status DownloadExtents(OriginClient& origin, std::span<const FileExtent> extents, File& spool);

// Turns each of the files `items` that has `is_published` set into an item with content. Downloads
// each pack once, and keeps the content in an unnamed file in $TMPDIR.
Status DownloadFiles(const DraftStore& draft, std::span<SourceItem* const> items);

}  // namespace zenith
