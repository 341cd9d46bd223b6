// File I/O in a directory whose entries another user may control.
#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"

namespace zenith {

// Returns a file system that accepts only `directory` and paths below it, and that no entry of the
// directory can redirect to a file elsewhere:
// - Below `directory`, no symbolic link is followed.
// - In the path of `directory`, only links that root or the effective user owns are followed.
// - A FIFO is not opened, and a file with several hard links is not opened for writing.
// Each of these is kPermissionDenied.
//
// The first successful call opens a descriptor of `directory`. Later calls start from it, so they
// need no access to its ancestors. If it is removed or renamed, the path is opened again.
std::unique_ptr<FileSystem> MakeConfinedFileSystem(std::string directory);

}  // namespace zenith
