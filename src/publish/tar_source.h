#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "publish/source.h"

namespace zenith {

// Reads the whole tar archive from `input`, which `description` names in messages, and returns its
// tree. Members may come in any order, so their content waits in an unnamed file in $TMPDIR (by
// default /var/tmp), which needs space for the unpacked archive. Memory is bounded.
StatusOr<std::unique_ptr<Source>> OpenTarSource(FileDescriptor input,
                                                const std::string& description);

}  // namespace zenith
