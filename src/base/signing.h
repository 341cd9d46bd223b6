// Ed25519 keys and signatures, and their files. Keys are immutable and thread-safe.
//
// A key file is one line of text: a label, a space, and 32 bytes in hexadecimal.
#pragma once

#include <array>
#include <compare>
#include <string>
#include <string_view>

#include "base/status.h"

namespace zenith {

inline constexpr size_t kKeySize = 32;
inline constexpr size_t kSignatureSize = 64;

// Fails if OpenSSL's configuration, such as FIPS mode, disables Ed25519 or SHA-256. The functions
// that parse a key call this, so that a disabled algorithm is never taken for a wrong signature.
Status CheckCryptographySupport();

class PublicKey {
 public:
  // The default key verifies nothing.
  PublicKey() = default;

  static StatusOr<PublicKey> FromHex(std::string_view text);
  // Reads a file such as root.pub. A byte-order mark, CRLF and surrounding space are ignored.
  static StatusOr<PublicKey> Load(const std::string& path);

  std::string ToHex() const;
  std::string ToFileContent() const;
  bool Verify(std::string_view message, std::string_view signature) const;

  friend auto operator<=>(const PublicKey&, const PublicKey&) = default;

 private:
  friend class PrivateKey;
  explicit PublicKey(std::string raw) : raw_(std::move(raw)) {}

  std::string raw_;
};

class PrivateKey {
 public:
  // Every private key file holds this label, a space, and the seed in hexadecimal.
  static constexpr std::string_view kFileLabel = "zenith-private-key";

  static PrivateKey Generate();
  // `seed` must hold kKeySize bytes.
  static PrivateKey FromSeed(std::string seed);
  static StatusOr<PrivateKey> FromFileContent(std::string_view content);
  static StatusOr<PrivateKey> Load(const std::string& path);

  // Durably creates `path` with mode 0600. Never overwrites: an existing file is kAlreadyExists.
  Status Save(const std::string& path) const;
  const PublicKey& public_key() const { return public_key_; }
  // Returns kSignatureSize bytes.
  std::string Sign(std::string_view message) const;

 private:
  PrivateKey(std::string seed, PublicKey public_key)
      : seed_(std::move(seed)), public_key_(std::move(public_key)) {}

  std::string seed_;
  PublicKey public_key_;
};

// Returns `size` bytes from a cryptographically secure generator.
std::string GenerateRandomBytes(size_t size);

}  // namespace zenith
