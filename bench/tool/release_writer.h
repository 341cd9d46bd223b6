#pragma once

#include <string>

#include "base/status.h"
#include "bench/tool/release_model.h"

namespace zenith::bench {

// Writes the release into `directory`, which must be empty or absent, on all cores.
Status WriteReleaseDirectory(const ReleaseModel& model, const std::string& directory);

// Writes the same release to standard output as a tar stream.
Status WriteReleaseTar(const ReleaseModel& model);

}  // namespace zenith::bench
