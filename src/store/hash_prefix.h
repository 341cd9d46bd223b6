#pragma once

#include <cstdint>
#include <cstring>

#include "base/hash.h"

namespace zenith {

// The first 8 bytes of a hash, in their order in memory.
using HashPrefix = uint64_t;

inline HashPrefix GetHashPrefix(const Hash& hash) {
  HashPrefix prefix = 0;
  std::memcpy(&prefix, hash.bytes.data(), sizeof prefix);
  return prefix;
}

}  // namespace zenith
