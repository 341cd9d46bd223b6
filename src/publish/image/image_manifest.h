// Reads the metadata of an OCI image layout or of the output of `docker save`.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/hash.h"
#include "publish/source.h"

namespace zenith {

// Returns the regular file at a relative path of a directory or archive.
using FileFinder = absl::FunctionRef<StatusOr<SourceFile>(const std::string&)>;

struct ImageLayer {
  std::string path;
  SourceFile file;
  Hash uncompressed_hash;
};

bool ContainsImage(FileFinder find_file);

// Returns the layers, lowest first, of the only image that `selector` matches.
StatusOr<std::vector<ImageLayer>> ListImageLayers(FileFinder find_file,
                                                  const ImageSelector& selector);

}  // namespace zenith
