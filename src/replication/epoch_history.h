// The rule by which an epoch protects its revisions from a key revocation that the origin has lost.
// protocol_model_test.cc checks it.
#pragma once

#include <cstdint>
#include <span>

#include "base/hash.h"
#include "replication/epoch.h"

namespace zenith {

// An epoch, and the key list of its origin's manifest when the record was made. The records of
// 0.3.0 and earlier name no key list.
struct EpochHistory {
  Epoch epoch;
  Hash key_list;
};

// Whether the origin of one of `histories` has left the manifest with `revision` and `key_list`
// behind, which therefore must void nothing. An origin serves only the manifest that it has
// recovered, and revisions of its own epoch.
bool IsSuperseded(std::span<const EpochHistory> histories, uint64_t revision, const Hash& key_list);

}  // namespace zenith
