// What the replication protocol knows about a node's stored repository.
#pragma once

#include <string>

#include "base/status.h"
#include "format/key_list.h"
#include "format/manifest.h"
#include "replication/repository_identity.h"

namespace zenith {

// The manifest that a repository holds, with everything that it reaches.
struct RepositoryHead {
  std::string text;
  Manifest manifest;
  KeyList key_list;
  RepositoryIdentity identity;
};

// Whether `status` says that an object is absent or corrupt, as opposed to unreadable right now.
bool IsAbsentOrCorrupt(const Status& status);

}  // namespace zenith
