#include "publish/image/image_manifest.h"

#include <absl/strings/str_join.h>
#include <sys/utsname.h>

#include <algorithm>
#include <set>

#include "base/json.h"
#include "base/text.h"

namespace zenith {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxDocumentBytes = 16 * kMiB;
constexpr int kMaxJsonDepth = 32;
constexpr size_t kMaxManifestCount = 65536;
constexpr size_t kMaxLayerCount = 1024;
constexpr std::string_view kDigestPrefix = "sha256:";

struct Image {
  std::set<std::string> names;
  std::string config_path;
  std::vector<std::string> layer_paths;
  std::string platform;  // OS/ARCHITECTURE[/VARIANT].
};

// A file that is named after a SHA-256 hash must have that hash.
StatusOr<Json> LoadDocument(FileFinder find_file, const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const SourceFile file, find_file(path));
  if (file.size > kMaxDocumentBytes) {
    return InvalidArgumentError("{} has more than {} bytes", Quote(path), kMaxDocumentBytes);
  }
  std::string text(file.size, '\0');
  ZENITH_RETURN_IF_ERROR(file.content->Read(0, text));
  const std::string name = path.substr(path.rfind('/') + 1);
  const StatusOr<Hash> hash = Hash::FromHex(name.substr(0, name.find('.')));
  if (hash.ok() && *hash != ComputeHash(text)) {
    return InvalidArgumentError("{} does not match its digest", Quote(path));
  }
  const auto is_shallow = [](int depth, auto /*event*/, auto& /*value*/) {
    return depth < kMaxJsonDepth;
  };
  Json document = Json::parse(text, is_shallow, /*allow_exceptions=*/false);
  if (document.is_discarded()) return InvalidArgumentError("{} is not valid JSON", Quote(path));
  return document;
}

StatusOr<Hash> ParseDigest(const std::string& digest) {
  if (digest.starts_with(kDigestPrefix)) {
    if (auto hash = Hash::FromHex(digest.substr(kDigestPrefix.size())); hash.ok()) return hash;
  }
  return InvalidArgumentError("{} is not a SHA-256 digest", Quote(digest));
}

StatusOr<std::string> GetBlobPath(const Json& descriptor) {
  ZENITH_ASSIGN_OR_RETURN(const Hash hash, ParseDigest(descriptor.at("digest")));
  return "blobs/sha256/" + hash.ToHex();
}

bool IsOciLayout(FileFinder find_file) { return find_file("oci-layout").ok(); }

StatusOr<std::vector<Image>> ListOciImages(FileFinder find_file) {
  struct Document {
    std::string path;
    std::set<std::string> names;
    bool is_optional = false;  // `docker save` lists platforms that it does not include.
  };
  std::vector<Image> images;
  std::vector<Document> documents = {{"index.json"}};
  for (size_t index = 0; index < documents.size(); ++index) {
    const Document current = documents[index];
    if (current.is_optional && !find_file(current.path).ok()) continue;
    ZENITH_ASSIGN_OR_RETURN(const Json document, LoadDocument(find_file, current.path));
    if (document.contains("config")) {
      Image& image = images.emplace_back(Image{current.names});
      ZENITH_ASSIGN_OR_RETURN(image.config_path, GetBlobPath(document.at("config")));
      for (const Json& layer : document.at("layers")) {
        ZENITH_ASSIGN_OR_RETURN(image.layer_paths.emplace_back(), GetBlobPath(layer));
      }
      continue;
    }
    for (const Json& descriptor : document.at("manifests")) {
      Document& child = documents.emplace_back(Document{"", current.names, index > 0});
      ZENITH_ASSIGN_OR_RETURN(child.path, GetBlobPath(descriptor));
      const Json annotations = descriptor.value("annotations", Json());
      for (const char* key : {"org.opencontainers.image.ref.name", "io.containerd.image.name"}) {
        if (annotations.contains(key)) child.names.insert(annotations[key].get<std::string>());
      }
    }
    if (documents.size() > kMaxManifestCount) {
      return InvalidArgumentError("it has more than {} manifests", kMaxManifestCount);
    }
  }
  return images;
}

StatusOr<std::vector<Image>> ListDockerImages(FileFinder find_file) {
  ZENITH_ASSIGN_OR_RETURN(const Json manifest, LoadDocument(find_file, "manifest.json"));
  std::vector<Image> images;
  for (const Json& entry : manifest) {
    Image& image = images.emplace_back();
    entry.at("Config").get_to(image.config_path);
    entry.at("Layers").get_to(image.layer_paths);
    if (const Json tags = entry.value("RepoTags", Json()); !tags.is_null())
      tags.get_to(image.names);
  }
  return images;
}

