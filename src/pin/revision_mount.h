// Mounts one revision over a Zenith mount.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "pin/pins.h"

namespace zenith {

struct PinOptions {
  // `pins` were selected for all mounts, so one of root that has appeared since is made unreadable.
  bool covers_all_mounts = false;
  // The caller has isolated the mounts. Those that it has left shared stay so, unless they hold a
  // mount point of `pins`.
  bool shares_mounts = false;
  bool waives_caller_check = false;  // See TryWaiveCallerChecks.
  // If a mount of `pins` covers another Zenith mount, it also replaces that one's bind mounts,
  // provided that this is set, and returns true for the path of one of them.
  std::function<bool(const std::string& bind_path)> is_same_repository;
  // Required with is_same_repository. Puts an empty directory at the path of a bind mount that the
  // user namespace cannot detach. Returns an error message, or nullopt.
  std::function<std::optional<std::string>(const std::string& bind_path)> hide_locked_mount;
};

// Makes each mount point of `pins` show its revision, and likewise every other mount of that live
// tree or of a part of it. Mounts inside them stay, and a working directory inside them moves to
// the revision. `.zenith/revisions` stays reachable, so that a nested job can be pinned anew.
// Of the host's later mounts, only an automounter's arrive. The result is checked with VerifyPins.
//
// The process must have one thread, CAP_SYS_ADMIN, and a mount namespace that it has just created.
// `pins` may come from an untrusted user: only Zenith mounts are covered, each with a directory of
// its own file system, an empty one or an unreadable one, and no symbolic link is followed.
//
// Returns an error message, or nullopt. After an error the namespace is unfit for a job.
[[nodiscard]] std::optional<std::string> MountRevisions(Pins pins, const PinOptions& options = {});

// Makes a copy of `descriptor` that stays open across exec. Returns false with errno set.
[[nodiscard]] bool PassToJob(int descriptor);

}  // namespace zenith
