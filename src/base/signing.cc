#include "base/signing.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <sys/random.h>

#include <cerrno>
#include <memory>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr std::string_view kPublicKeyLabel = "zenith-public-key";
constexpr uint64_t kMaxKeyFileBytes = 4096;

using KeyHandle = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using ContextHandle = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* AsUnsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

KeyHandle ImportSeed(std::string_view seed) {
  KeyHandle key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, AsUnsigned(seed), seed.size()),
      EVP_PKEY_free);
  ZENITH_CHECK(key != nullptr);
  return key;
}

// The error never repeats `content`, which may be secret.
StatusOr<std::string> ParseKeyFile(std::string_view content, std::string_view label) {
  if (content.starts_with("\xEF\xBB\xBF")) content.remove_prefix(3);
  std::string line(content);
  absl::RemoveExtraAsciiWhitespace(&line);
  const std::vector<std::string_view> fields = SplitText(line, ' ');
  if (fields.size() == 2 && fields[0] == label) {
    const std::optional<std::string> raw = DecodeHex(fields[1]);
    if (raw && raw->size() == kKeySize) return *raw;
  }
  if (fields[0] != label && (fields[0] == kPublicKeyLabel || fields[0] == PrivateKey::kFileLabel)) {
    return InvalidArgumentError("expected a {}, found a {}", label, fields[0]);
  }
  return InvalidArgumentError("expected \"{}\" followed by 64 hexadecimal digits", label);
}

StatusOr<std::string> LoadKeyFile(const std::string& path, std::string_view label) {
  ZENITH_RETURN_IF_ERROR(CheckCryptographySupport());
  ZENITH_ASSIGN_OR_RETURN(const std::string content,
                          ReadFile(GetRealFileSystem(), path, kMaxKeyFileBytes));
  StatusOr<std::string> raw = ParseKeyFile(content, label);
  if (!raw.ok()) return AddContext(raw.status(), "key file " + Quote(path));
  return raw;
}

}  // namespace

Status CheckCryptographySupport() {
  static const bool is_supported = [] {
    EVP_SIGNATURE* const signature = EVP_SIGNATURE_fetch(nullptr, "ED25519", nullptr);
    EVP_MD* const digest = EVP_MD_fetch(nullptr, "SHA256", nullptr);
    const bool has_both = signature != nullptr && digest != nullptr;
    EVP_SIGNATURE_free(signature);
    EVP_MD_free(digest);
    return has_both;
  }();
  if (is_supported) return OkStatus();
  return FailedPreconditionError(
      "this host's OpenSSL configuration disables Ed25519 or SHA-256, as FIPS mode does, and "
      "Zenith "
      "needs both; if your policy allows it, run Zenith with OPENSSL_CONF=/dev/null");
}

StatusOr<PublicKey> PublicKey::FromHex(std::string_view text) {
  ZENITH_RETURN_IF_ERROR(CheckCryptographySupport());
  std::optional<std::string> raw = DecodeHex(text);
  if (!raw || raw->size() != kKeySize) {
    return InvalidArgumentError("invalid public key {}: expected 64 hexadecimal digits",
                                Quote(text.substr(0, 80)));
  }
  return PublicKey(*std::move(raw));
}

StatusOr<PublicKey> PublicKey::Load(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(std::string raw, LoadKeyFile(path, kPublicKeyLabel));
  return PublicKey(std::move(raw));
}

std::string PublicKey::ToHex() const { return EncodeHex(raw_); }

std::string PublicKey::ToFileContent() const {
  return fmt::format("{} {}\n", kPublicKeyLabel, ToHex());
}

bool PublicKey::Verify(std::string_view message, std::string_view signature) const {
  if (raw_.size() != kKeySize || signature.size() != kSignatureSize) return false;
  const KeyHandle key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, AsUnsigned(raw_), kKeySize),
      EVP_PKEY_free);
  const ContextHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool valid =
      key && context &&
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), AsUnsigned(signature), signature.size(), AsUnsigned(message),
                       message.size()) == 1;
  if (!valid) ERR_clear_error();
  return valid;
}

PrivateKey PrivateKey::Generate() { return FromSeed(GenerateRandomBytes(kKeySize)); }

PrivateKey PrivateKey::FromSeed(std::string seed) {
  std::string raw(kKeySize, '\0');
  size_t size = raw.size();
  ZENITH_CHECK(EVP_PKEY_get_raw_public_key(ImportSeed(seed).get(),
                                           reinterpret_cast<unsigned char*>(raw.data()),
                                           &size) == 1);
  return {std::move(seed), PublicKey(std::move(raw))};
}

StatusOr<PrivateKey> PrivateKey::FromFileContent(std::string_view content) {
  ZENITH_RETURN_IF_ERROR(CheckCryptographySupport());
  ZENITH_ASSIGN_OR_RETURN(std::string seed, ParseKeyFile(content, kFileLabel));
  return FromSeed(std::move(seed));
}

StatusOr<PrivateKey> PrivateKey::Load(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(std::string seed, LoadKeyFile(path, kFileLabel));
  return FromSeed(std::move(seed));
}

Status PrivateKey::Save(const std::string& path) const {
  FileSystem& file_system = GetRealFileSystem();
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kCreateNew, 0600));
  Status status = file->WriteAt(0, fmt::format("{} {}\n", kFileLabel, EncodeHex(seed_)));
  if (status.ok()) status = file->Sync();
  if (status.ok()) status = file_system.SyncDirectory(GetParentPath(path));
  if (!status.ok()) file_system.RemoveFile(path).IgnoreError();
  return status;
}

std::string PrivateKey::Sign(std::string_view message) const {
  const KeyHandle key = ImportSeed(seed_);
  const ContextHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(kSignatureSize, '\0');
  size_t size = signature.size();
  ZENITH_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  ZENITH_CHECK(EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()),
                              &size, AsUnsigned(message), message.size()) == 1);
  return signature;
}

std::string GenerateRandomBytes(size_t size) {
  std::string bytes(size, '\0');
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = getrandom(bytes.data() + offset, size - offset, 0);
    ZENITH_CHECK(count > 0 || errno == EINTR);
    if (count > 0) offset += count;
  }
  return bytes;
}

}  // namespace zenith
