// The query parameters by which an origin's requests show that it runs. See docs/standby.md.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/signing.h"
#include "http/server.h"
#include "replication/events.h"

namespace zenith {

// Signs with a key of its own, which the epoch offers name. So a replica that lags behind a
// rotation of the signing key can still verify the heartbeats. Thread-safe.
class HeartbeatEncoder {
 public:
  const PublicKey& public_key() const { return key_.public_key(); }
  // Returns the parameters of one request, each after a "&".
  std::string EncodeHeartbeat(uint64_t epoch_id);

 private:
  const PrivateKey key_ = PrivateKey::Generate();
  std::atomic<uint64_t> sequence_number_ = 0;
};

// Returns nullopt if `request` is no heartbeat. Without a valid signature, it has no signer.
std::optional<replication::HeartbeatReceived> DecodeHeartbeat(const HttpRequest& request);

}  // namespace zenith
