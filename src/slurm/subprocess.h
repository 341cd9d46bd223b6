// The child processes of the Slurm plugin.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace zenith {

// Set in the srun that RunAuxiliaryStep starts, and in its step.
inline constexpr const char* kAuxiliaryStepVariable = "SLURM_ZENITH_AUXILIARY_STEP";

// Reads the environment that the child processes inherit. An unset variable is empty.
std::string GetOwnVariable(const char* name);

// Returns the command line of this process, which SPANK does not provide.
std::vector<std::string> ReadOwnArguments();

// Returns true if the command succeeds. `output` receives its standard output and standard error.
bool RunCommand(std::vector<const char*> arguments, std::vector<const char*> environment,
                std::string& output);

// A command that runs until the end of its standard input. Its failure is ignored.
class BackgroundCommand {
 public:
  void Start(std::vector<const char*> arguments);
  // Ends the input and waits for the exit. Does nothing unless Start has succeeded.
  void Stop();

 private:
  FileDescriptor input_;
  pid_t pid_ = 0;
};

// Like RunCommand, for a step of job `job_id` that takes no resources from the job's own steps.
// `arguments` are further options of srun and the command. The calling process must be srun.
bool RunAuxiliaryStep(const std::string& job_id, const std::vector<const char*>& arguments,
                      std::string& output);

}  // namespace zenith
