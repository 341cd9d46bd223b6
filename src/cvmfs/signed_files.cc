#include "cvmfs/signed_files.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith::cvmfs {
namespace {

constexpr uint64_t kMaxKeyFileBytes = 64 * kKiB;

template <typename Type>
using Handle = std::unique_ptr<Type, void (*)(Type*)>;

const unsigned char* ToBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Handle<BIO> OpenMemory(std::string_view bytes) {
  return {BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())), BIO_free_all};
}

Handle<EVP_PKEY> ParsePublicKey(std::string_view text) {
  return {PEM_read_bio_PUBKEY(OpenMemory(text).get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
}

// Returns the lines before "--". The hash of those follows on its own line, and then the signature.
StatusOr<std::vector<std::string_view>> SplitSignedFile(std::string_view bytes,
                                                        Signature& signature) {
  constexpr std::string_view kSeparator = "\n--\n";
  const size_t body_end = bytes.find(kSeparator);
  if (body_end == std::string_view::npos) return DataLossError("it has no signature");
  const std::string_view rest = bytes.substr(body_end + kSeparator.size());
  signature.signed_text = rest.substr(0, rest.find('\n'));
  signature.bytes = rest.substr(std::min(rest.size(), signature.signed_text.size() + 1));
  ZENITH_ASSIGN_OR_RETURN(const ContentHash expected, ContentHash::Parse(signature.signed_text));
  ZENITH_ASSIGN_OR_RETURN(const ContentHash actual,
                          ComputeContentHash(expected.algorithm, bytes.substr(0, body_end + 1)));
  if (actual != expected) return DataLossError("its content does not match its hash");
  return SplitText(bytes.substr(0, body_end), '\n');
}

// The master key signs the text itself, without a digest.
bool HasMasterSignature(const Signature& signature, std::string_view master_key) {
  const Handle<EVP_PKEY> key = ParsePublicKey(master_key);
  const Handle<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(key.get(), nullptr), EVP_PKEY_CTX_free);
  return context && EVP_PKEY_verify_init(context.get()) == 1 &&
         EVP_PKEY_verify(context.get(), ToBytes(signature.bytes), signature.bytes.size(),
                         ToBytes(signature.signed_text), signature.signed_text.size()) == 1;
}

bool HasCertificateSignature(const Signature& signature, const X509& certificate) {
  const Handle<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return context &&
         EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha1(), nullptr,
                              X509_get0_pubkey(&certificate)) == 1 &&
         EVP_DigestVerify(context.get(), ToBytes(signature.bytes), signature.bytes.size(),
                          ToBytes(signature.signed_text), signature.signed_text.size()) == 1;
}

Handle<X509> ParseCertificate(std::string_view text) {
  return {PEM_read_bio_X509(OpenMemory(text).get(), nullptr, nullptr, nullptr), X509_free};
}

// Skips the lines that start with no fingerprint.
std::vector<ContentHash> ParseFingerprints(std::span<const std::string_view> lines) {
  std::vector<ContentHash> fingerprints;
  for (const std::string_view line : lines) {
    std::string text(line.substr(0, line.find_first_of(" \t\r#")));
    std::erase(text, ':');
    const StatusOr<ContentHash> fingerprint = ContentHash::Parse(absl::AsciiStrToLower(text));
    if (fingerprint.ok()) fingerprints.push_back(*fingerprint);
  }
  return fingerprints;
}

