#include "bench/tool/planner.h"

#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <iostream>
#include <map>
#include <tuple>

#include "base/status.h"
#include "bench/tool/random.h"

namespace zenith::bench {
namespace {

// The fractions of a package's files that no job reads, and that one job omits.
constexpr double kUnusedProbability = 0.1;
constexpr double kOmittedProbability = 0.05;
// The real jobs look up about one missing name per four files.
constexpr double kProbeProbability = 0.25;
constexpr double kListProbability = 0.5;

struct SourceFile {
  std::string path;
  uint64_t size_bytes = 0;
};

Random SeedFromPath(std::string_view path, uint64_t seed) {
  return Random(XXH3_64bits(path.data(), path.size())).Derive(seed);
}

std::string GetPackage(const std::string& path) { return path.substr(0, path.find('/')); }

std::string GetParent(const std::string& path) {
  return std::filesystem::path(path).parent_path().string();
}

StatusOr<std::vector<SourceFile>> ListFiles(const std::string& root) {
  std::vector<SourceFile> files;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(root, error), end;
       !error && entry != end; entry.increment(error)) {
    if (!entry->is_symlink(error) && entry->is_regular_file(error)) {
      files.push_back({entry->path().lexically_relative(root), entry->file_size(error)});
    }
  }
  if (error) return ErrnoError(error.value(), "cannot list " + root);
  std::ranges::sort(files, {}, &SourceFile::path);
  return files;
}

// Sorts `files` by `compute_key`, which is called once per file, and keeps the first `count`.
template <typename KeyFunction>
void SelectFiles(std::vector<SourceFile>& files, uint64_t count, KeyFunction compute_key) {
  std::multimap<decltype(compute_key(files[0])), SourceFile> sorted;
  for (const SourceFile& file : files) sorted.emplace(compute_key(file), file);
  files.clear();
  for (auto& [key, file] : sorted) {
    if (files.size() < count) files.push_back(std::move(file));
  }
}

// Returns keys whose ascending order is a draw without replacement, with weights of 1 / rank.
std::map<std::string, double> DrawPackageOrder(const std::vector<SourceFile>& files,
                                               uint64_t seed) {
  std::map<std::string, double> keys;
  for (const SourceFile& file : files) keys[GetPackage(file.path)] = 0;
  for (auto& [package, key] : keys) {
    const uint64_t rank = 1 + SeedFromPath(package, 0).NextBelow(keys.size());
    key = -std::log(SeedFromPath(package, seed).NextFraction()) * static_cast<double>(rank);
  }
  return keys;
}

Plan PlanPackageLoads(std::vector<SourceFile> files, const PlanOptions& options) {
  const std::map<std::string, double> package_order = DrawPackageOrder(files, options.seed);
  SelectFiles(files, options.file_count, [&](const SourceFile& file) {
    Random random = SeedFromPath(file.path, options.seed);
    const bool is_skipped = SeedFromPath(file.path, 0).NextBool(kUnusedProbability) ||
                            random.NextBool(kOmittedProbability);
    return std::tuple(is_skipped, package_order.at(GetPackage(file.path)),
                      SeedFromPath(GetParent(file.path), options.seed).Next(), random.Next());
  });
  Plan plan;
  std::string directory;
  for (const SourceFile& file : files) {
    Random random = SeedFromPath(file.path, ~options.seed);
    if (std::exchange(directory, GetParent(file.path)) != GetParent(file.path) &&
        !directory.empty() && random.NextBool(kListProbability)) {
      plan.push_back({Operation::Type::kList, directory});
    }
    if (random.NextBool(kProbeProbability)) {
      // A compiler's probe. A name with any unpublished part would be private, and in no trace.
      plan.push_back({Operation::Type::kProbe, file.path + ".gch"});
    }
    const bool is_mapped =
        options.pattern == AccessPattern::kMappedPackages && file.path.ends_with(".so");
    plan.push_back({is_mapped ? Operation::Type::kMap : Operation::Type::kRead, file.path});
  }
  return plan;
}

StatusOr<Plan> ChooseOperations(const std::string& root, const PlanOptions& options) {
  Plan plan;
  if (options.pattern == AccessPattern::kListed) {
    for (std::string path; std::getline(std::cin, path);) {
      plan.push_back({Operation::Type::kRead, path});
    }
    return plan;
  }
  ZENITH_ASSIGN_OR_RETURN(std::vector<SourceFile> files, ListFiles(root));
  if (options.pattern == AccessPattern::kPackages ||
      options.pattern == AccessPattern::kMappedPackages) {
    return PlanPackageLoads(files, options);
  }
  Operation::Type type = Operation::Type::kRead;
  if (options.pattern == AccessPattern::kScatter) {
    SelectFiles(files, options.file_count, [&](const SourceFile& file) {
      return std::pair(file.size_bytes > options.max_scattered_file_bytes,
                       SeedFromPath(file.path, options.seed).Next());
    });
  } else if (options.pattern == AccessPattern::kSparseMmap) {
    type = Operation::Type::kMap;
    std::erase_if(files, [](const SourceFile& file) { return file.size_bytes == 0; });
    SelectFiles(files, options.file_count, [](const SourceFile& file) { return ~file.size_bytes; });
  }
  for (const SourceFile& file : files) plan.push_back({type, file.path});
  return plan;
}

}  // namespace

StatusOr<Plan> CreatePlan(const std::string& root, const PlanOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(Plan plan, ChooseOperations(root, options));
  ZENITH_RETURN_IF_ERROR(RecordDigests(root, plan));
  return plan;
}

}  // namespace zenith::bench