std::string FormatPlatform(const Json& config) {
  const std::string variant = config.value("variant", "");
  return fmt::format("{}/{}{}{}", config.value("os", "unknown"),
                     config.value("architecture", "unknown"), variant.empty() ? "" : "/", variant);
}

std::string GetHostPlatform() {
  utsname host{};
  uname(&host);
  const std::string machine = host.machine;
  if (machine == "x86_64") return "linux/amd64";
  return machine == "aarch64" ? "linux/arm64" : "linux/" + machine;
}

// "v1" and "app:v1" both match "example.org/app:v1".
bool MatchesName(const Image& image, const std::string& name) {
  return name.empty() || std::ranges::any_of(image.names, [&](const std::string& full_name) {
           return full_name == name || full_name.ends_with('/' + name) ||
                  full_name.ends_with(':' + name);
         });
}

bool MatchesPlatform(const Image& image, const std::string& platform) {
  return platform.empty() || (image.platform + '/').starts_with(platform + '/');
}

bool IsSingleImage(const std::vector<Image>& images) {
  return !images.empty() && std::ranges::count(images, images.front().config_path,
                                               &Image::config_path) == std::ssize(images);
}

StatusOr<Image> SelectImage(FileFinder find_file, const ImageSelector& selector) {
  ZENITH_ASSIGN_OR_RETURN(std::vector<Image> images,
                          (IsOciLayout(find_file) ? ListOciImages : ListDockerImages)(find_file));
  if (images.empty()) return InvalidArgumentError("it contains no image manifest");
  std::set<std::string> descriptions;
  for (Image& image : images) {
    ZENITH_ASSIGN_OR_RETURN(const Json config, LoadDocument(find_file, image.config_path));
    image.platform = FormatPlatform(config);
    descriptions.insert(fmt::format("{} for {}", Quote(absl::StrJoin(image.names, " ")),
                                    EscapeControlCharacters(image.platform)));
  }
  std::erase_if(images, [&](const Image& image) {
    return !MatchesName(image, selector.name) || !MatchesPlatform(image, selector.platform);
  });
  if (!images.empty() && !IsSingleImage(images) &&
      std::ranges::count(images, images.front().names, &Image::names) == std::ssize(images)) {
    std::erase_if(images,
                  [](const Image& image) { return !MatchesPlatform(image, GetHostPlatform()); });
  }
  if (IsSingleImage(images)) return images.front();
  return InvalidArgumentError("--image and --platform must select exactly one of its images: {}",
                              absl::StrJoin(descriptions, ", "));
}

StatusOr<std::vector<ImageLayer>> FindLayers(FileFinder find_file, const Image& image) {
  ZENITH_ASSIGN_OR_RETURN(const Json config, LoadDocument(find_file, image.config_path));
  const Json& digests = config.at("rootfs").at("diff_ids");
  if (digests.size() != image.layer_paths.size() || digests.size() > kMaxLayerCount) {
    return InvalidArgumentError(
        "the image has {} layers and {} diff_ids; expected equal counts of at most {}",
        image.layer_paths.size(), digests.size(), kMaxLayerCount);
  }
  std::vector<ImageLayer> layers;
  for (const std::string& path : image.layer_paths) {
    ZENITH_ASSIGN_OR_RETURN(SourceFile file, find_file(path));
    ZENITH_ASSIGN_OR_RETURN(const Hash hash, ParseDigest(digests.at(layers.size())));
    layers.push_back({path, std::move(file), hash});
  }
  return layers;
}

}  // namespace

bool ContainsImage(FileFinder find_file) {
  if (IsOciLayout(find_file)) return true;
  const StatusOr<Json> manifest = LoadDocument(find_file, "manifest.json");
  return manifest.ok() && manifest->is_array() && !manifest->empty() &&
         manifest->front().contains("Config") && manifest->front().contains("Layers");
}

StatusOr<std::vector<ImageLayer>> ListImageLayers(FileFinder find_file,
                                                  const ImageSelector& selector) {
  try {
    ZENITH_ASSIGN_OR_RETURN(const Image image, SelectImage(find_file, selector));
    return FindLayers(find_file, image);
  } catch (const Json::exception& error) {
    return InvalidArgumentError("malformed image metadata: {}", error.what());
  }
}

}  // namespace zenith
