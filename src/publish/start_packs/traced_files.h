// The files of a source that traces name. They are read and hashed ahead of the other files.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "publish/batch_reader.h"
#include "publish/review/draft_store.h"

namespace zenith {

struct TracedFile {
  SourceItem item;                    // Gains its content hash.
  EntryPtr base;                      // The published entry at the same path, or null.
  std::vector<PreparedPiece> pieces;  // Empty if the file was not read.
};

// By path from the repository's root, without a leading slash.
using TracedFiles = std::map<std::string, TracedFile>;

// Sets the members of those `files` that `source`, which is published at `path`, holds. A published
// file is read only if its `item` has content already. Rewinds `source`.
Status ReadTracedFiles(const DraftStore& draft, const BatchReader& reader, int thread_count,
                       Source& source, const TreePath& path, TracedFiles& files);

// Yields the items of `source`, with the entries, content and pieces of `files` in place of its
// own. The arguments must outlive the result.
std::unique_ptr<Source> AttachTracedFiles(Source& source, const TreePath& path,
                                          const TracedFiles& files);

// Returns the whole copy of each piece of `files` that start blocks have split. Later publishes
// find the piece by it. `top` is the tree with those files, which is published at `path`.
StatusOr<std::vector<Extent>> ListWholeCopies(const TreeReader& reader, const EntryPtr& top,
                                              const TreePath& path, const TracedFiles& files);

}  // namespace zenith