bool IsListed(std::span<const ContentHash> fingerprints, const X509& certificate) {
  std::string encoded(std::max(i2d_X509(&certificate, nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoded.data());
  if (encoded.empty() || i2d_X509(&certificate, &output) <= 0) return false;
  return std::ranges::any_of(fingerprints, [&](const ContentHash& fingerprint) {
    const StatusOr<ContentHash> hash = ComputeContentHash(fingerprint.algorithm, encoded);
    return hash.ok() && *hash == fingerprint;
  });
}

}  // namespace

StatusOr<RepositoryManifest> ParseManifest(std::string_view bytes) {
  RepositoryManifest manifest;
  ZENITH_ASSIGN_OR_RETURN(const auto lines, SplitSignedFile(bytes, manifest.signature));
  std::map<char, std::string_view> fields;
  for (const std::string_view line : lines) {
    if (!line.empty()) fields[line.front()] = line.substr(1);
  }
  const std::optional<uint64_t> revision = ParseUint64(fields['S']);
  if (!revision || fields['N'].empty()) return DataLossError("it has no revision or no name");
  manifest.name = fields['N'];
  manifest.revision = *revision;
  manifest.unix_seconds = ParseUint64(fields['T']).value_or(0);
  ZENITH_ASSIGN_OR_RETURN(manifest.root_catalog, ContentHash::Parse(fields['C']));
  ZENITH_ASSIGN_OR_RETURN(manifest.certificate, ContentHash::Parse(fields['X']));
  if (fields.contains('H')) {
    ZENITH_ASSIGN_OR_RETURN(manifest.history, ContentHash::Parse(fields['H']));
  }
  return manifest;
}

StatusOr<Whitelist> ParseWhitelist(std::string_view bytes) {
  Whitelist whitelist;
  ZENITH_ASSIGN_OR_RETURN(const auto lines, SplitSignedFile(bytes, whitelist.signature));
  absl::Time expiry;
  if (lines.size() < 3 || !lines[2].starts_with('N') ||
      !absl::ParseTime("E%E4Y%m%d%H%M%S", std::string(lines[1]), &expiry, nullptr)) {
    return DataLossError("it has no expiry time or no name");
  }
  whitelist.expiry_unix_seconds = absl::ToUnixSeconds(expiry);
  whitelist.name = lines[2].substr(1);
  whitelist.fingerprints = ParseFingerprints(std::span(lines).subspan(3));
  return whitelist;
}

StatusOr<std::string> LoadMasterKey(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(std::string text, ReadFile(GetRealFileSystem(), path, kMaxKeyFileBytes));
  if (ParsePublicKey(text) != nullptr) return text;
  return InvalidArgumentError("{} is no public key in PEM format, as those in /etc/cvmfs/keys are",
                              Quote(path));
}

Status VerifyWhitelist(const Whitelist& whitelist, std::span<const std::string> master_keys,
                       int64_t unix_seconds) {
  if (std::ranges::none_of(master_keys, [&](const std::string& key) {
        return HasMasterSignature(whitelist.signature, key);
      })) {
    return UnauthenticatedError("no --cvmfs-key has signed the whitelist");
  }
  if (unix_seconds <= whitelist.expiry_unix_seconds) return OkStatus();
  return FailedPreconditionError("the whitelist expired at {}; run `cvmfs_server resign`",
                                 FormatUnixTime(whitelist.expiry_unix_seconds));
}

Status VerifyManifest(const RepositoryManifest& manifest, const Whitelist& whitelist,
                      std::string_view certificate) {
  if (manifest.name != whitelist.name) {
    return UnauthenticatedError("the manifest is of {}, but the whitelist of {}",
                                Quote(manifest.name), Quote(whitelist.name));
  }
  const Handle<X509> parsed = ParseCertificate(certificate);
  if (parsed == nullptr || !IsListed(whitelist.fingerprints, *parsed)) {
    return UnauthenticatedError("the whitelist does not list the manifest's certificate");
  }
  if (HasCertificateSignature(manifest.signature, *parsed)) return OkStatus();
  return UnauthenticatedError("the manifest's signature does not match its certificate");
}

Status ApplyBlacklist(std::string_view blacklist, std::string_view certificate,
                      RepositoryManifest& manifest) {
  const std::vector<std::string_view> lines = SplitText(blacklist, '\n');
  const Handle<X509> parsed = ParseCertificate(certificate);
  if (parsed == nullptr || IsListed(ParseFingerprints(lines), *parsed))
    return UnauthenticatedError("the manifest's certificate is revoked");
  for (const std::string_view line : lines) {
    std::istringstream words{std::string(line)};
    std::string name;
    if (uint64_t revision = 0; words >> name >> revision && name == '<' + manifest.name)
      manifest.min_allowed_revision = std::max(manifest.min_allowed_revision, revision);
  }
  if (manifest.revision >= manifest.min_allowed_revision) return OkStatus();
  return UnauthenticatedError("the server has revision {}, and those below {} are revoked",
                              manifest.revision, manifest.min_allowed_revision);
}

}  // namespace zenith::cvmfs
