// Proves at a start that no object has changed since the last process stopped, without reading one.
#pragma once

#include <stop_token>

#include "replica/repository.h"

namespace zenith {

// Writes state/clean-stop, unless an object is corrupt or another process has changed one. Every
// object of the complete set must have been checked since the start, and watched since.
void RecordCleanStop(Repository& repository);

// Whether the manifest and every object file are as RecordCleanStop left them. Costs one stat call
// per object.
bool IsUnchangedSinceCleanStop(Repository& repository, const std::stop_token& stop_token);

}  // namespace zenith
