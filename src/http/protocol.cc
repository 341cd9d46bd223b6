#include "http/protocol.h"

#include <algorithm>

#include "base/status.h"
#include "base/text.h"

namespace zenith {

std::string MakeObjectUrlPath(const Hash& hash) { return "/" + GetObjectPath(hash); }

std::optional<ObjectUrlPath> ParseObjectUrlPath(std::string_view path) {
  static const size_t kSuffixSize = MakeObjectUrlPath(Hash()).size();
  const std::optional<Hash> hash = ParseObjectPath(path);
  if (!hash || path.size() < kSuffixSize) return std::nullopt;
  return ObjectUrlPath{path.substr(0, path.size() - kSuffixSize), *hash};
}

HttpResponse MakeObjectResponse(const HttpHeaders& request_headers, const HttpBody& object) {
  HttpResponse response = MakeRangeResponse(request_headers, object);
  if (response.status / 100 == 2) {
    response.headers.Add("Content-Type", "application/octet-stream");
    response.headers.Add("Cache-Control", "public, max-age=31536000, immutable");
  }
  return response;
}

HttpResponse MakeManifestResponse(HttpBody manifest, std::chrono::seconds lifetime) {
  HttpResponse response{200, {}, std::move(manifest)};
  response.headers.Add("Content-Type", "text/plain; charset=utf-8");
  response.headers.Add("Cache-Control", fmt::format("public, max-age={}", lifetime.count()));
  return response;
}

std::string MakeLongPollUrlPath(const LongPoll& poll) {
  return fmt::format("{}?after={}&wait={}", kManifestUrlPath, poll.after_revision,
                     poll.wait.count());
}

std::optional<LongPoll> ParseLongPoll(const HttpRequest& request) {
  const std::optional<uint64_t> after =
      ParseUint64(request.GetQueryParameter("after").value_or(""));
  const std::optional<uint64_t> wait = ParseUint64(request.GetQueryParameter("wait").value_or(""));
  if (!after || !wait) return std::nullopt;
  return LongPoll{*after,
                  std::chrono::seconds(std::min<uint64_t>(*wait, kMaxLongPollWait.count()))};
}

std::string EncodePrefetchHints(std::span<const PrefetchHint> hints) {
  std::string text;
  for (const PrefetchHint& hint : hints) text += fmt::format("{} {}\n", hint.hash, hint.size);
  return text;
}

StatusOr<std::vector<PrefetchHint>> DecodePrefetchHints(std::string_view text) {
  std::vector<PrefetchHint> hints;
  for (std::string_view line : SplitText(text, '\n')) {
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.empty()) continue;
    if (hints.size() == kMaxHintsPerRequest) {
      return InvalidArgumentError("a request may hold at most {} hints", kMaxHintsPerRequest);
    }
    const size_t space_index = line.find(' ');
    const StatusOr<Hash> hash = Hash::FromHex(line.substr(0, space_index));
    const std::optional<uint64_t> size = ParseUint64(line.substr(space_index + 1));
    if (!hash.ok() || !size || space_index == std::string_view::npos) {
      return InvalidArgumentError("hint {} is not a hash, a space and a size", hints.size() + 1);
    }
    hints.push_back({*hash, *size});
  }
  return hints;
}

}  // namespace zenith
