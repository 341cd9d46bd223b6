#pragma once

namespace zenith {

// Returns the release of the Slurm program that is loading the plugin, as year << 16 | month << 8.
// Slurm refuses to run with a required plugin that names another.
unsigned FindSlurmRelease();

}  // namespace zenith
