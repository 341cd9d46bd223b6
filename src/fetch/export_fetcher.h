// Fetching from a store of `zenith export`, whose URL is file:///DIRECTORY.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "fetch/fetcher.h"
#include "store/export_reader.h"

namespace zenith {

// Returns the directory if the first replica URL has the scheme `file`. Fails if that URL is
// malformed, or is not the only source.
StatusOr<std::optional<std::string>> FindStoreDirectory(const FetcherOptions& options);

std::string MakeStoreUrl(const std::string& absolute_directory);

// Like Fetcher::Create, but accepts a store too; servers must not, since it holds only a part of a
// repository. For a store, `*reader` receives the reader of the fetcher, unless `reader` is null.
StatusOr<std::unique_ptr<Fetcher>> CreateReaderFetcher(
    FetcherOptions options, std::shared_ptr<const ExportReader>* reader = nullptr,
    FileSystem& file_system = GetRealFileSystem());

}  // namespace zenith
