// zenith profile list, and zenith profile show
#pragma once

#include "cli/command.h"

namespace zenith {

void AddLearnedTraceCommands(Command& profile);

}  // namespace zenith
