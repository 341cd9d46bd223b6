// Reads a published tree back from the origin.
#pragma once

#include <memory>
#include <span>

#include "publish/review/draft_store.h"
#include "publish/source.h"

namespace zenith {

// Yields the tree `top`. It opens every directory, and all other items have `is_published` set.
// `reader` must outlive the result.
std::unique_ptr<Source> OpenPublishedSource(const TreeReader& reader, EntryPtr top);

// Turns each of the files `items` that has `is_published` set into an item with content. Downloads
// each block once, and keeps the content in an unnamed file in $TMPDIR.
Status DownloadFiles(const DraftStore& draft, std::span<SourceItem* const> items);

}  // namespace zenith
