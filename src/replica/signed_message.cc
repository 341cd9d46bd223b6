#include "replica/signed_message.h"

#include <array>

#include "base/text.h"

namespace zenith {

std::string EncodeSignedMessage(std::string_view type, std::string_view payload,
                                const PrivateKey& key) {
  const std::string signature = key.Sign(fmt::format("{}\n{}", type, payload));
  return fmt::format("{}\n{}\n{}\n{}", type, key.public_key().ToHex(), EncodeHex(signature),
                     payload);
}

StatusOr<SignedMessage> DecodeSignedMessage(std::string_view type, std::string_view text) {
  std::array<std::string_view, 3> lines;
  for (std::string_view& line : lines) {
    const size_t end = text.find('\n');
    if (end == std::string_view::npos) return InvalidArgumentError("truncated {} message", type);
    line = text.substr(0, end);
    text.remove_prefix(end + 1);
  }
  if (lines[0] != type) return InvalidArgumentError("expected a message of type {}", type);
  const StatusOr<PublicKey> signer = PublicKey::FromHex(lines[1]);
  const std::optional<std::string> signature = DecodeHex(lines[2]);
  if (!signer.ok() || !signature ||
      !signer->Verify(fmt::format("{}\n{}", type, text), *signature)) {
    return UnauthenticatedError("the {} message has an invalid signature", type);
  }
  return SignedMessage{*signer, std::string(text)};
}

}  // namespace zenith
