#pragma once

#include "base/status.h"
#include "worker/daemon/handover.h"
#include "worker/daemon/shared_state.h"

namespace zenith {

// The installed program decides in a trial run whether it can take over a mount, but the trials of
// version 0.3.0 and older accept mounts that their daemons cannot serve. Makes those checks for
// `handover.program_path`, which has passed its trial. Returns OK for any later version.
Status CheckOlderProgram(const Handover& handover, const SharedState& state);

}  // namespace zenith
