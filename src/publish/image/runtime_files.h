#pragma once

#include "base/json.h"
#include "publish/tar_source.h"

namespace zenith {

// Returns the files of /.singularity.d from which Apptainer takes the Env, Entrypoint and Cmd of
// `execution_parameters`, with a copy of that object for other runtimes, or none if it is empty.
// They lack choices.omitted_names, and are refused if a setting that `choices` does not name may
// hold a credential. A member of the wrong type throws nlohmann::json::exception.
StatusOr<GeneratedLayer> GenerateRuntimeLayer(nlohmann::json execution_parameters,
                                              const SettingChoices& choices);

}  // namespace zenith
