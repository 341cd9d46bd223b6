// Decodes manifests, key lists, timestamps and trust records, as given and with a valid signature
// added, so that mutations reach the code behind the signature check.
#include "catalog/legacy_descriptions.h"
#include "format/signed_timestamp.h"
#include "format/trust.h"

namespace zenith {
namespace {

const PrivateKey& GetKey() {
  // The root key of the golden files, which seed the corpus.
  static const PrivateKey key = PrivateKey::FromSeed(std::string(kKeySize, 'n'));
  return key;
}

std::string ReplaceSignatures(std::string_view text) {
  const std::string body(text.substr(0, text.find("signature ")));
  return fmt::format("{}signature {} {}\n", body, GetKey().public_key().ToHex(),
                     EncodeHex(GetKey().Sign(body)));
}

void CheckText(std::string_view text) {
  VerifyTimestamp(text, "manifest", {.signing_keys = {GetKey().public_key()}}).IgnoreError();
  if (auto manifest = DecodeManifest(text); manifest.ok()) {
    manifest->signing_key = GetKey().public_key();
    ZENITH_CHECK(DecodeManifest(EncodeManifest(*manifest, GetKey())).value() == *manifest);
  }
  if (auto list = DecodeKeyList(text); list.ok()) {
    list->root_key = GetKey().public_key();
    list->previous_root_key.reset();
    ZENITH_CHECK(DecodeKeyList(EncodeKeyList(*list, GetKey())).value() == *list);
  }
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view input(data, size);
  zenith::CheckText(input);
  zenith::CheckText(zenith::ReplaceSignatures(input));
  zenith::DecodeTrustRecord(input, zenith::GetKey().public_key()).IgnoreError();
  const auto operations = zenith::DecodeOperations(input).operations;
  ZENITH_CHECK(zenith::DecodeOperations(zenith::EncodeOperations(operations)).operations ==
               operations);
  zenith::ParseLegacyDescription(std::string(input));
  zenith::PrivateKey::FromFileContent(input).IgnoreError();
  return 0;
}
