// Passing a running mount to a new supervisor across exec.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace zenith {

// What a supervisor has derived from its options and the files that they name. All are empty after
// version 0.3.0 and older.
struct MountInputs {
  std::string trusted_root;  // In hexadecimal.
  std::string cache_directory;
  std::string source_digest;  // One hash each of the URLs, the routes to them and the tag.
  std::string config_text;
  // The store's directory as the URL names it, and without symlinks. Empty for other sources, and
  // after version 0.5.0 and older.
  std::string named_store_directory;
  std::string store_directory;
  unsigned long mount_flags = 0;  // Of kMountFlags. 0 after version 0.5.0 and older.
};

// What the executed program needs besides its command line. It travels in the environment.
struct Handover {
  int device_descriptor = -1;   // /dev/fuse
  int state_descriptor = -1;    // The SharedStateFile.
  pid_t daemon_pid = 0;         // A daemon that is still serving the mount, or 0.
  bool is_trial = false;        // Only check that the program could take over.
  std::string mount_point;      // Canonical.
  std::string program_path;     // Where an upgrade installs the program.
  std::string start_directory;  // Against which the command line's relative paths resolve.
  // After a reload, the arguments to go back to should no daemon start.
  std::string previous_arguments;
  // The st_dev of the mount, where the daemon cannot change it. Version 0.1.0 passes none.
  dev_t device_number = 0;
  MountInputs inputs;
  pid_t keeper_pid = 0;  // See LaunchOptions. Version 0.5.0 and older pass none.
  // Use `inputs` instead of the files of --trust and --config, which only a reload reads again.
  bool keeps_inputs = false;
  MountInputs previous_inputs;  // Those of `previous_arguments`. The executed program sets it.
};

// Returns the handover that this process was executed with.
std::optional<Handover> ReadHandover();
// Like ReadHandover, and removes it from the environment.
std::optional<Handover> TakeHandover();

// Returns this process's arguments after the program name, each ending with a NUL.
StatusOr<std::string> ReadOwnArguments();

// Executes `program` with `handover` and `arguments`, or this process's own if those are empty.
// Each argument ends with a NUL. Returns only on failure. Other threads may be running.
Status ExecuteWithHandover(const std::string& program, const Handover& handover,
                           std::string_view arguments = {});

}  // namespace zenith
