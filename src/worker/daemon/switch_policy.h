#pragma once

#include "worker/vfs/mount_context.h"
#include "worker/vfs/revision_switcher.h"

namespace zenith {

// Returns the revision that the tag of `client` selects or, without a tag, the adopted one.
Revision GetTargetRevision(Client& client);

// Applies --switch and --tag to the live tree and to new jobs. Thread-safe.
class SwitchPolicy {
 public:
  SwitchPolicy(MountContext* context, RevisionSwitcher* switcher, bool is_automatic)
      : context_(*context), switcher_(*switcher), is_automatic_(is_automatic) {}

  // The revision of a job that names none. It is never below that of the live tree.
  Revision GetJobRevision() const;
  // An error if the mount has a tag and cannot follow it: kOutOfRange if the tag was moved back.
  Status CheckTag() const;

  // An error while an automatic switch fails. A manual one has told its caller, and is not retried.
  // A postponed switch is no error, because any job can cause one, and new jobs do not wait for it.
  Status CheckSwitches() const;

  bool NeedsUpdate() const;
  // Resolves the tag and, in automatic mode, switches. Blocks. NeedsUpdate stays true on failure.
  void Update();
  // Switches to the target revision in either mode, unless `cancellation` comes first. Blocks.
  Status SwitchOnCommand(Cancellation& cancellation);

  // True if a new mount with the same options and cache may show this live tree. Blocks.
  bool IsReusable();

 private:
  MountContext& context_;
  RevisionSwitcher& switcher_;
  const bool is_automatic_;
};

}  // namespace zenith
