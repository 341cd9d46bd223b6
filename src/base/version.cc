#include "base/version.h"

namespace zenith {

std::string GetVersion() { return ZENITH_VERSION; }

}  // namespace zenith
