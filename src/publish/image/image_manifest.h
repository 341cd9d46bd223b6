// Reads the metadata of an OCI image layout or of the output of `docker save`.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/json.h"
#include "publish/image/platform.h"
#include "publish/source.h"

namespace zenith {

// Returns the regular file at a relative path of a directory or archive.
using FileFinder = absl::FunctionRef<StatusOr<SourceFile>(const std::string&)>;

// One image of a source, for one platform.
struct ImageManifest {
  std::set<std::string> names;
  Platform platform;         // As the index states it, completed from config_platform.
  Platform config_platform;  // As the image's configuration states it.
  // The index lists os.features for it, as for a conversion that needs a special snapshotter.
  bool needs_os_features = false;
  // The nested index that lists it, which holds variants of one image. Empty for index.json.
  std::string index_path;
  // Why the image cannot be read. It does not affect the other images of the source.
  Status status;
  std::string config_path;
  std::vector<std::string> layer_paths;
};

struct ImageLayer {
  std::string path;
  SourceFile file;
  Hash uncompressed_hash;
};

struct Image {
  std::vector<ImageLayer> layers;  // The lowest first.
  // The member "config" of the image's configuration, with Env, Entrypoint and Cmd.
  nlohmann::json execution_parameters;
};

bool ContainsImage(FileFinder find_file);

// Lists each image once per platform, and omits signatures, attestations and other artifacts.
// Malformed metadata makes this function and LoadImage throw nlohmann::json::exception.
StatusOr<std::vector<ImageManifest>> ListImages(FileFinder find_file);

StatusOr<Image> LoadImage(FileFinder find_file, const ImageManifest& manifest);

}  // namespace zenith
