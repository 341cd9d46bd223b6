#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "catalog/tree_reader.h"
#include "fetch/fetcher.h"

namespace zenith {

struct StreamedFile {
  std::string path;  // For error messages.
  Entry entry;
};

// Like Fetcher::FetchBlocks, but the bytes need not be verified.
using BlockLoader =
    std::function<void(const ObjectRef& pack, std::vector<BlockRange>, Fetcher::BytesCallback)>;

// `fetcher` must outlive the result.
BlockLoader MakeBlockLoader(Fetcher& fetcher);

// Passes the verified content of `files` to `write`, in order and on the calling thread, up to the
// first error. Blocks are fetched and decompressed in parallel, across file boundaries, in two
// windows of about 64 MiB of packs and content.
Status StreamContent(const BlockLoader& load_blocks, const TreeReader& reader,
                     std::span<const StreamedFile> files,
                     absl::FunctionRef<Status(std::string_view)> write);

}  // namespace zenith
