#include "replica/heartbeat_message.h"

#include "base/text.h"

namespace zenith {
namespace {

constexpr std::string_view kEpochParameter = "heartbeat";  // The only one of 0.5.0.
constexpr std::string_view kSequenceParameter = "sequence";
constexpr std::string_view kSignerParameter = "signer";
constexpr std::string_view kSignatureParameter = "signature";

std::string MakeSignedText(uint64_t epoch_id, uint64_t sequence_number) {
  return fmt::format("zenith-heartbeat 1\n{}\n{}", epoch_id, sequence_number);
}

}  // namespace

std::string HeartbeatEncoder::EncodeHeartbeat(uint64_t epoch_id) {
  const uint64_t sequence_number = ++sequence_number_;
  return fmt::format("&{}={}&{}={}&{}={}&{}={}", kEpochParameter, epoch_id, kSequenceParameter,
                     sequence_number, kSignerParameter, public_key().ToHex(), kSignatureParameter,
                     EncodeHex(key_.Sign(MakeSignedText(epoch_id, sequence_number))));
}

std::optional<replication::HeartbeatReceived> DecodeHeartbeat(const HttpRequest& request) {
  const auto get_parameter = [&](std::string_view name) {
    return std::string(request.GetQueryParameter(name).value_or(""));
  };
  const std::optional<uint64_t> epoch_id = ParseUint64(get_parameter(kEpochParameter));
  if (!epoch_id) return std::nullopt;
  const uint64_t sequence_number = ParseUint64(get_parameter(kSequenceParameter)).value_or(0);
  const StatusOr<PublicKey> signer = PublicKey::FromHex(get_parameter(kSignerParameter));
  if (!signer.ok() || !signer->Verify(MakeSignedText(*epoch_id, sequence_number),
                                      DecodeHex(get_parameter(kSignatureParameter)).value_or(""))) {
    return replication::HeartbeatReceived{*epoch_id};
  }
  return replication::HeartbeatReceived{*epoch_id, *signer, sequence_number};
}

}  // namespace zenith
