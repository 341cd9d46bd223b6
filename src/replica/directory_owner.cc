#include "replica/directory_owner.h"

#include <sys/stat.h>
#include <unistd.h>

#include "replica/repository.h"

namespace zenith {

Status CheckDirectoryOwner(const std::string& directory) {
  // The server replaces the manifest at each commit, so it owns that file.
  struct stat info {};
  if (stat(GetManifestPath(directory).c_str(), &info) != 0 || info.st_uid == 0 ||
      info.st_uid == geteuid()) {
    return OkStatus();
  }
  return FailedPreconditionError(
      "{} belongs to user {}, whose server could not write the files of this command; run it as "
      "that user",
      Quote(directory), info.st_uid);
}

}  // namespace zenith
