#include "slurm/node_drain.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

// Unlike the ABI of libslurm's requests, the command line of scontrol is the same in all releases.
bool RunScontrol(std::vector<const char*> arguments, const char* operation) {
  std::error_code error;
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path() / "../bin/scontrol";
  arguments.insert(arguments.begin(), program.c_str());
  const std::string configuration = "SLURM_CONF=" + GetOwnVariable("SLURM_CONF");
  std::vector<const char*> environment;
  if (!configuration.ends_with('=')) environment.push_back(configuration.c_str());
  std::string output;
  if (RunCommand(arguments, environment, output)) return true;
  slurm_error("zenith: cannot %s: %s", operation, output.c_str());
  return false;
}

}  // namespace

bool DrainNode(const std::string& reason) {
  const std::string node_argument = "nodename=" + GetOwnVariable("SLURMD_NODENAME");
  std::string reason_argument = "reason=" + reason.substr(0, reason.find('\n'));
  std::ranges::replace(reason_argument, '"', '\'');
  return RunScontrol({"update", node_argument.c_str(), "state=drain", reason_argument.c_str()},
                     "drain the node");
}

void RequeueJob(const std::string& job_id) {
  RunScontrol({"requeue", job_id.c_str()}, "requeue the job");
}

}  // namespace zenith
