// Parses prefetch hints, siblings' logs, ranges, object paths and URLs. Whatever parses must
// survive a round trip.
#include "http/headers.h"
#include "http/protocol.h"
#include "http/url.h"
#include "proxy/siblings/sibling_protocol.h"

namespace zenith {
namespace {

void CheckHints(std::string_view text) {
  if (const auto hints = DecodePrefetchHints(text); hints.ok()) {
    ZENITH_CHECK(hints->size() <= kMaxHintsPerRequest);
    ZENITH_CHECK(DecodePrefetchHints(EncodePrefetchHints(*hints)).value() == *hints);
  }
}

void CheckSharedObjectPage(std::string_view bytes) {
  if (const auto page = DecodeSharedObjectPage(bytes); page.ok()) {
    ZENITH_CHECK(DecodeSharedObjectPage(EncodeSharedObjectPage(*page)).value() == *page);
  }
}

void CheckRange(std::string_view text) {
  constexpr uint64_t kBodySize = 1000;
  if (const auto range = ParseRangeHeader(text, kBodySize); range && range->size > 0) {
    ZENITH_CHECK(range->offset < kBodySize && range->size <= kBodySize - range->offset);
  }
}

void CheckUrl(std::string_view text) {
  if (const auto path = ParseObjectUrlPath(text)) {
    ZENITH_CHECK(text.ends_with(GetObjectPath(path->hash)));
  }
  if (const auto url = NormalizeUrl(text); url.ok()) {
    ZENITH_CHECK(NormalizeUrl(*url).value() == *url);
  }
  ParseHostPort(text).IgnoreError();
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Random mutations rarely produce these prefixes, so each is also supplied.
  const std::string input(data, size);
  const zenith::Hash hash = zenith::ComputeHash("");
  zenith::CheckHints(input);
  zenith::CheckHints(hash.ToHex() + input);
  zenith::CheckSharedObjectPage(input);
  zenith::CheckRange(input);
  zenith::CheckRange("bytes=" + input);
  zenith::CheckUrl("http://" + input);
  zenith::CheckUrl(input + zenith::GetObjectPath(hash));
  return 0;
}
