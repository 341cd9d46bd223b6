// The parameters and the result of a garbage collection, and their form on the wire.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/signing.h"

namespace zenith {

inline constexpr Duration kDefaultGracePeriod = std::chrono::hours(1);

struct CollectOptions {
  // Objects stay for this long after they were stored, and after a manifest last reached them.
  Duration grace_period = kDefaultGracePeriod;
  bool dry_run = false;
  // For a dry run: revisions to treat as if they had just expired.
  std::vector<uint64_t> expiring_revisions;
};

// The stored bytes that a tagged revision keeps once all untagged ones have expired.
struct TagUsage {
  bool operator==(const TagUsage&) const = default;

  uint64_t revision = 0;
  std::vector<std::string> tags;
  uint64_t retained_bytes = 0;   // Of the objects that the current revision does not reach.
  uint64_t exclusive_bytes = 0;  // Of those that no other tagged revision reaches either.
};

struct CollectReport {
  bool operator==(const CollectReport&) const = default;

  uint64_t live_objects = 0;  // The manifest reaches them.
  uint64_t live_bytes = 0;
  uint64_t dead_bytes_in_live_packs = 0;
  uint64_t deferred_objects = 0;  // Unreachable, but leased or within the grace period.
  uint64_t deferred_bytes = 0;
  uint64_t removed_objects = 0;
  uint64_t removed_bytes = 0;
  std::vector<TagUsage> tagged_revisions;  // Only of a dry run.
};

std::string EncodeCollectOptions(const CollectOptions& options);
StatusOr<CollectOptions> DecodeCollectOptions(std::string_view json);
std::string EncodeCollectReport(const CollectReport& report);
StatusOr<CollectReport> DecodeCollectReport(std::string_view json);

// On a replica, a GET here returns a nonce. A POST of a signed request with that nonce runs a
// collection, and is answered with its report. Each nonce is valid once.
inline constexpr std::string_view kCollectUrlPath = "/gc";

struct CollectRequest {
  PublicKey signer;
  std::string nonce;
  CollectOptions options;
};

std::string EncodeCollectRequest(std::string_view nonce, const CollectOptions& options,
                                 const PrivateKey& publisher_key);
// Verifies the signature, but not who the signer is.
StatusOr<CollectRequest> DecodeCollectRequest(std::string_view message);

}  // namespace zenith
