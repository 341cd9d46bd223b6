// What the formats of `zenith export` share.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/signing.h"
#include "fetch/fetcher_options.h"
#include "worker/inode/variant_links.h"

namespace zenith {

// Takes the name of a phase, and its finished and total bytes. Called on several threads at once.
using ProgressCallback = std::function<void(std::string_view, uint64_t, uint64_t)>;

struct ExportOptions {
  FetcherOptions fetch;
  PublicKey trusted_root;
  std::optional<std::string> revision;  // A number or a tag. Nullopt is the newest.
  std::vector<std::string> paths;
  std::string output_path;                // Absolute, and without a trailing slash.
  bool should_prune = false;              // For a store.
  std::string link_directory;             // For a tree: an earlier one, or empty.
  std::string compression;                // For an image: "zstd", or else gzip.
  VariantLinks variants;                  // For a tree or an image.
  bool keeps_extended_attributes = true;  // Likewise.
  ProgressCallback on_progress = [](std::string_view, uint64_t, uint64_t) {};
};

struct ExportResult {
  uint64_t revision = 0;
  uint64_t fetched_bytes = 0;
  uint64_t linked_file_count = 0;
  std::vector<std::string> warnings;
};

}  // namespace zenith
