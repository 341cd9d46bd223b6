#include "publish/image/image_manifest.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "base/text.h"

namespace zenith {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxDocumentBytes = 16 * kMiB;
constexpr int kMaxJsonDepth = 32;
constexpr size_t kMaxManifestCount = 65536;
constexpr size_t kMaxLayerCount = 1024;
constexpr std::string_view kDigestPrefix = "sha256:";
constexpr auto kImageMediaTypes = std::to_array<std::string_view>(
    {"application/vnd.oci.image.index.v1+json", "application/vnd.oci.image.manifest.v1+json",
     "application/vnd.oci.image.config.v1+json",
     "application/vnd.docker.distribution.manifest.list.v2+json",
     "application/vnd.docker.distribution.manifest.v2+json",
     "application/vnd.docker.container.image.v1+json"});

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

bool HasImageMediaType(const Json& descriptor) {
  const std::string type = descriptor.value("mediaType", "");
  return type.empty() || std::ranges::count(kImageMediaTypes, type) != 0;
}

// Signatures and attestations have the configuration of an image, but no archive among their
// layers.
bool IsArtifact(const Json& manifest) {
  const Json& layers = manifest.at("layers");
  const auto is_archive = [](const Json& layer) {
    return layer.value("mediaType", "tar").find("tar") != std::string::npos;
  };
  return !HasImageMediaType(manifest.at("config")) ||
         (!layers.empty() && std::none_of(layers.begin(), layers.end(), is_archive));
}

// As for Docker, a member that is null equals an absent one.
std::string ReadOptionalString(const Json& object, const char* key, const char* default_value) {
  return object.contains(key) && !object[key].is_null() ? object[key].get<std::string>()
                                                        : default_value;
}

Platform ReadPlatform(const Json& object) {
  const std::string architecture = ReadOptionalString(object, "architecture", "");
  if (architecture.empty()) return {};
  return Platform::Parse(fmt::format("{}/{}/{}", ReadOptionalString(object, "os", "linux"),
                                     architecture, ReadOptionalString(object, "variant", "")));
}

// Returns `parent` with the names and the platform of `descriptor`.
ImageManifest ApplyDescriptor(ImageManifest parent, const Json& descriptor) {
  const Json annotations = descriptor.value("annotations", Json());
  for (const char* key : {"org.opencontainers.image.ref.name", "io.containerd.image.name"}) {
    if (annotations.contains(key)) parent.names.insert(annotations[key].get<std::string>());
  }
  if (descriptor.contains("platform")) {
    const Json& platform = descriptor["platform"];
    parent.platform = ReadPlatform(platform);
    parent.needs_os_features = platform.contains("os.features") && !platform["os.features"].empty();
  }
  return parent;
}

StatusOr<std::vector<ImageManifest>> ListOciImages(FileFinder find_file) {
  struct Document {
    StatusOr<std::string> path;
    ImageManifest image;
    bool is_optional = false;  // `docker save` lists platforms that it does not include.
  };
  std::vector<ImageManifest> images;
  std::vector<Document> documents = {{std::string("index.json")}};
  for (size_t index = 0; index < documents.size(); ++index) {
    auto [path, image, is_optional] = std::move(documents[index]);
    if (is_optional && path.ok() && !find_file(*path).ok()) continue;
    const StatusOr<Json> document = path.ok() ? LoadDocument(find_file, *path) : path.status();
    if (!document.ok()) {
      image.status = document.status();
      images.push_back(std::move(image));
    } else if (!document->contains("config")) {
      if (index > 0) image.index_path = *path;
      for (const Json& descriptor : document->at("manifests")) {
        if (!HasImageMediaType(descriptor)) continue;
        documents.push_back(
            {GetBlobPath(descriptor), ApplyDescriptor(image, descriptor), index > 0});
      }
    } else if (!IsArtifact(*document)) {
      ZENITH_ASSIGN_OR_RETURN(image.config_path, GetBlobPath(document->at("config")));
      for (const Json& layer : document->at("layers")) {
        ZENITH_ASSIGN_OR_RETURN(image.layer_paths.emplace_back(), GetBlobPath(layer));
      }
      images.push_back(std::move(image));
    }
    if (documents.size() > kMaxManifestCount) {
      return InvalidArgumentError("it has more than {} manifests", kMaxManifestCount);
    }
  }
  return images;
}

std::optional<Json> FindDockerManifest(FileFinder find_file) {
  StatusOr<Json> manifest = LoadDocument(find_file, "manifest.json");
  if (!manifest.ok() || !manifest->is_array() || manifest->empty() ||
      !manifest->front().contains("Config") || !manifest->front().contains("Layers")) {
    return std::nullopt;
  }
  return *std::move(manifest);
}

// The index.json of Docker 25 omits untagged images, and its OCI manifests may have no layers or
// misordered ones, so `docker_manifest` takes precedence. It lists only one platform per image.
void MergeDockerImages(const Json& docker_manifest, std::vector<ImageManifest>& images) {
  std::multimap<std::string, size_t> indexes_by_config;
  for (size_t index = 0; index < images.size(); ++index) {
    indexes_by_config.emplace(images[index].config_path, index);
  }
  for (const Json& entry : docker_manifest) {
    ImageManifest image;
    entry.at("Config").get_to(image.config_path);
    entry.at("Layers").get_to(image.layer_paths);
    if (const Json tags = entry.value("RepoTags", Json()); !tags.is_null()) {
      tags.get_to(image.names);
    }
    const auto [begin, end] = indexes_by_config.equal_range(image.config_path);
    for (auto match = begin; match != end; ++match) {
      ImageManifest& listed = images[match->second];
      listed.layer_paths = image.layer_paths;
      if (listed.names.empty()) listed.names = image.names;
    }
    if (begin == end) images.push_back(std::move(image));
  }
}

Status LoadPlatform(FileFinder find_file, ImageManifest& image) {
  ZENITH_ASSIGN_OR_RETURN(const Json config, LoadDocument(find_file, image.config_path));
  image.config_platform = ReadPlatform(config);
  if (image.config_platform.Matches(image.platform) && image.platform.variant.empty()) {
    image.platform = image.config_platform;
  }
  return OkStatus();
}

}  // namespace

