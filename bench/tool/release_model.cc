#include "bench/tool/release_model.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "absl/strings/str_cat.h"
#include "bench/tool/random.h"

namespace zenith::bench {
namespace {

constexpr double kMeanPackageFileCount = 250;
constexpr double kMeanDirectoryFileCount = 10;
// With a mean of 15 KB, these give the real corpus's median of 2.8 KB.
constexpr double kSmallFileSigma = 1.53;
constexpr double kLibraryByteFraction = 0.4;
constexpr double kMeanLibraryBytes = 6e6;
constexpr double kIncompressibleProbability = 0.04;
constexpr double kSymlinkProbability = 0.02;
// Per release: a fifth of the packages are rebuilt, which rewrites half of their files.
constexpr double kPackageRebuildProbability = 0.2;
constexpr double kFileRewriteProbability = 0.5;
// Files that embed their install prefix differ in every release.
constexpr double kEmbeddedPrefixProbability = 0.02;
constexpr double kVersionedNameProbability = 0.02;
constexpr int64_t kFirstReleaseTimeS = 1'700'000'000;
constexpr int64_t kReleaseIntervalS = 86'400;

enum Stream : uint64_t { kLayout, kRebuilds, kFiles, kVocabulary };

std::string GenerateName(Random& random, uint64_t unique_index) {
  std::string name(4 + random.NextBelow(10), ' ');
  for (char& letter : name) letter = static_cast<char>('a' + random.NextBelow(26));
  return absl::StrCat(name, "_", unique_index);
}

// `rebuilds` lists the releases that built the file's package, oldest first.
GeneratedEntry GenerateFile(const ReleaseOptions& options, Random random, uint64_t file_index,
                            const std::vector<uint32_t>& rebuilds) {
  uint32_t version = 1;
  for (const uint32_t release : rebuilds) {
    if (random.Derive(release).NextBool(kFileRewriteProbability)) version = release;
  }
  GeneratedEntry file;
  file.type = GeneratedEntry::Type::kFile;
  file.mode = 0644;
  file.path = GenerateName(random, file_index);
  if (random.NextBool(kVersionedNameProbability)) absl::StrAppend(&file.path, "-", version);
  if (random.NextBool(kEmbeddedPrefixProbability)) version = options.release;

  const auto mean_bytes = static_cast<double>(options.mean_file_size_bytes);
  const double library_mean_bytes = std::max(kMeanLibraryBytes, mean_bytes * 10);
  const double library_probability = kLibraryByteFraction * mean_bytes / library_mean_bytes;
  double size_bytes = 0;
  if (random.NextBool(library_probability)) {
    size_bytes = random.NextLogNormal(library_mean_bytes, 1);
    file.content_kind = ContentKind::kBinary;
    file.mode = 0755;
    file.path += ".so";
  } else {
    size_bytes = random.NextLogNormal(
        mean_bytes * (1 - kLibraryByteFraction) / (1 - library_probability), kSmallFileSigma);
    static constexpr std::array<std::string_view, 3> kExtensions = {".py", ".pyc", ".gz"};
    file.content_kind = random.NextBool(0.6) ? ContentKind::kText : ContentKind::kBinary;
    if (random.NextBool(kIncompressibleProbability)) file.content_kind = ContentKind::kRandom;
    file.path += kExtensions.at(static_cast<size_t>(file.content_kind));
  }
  Random version_random = random.Derive(version);
  file.size_bytes =
      static_cast<uint64_t>(size_bytes * (0.95 + 0.1 * version_random.NextFraction()));
  file.size_bytes = std::max(file.size_bytes, options.min_file_size_bytes);
  file.content_seed = version_random.Next();
  return file;
}

}  // namespace

ReleaseModel::ReleaseModel(const ReleaseOptions& options) : options_(options) {
  Random random(options.seed);
  for (uint64_t remaining = options.file_count; remaining > 0; remaining -= file_counts_.back()) {
    const auto file_count = static_cast<uint64_t>(random.NextLogNormal(kMeanPackageFileCount, 1.2));
    file_counts_.push_back(std::clamp<uint64_t>(file_count, 1, remaining));
  }
}

GeneratedPackage ReleaseModel::BuildPackage(size_t package_index) const {
  const Random package_random = Random(options_.seed).Derive(package_index);
  std::vector<uint32_t> rebuilds = {1};
  Random rebuild_random = package_random.Derive(kRebuilds);
  for (uint32_t release = 2; release <= options_.release; ++release) {
    if (rebuild_random.NextBool(kPackageRebuildProbability)) rebuilds.push_back(release);
  }

  GeneratedPackage package;
  package.vocabulary_seed = package_random.Derive(kVocabulary).Next();
  Random layout = package_random.Derive(kLayout);
  std::vector<std::string> directories;
  uint64_t remaining_in_directory = 0;
  for (uint64_t file_index = 0; file_index < file_counts_[package_index]; ++file_index) {
    if (remaining_in_directory == 0) {
      const std::string parent =
          directories.empty() ? "" : directories[layout.NextBelow(directories.size())] + "/";
      directories.push_back(parent +
                            GenerateName(layout, parent.empty() ? package_index : file_index));
      package.entries.emplace_back().path = directories.back();
      remaining_in_directory =
          1 + static_cast<uint64_t>(layout.NextLogNormal(kMeanDirectoryFileCount, 1.2));
    }
    --remaining_in_directory;
    GeneratedEntry file = GenerateFile(options_, package_random.Derive(kFiles).Derive(file_index),
                                       file_index, rebuilds);
    if (layout.NextBool(kSymlinkProbability)) {
      GeneratedEntry& symlink = package.entries.emplace_back();
      symlink.type = GeneratedEntry::Type::kSymlink;
      symlink.path = absl::StrCat(directories.back(), "/", file.path, ".link");
      symlink.mode = 0777;
      symlink.symlink_target = file.path;
    }
    file.path = absl::StrCat(directories.back(), "/", file.path);
    package.entries.push_back(std::move(file));
  }
  for (GeneratedEntry& entry : package.entries) {
    entry.mtime_s = kFirstReleaseTimeS + rebuilds.back() * kReleaseIntervalS;
  }
  return package;
}

}  // namespace zenith::bench
