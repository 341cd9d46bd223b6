#include "slurm/node_drain.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {

bool DrainNode(const std::string& reason) {
  std::error_code error;
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path() / "../bin/scontrol";
  const std::string node_argument = "nodename=" + GetOwnVariable("SLURMD_NODENAME");
  std::string reason_argument = "reason=" + reason.substr(0, reason.find('\n'));
  std::ranges::replace(reason_argument, '"', '\'');
  const std::string configuration = "SLURM_CONF=" + GetOwnVariable("SLURM_CONF");
  std::vector<const char*> environment;
  if (!configuration.ends_with('=')) environment.push_back(configuration.c_str());
  std::string output;
  if (RunCommand({program.c_str(), "update", node_argument.c_str(), "state=drain",
                  reason_argument.c_str()},
                 environment, output)) {
    return true;
  }
  slurm_error("zenith: cannot drain the node: %s", output.c_str());
  return false;
}

}  // namespace zenith
