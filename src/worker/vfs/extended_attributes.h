#pragma once

#include "worker/vfs/mount_context.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Answers a GETXATTR or LISTXATTR that needs no entry. Returns false for any other.
//
// The kernel caches no attribute, and asks for some by itself, as in each open that auditd records.
// After ENOSYS it never asks that mount again, so that is the answer unless attributes can exist.
bool TryAnswerAttributeRequest(const MountContext& context, const Request& request);

// Answers a GETXATTR or LISTXATTR of `node`, unless it returns an error.
Status AnswerAttributeRequest(MountContext& context, WalkGuard& walks, const Request& request,
                              const Node& node, RequestContext& call);

}  // namespace zenith