bool ContainsImage(FileFinder find_file) {
  return IsOciLayout(find_file) || FindDockerManifest(find_file);
}

StatusOr<std::vector<ImageManifest>> ListImages(FileFinder find_file) {
  std::vector<ImageManifest> listed_images;
  if (IsOciLayout(find_file)) {
    ZENITH_ASSIGN_OR_RETURN(listed_images, ListOciImages(find_file));
  }
  if (const auto manifest = FindDockerManifest(find_file)) {
    MergeDockerImages(*manifest, listed_images);
  }
  std::vector<ImageManifest> images;
  std::map<std::tuple<std::string, std::string, bool>, size_t> indexes_by_config_and_platform;
  for (ImageManifest& image : listed_images) {
    if (image.status.ok()) image.status = LoadPlatform(find_file, image);
    const auto [found, is_new] = indexes_by_config_and_platform.try_emplace(
        {image.config_path, image.platform.ToString(), image.needs_os_features}, images.size());
    if (is_new || image.config_path.empty()) {
      images.push_back(std::move(image));
    } else {
      images[found->second].names.merge(image.names);
    }
  }
  return images;
}

StatusOr<Image> LoadImage(FileFinder find_file, const ImageManifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const Json config, LoadDocument(find_file, manifest.config_path));
  const Json& digests = config.at("rootfs").at("diff_ids");
  if (digests.size() != manifest.layer_paths.size() || digests.size() > kMaxLayerCount) {
    return InvalidArgumentError(
        "the image has {} layers and {} diff_ids; expected equal counts of at most {}",
        manifest.layer_paths.size(), digests.size(), kMaxLayerCount);
  }
  Image image{.execution_parameters = config.value("config", Json())};
  for (const std::string& path : manifest.layer_paths) {
    ZENITH_ASSIGN_OR_RETURN(SourceFile file, find_file(path));
    ZENITH_ASSIGN_OR_RETURN(const Hash hash, ParseDigest(digests.at(image.layers.size())));
    image.layers.push_back({path, std::move(file), hash});
  }
  return image;
}

}  // namespace zenith
