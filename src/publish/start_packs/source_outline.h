#pragma once

#include "format/object_ref.h"
#include "publish/source.h"

namespace zenith {

// Writes catalogs with the names, types and sizes of `source`, so that traces can be mapped to it
// before its content is read. Returns the root catalog. Does not rewind `source`. `writer` must be
// thread-safe.
StatusOr<ObjectRef> WriteOutline(Source& source, const ObjectWriter& writer);

}  // namespace zenith
