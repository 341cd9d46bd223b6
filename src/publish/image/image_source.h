#pragma once

#include <memory>

#include "publish/image/image_manifest.h"

namespace zenith {

// Returns the root filesystem of an image, with its layers verified and applied, and with the
// result of GenerateRuntimeLayer. Compressed layers are unpacked in parallel, each into a Spool.
StatusOr<std::unique_ptr<Source>> OpenImageSource(FileFinder find_file,
                                                  const ImageOptions& options);

}  // namespace zenith
