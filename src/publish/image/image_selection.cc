#include "publish/image/image_selection.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/text.h"

namespace zenith {
namespace {

// Returns 0 if `name` does not match `full_name`, and more for a closer match.
int RankName(const std::string& full_name, const std::string& name) {
  if (full_name == name) return 3;
  // Docker stores a name with its default registry and namespace.
  if (full_name == "docker.io/" + name || full_name == "docker.io/library/" + name) return 2;
  return full_name.ends_with('/' + name) || full_name.ends_with(':' + name) ? 1 : 0;
}

int RankNames(const ImageManifest& image, const std::string& name) {
  if (name.empty()) return 1;
  int rank = 0;
  for (const std::string& full_name : image.names) rank = std::max(rank, RankName(full_name, name));
  return rank;
}

// Returns 0 if `platform` does not match. The baseline variant runs on every CPU, so it is best.
int RankPlatform(const Platform& platform, const Platform& requested) {
  if (platform.architecture.empty()) return 2;
  if (!platform.Matches(requested)) return 0;
  return platform.IsBaseline() ? 2 : 1;
}

void KeepHighestRank(std::vector<ImageManifest>& images,
                     absl::FunctionRef<int(const ImageManifest&)> get_rank) {
  int highest_rank = 1;
  for (const ImageManifest& image : images) highest_rank = std::max(highest_rank, get_rank(image));
  std::erase_if(images, [&](const ImageManifest& image) { return get_rank(image) < highest_rank; });
}

bool HaveSameNames(const std::vector<ImageManifest>& images) {
  return std::ranges::all_of(
      images, [&](const ImageManifest& image) { return image.names == images.front().names; });
}

// True if `images` are encodings of one image for one platform, such as gzip and zstd. The OCI
// specification then selects the first.
bool AreAlternatives(const std::vector<ImageManifest>& images) {
  return std::ranges::all_of(images, [&](const ImageManifest& image) {
    const ImageManifest& first = images.front();
    return !image.index_path.empty() && image.index_path == first.index_path &&
           image.names == first.names && !image.platform.architecture.empty() &&
           image.platform.ToString() == first.platform.ToString();
  });
}

std::string DescribeImages(const std::vector<ImageManifest>& images) {
  std::set<std::string> descriptions;
  for (const ImageManifest& image : images) {
    descriptions.insert(fmt::format("{} for {}", Quote(absl::StrJoin(image.names, " ")),
                                    EscapeControlCharacters(image.platform.ToString())));
  }
  return absl::StrJoin(descriptions, ", ");
}

}  // namespace

StatusOr<ImageManifest> SelectImage(std::vector<ImageManifest> images,
                                    const ImageOptions& options) {
  if (images.empty()) return InvalidArgumentError("it contains no image manifest");
  const std::string descriptions = DescribeImages(images);
  const bool uses_host_platform = options.platform.empty();
  Platform platform = Platform::Parse(uses_host_platform ? "linux" : options.platform);
  if (platform.architecture.empty()) platform.architecture = GetHostArchitecture();
  KeepHighestRank(images, [&](const auto& image) { return RankNames(image, options.name); });
  // The default platform must not decide between images with different names.
  if (!uses_host_platform || HaveSameNames(images)) {
    KeepHighestRank(images,
                    [&](const auto& image) { return RankPlatform(image.platform, platform); });
  }
  if (HaveSameNames(images)) {
    KeepHighestRank(images, [](const auto& image) { return image.needs_os_features ? 1 : 2; });
  }
  if (images.size() > 1 && AreAlternatives(images)) images.resize(1);
  for (const ImageManifest& image : images) ZENITH_RETURN_IF_ERROR(image.status);
  if (images.size() != 1) {
    return InvalidArgumentError(
        "--image and --platform (here {}) must select exactly one of its images: {}",
        EscapeControlCharacters(platform.ToString()), descriptions);
  }
  const ImageManifest& image = images.front();
  if (uses_host_platform && RankPlatform(image.config_platform, platform) == 0) {
    return InvalidArgumentError(
        "its index states {0}, but its configuration {1}; --platform {0} publishes it regardless",
        platform.ToString(), EscapeControlCharacters(image.config_platform.ToString()));
  }
  return image;
}

}  // namespace zenith
