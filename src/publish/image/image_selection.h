#pragma once

#include <vector>

#include "publish/image/image_manifest.h"

namespace zenith {

// Returns the only one of `images` that `options` matches best, or an error that lists them all.
// Without options.platform, the image must be for this machine's architecture.
StatusOr<ImageManifest> SelectImage(std::vector<ImageManifest> images, const ImageOptions& options);

}  // namespace zenith
