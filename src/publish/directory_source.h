#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "publish/source.h"

namespace zenith {

// Returns the tree below the open `directory`, which `path` names in messages.
//
// Every entry is opened relative to its parent, so paths may exceed PATH_MAX and no symlink is ever
// followed. It holds one descriptor and one sorted list of names per directory level, and a
// FileContent keeps its directory open.
std::unique_ptr<Source> OpenDirectorySource(FileDescriptor directory, std::string path);

// Returns the regular file that `path` leads to, as a tree of one entry.
StatusOr<std::unique_ptr<Source>> OpenFileSource(const std::string& path);

// Like OpenFileSource, but returns the content. Any other file type is kNotFound.
StatusOr<SourceFile> OpenRegularFile(const std::string& path);

}  // namespace zenith
