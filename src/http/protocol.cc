#include "http/protocol.h"

#include <algorithm>

#include "base/status.h"
#include "base/text.h"

namespace zenith {
namespace {

std::string FormatRangeList(const RangeList& ranges) {
  std::string text;
  for (const ByteRange& range : ranges) {
    text += fmt::format("{}{}-{}", text.empty() ? "" : ",", range.offset, range.GetEndOffset() - 1);
  }
  return text;
}

// Returns no ranges if `text` is malformed.
RangeList ParseRangeList(std::string_view text) {
  RangeList ranges;
  for (const std::string_view item : SplitText(text, ',')) {
    const size_t dash_index = item.find('-');
    const std::optional<uint64_t> first = ParseUint64(item.substr(0, dash_index));
    const std::optional<uint64_t> last = ParseUint64(item.substr(dash_index + 1));
    if (dash_index == std::string_view::npos || !first || !last || *first > *last ||
        *last >= kMaxObjectBytes || ranges.size() == kMaxRangesPerPart ||
        (!ranges.empty() && *first < ranges.back().GetEndOffset())) {
      return {};
    }
    ranges.push_back({*first, *last - *first + 1});
  }
  return ranges;
}

}  // namespace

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

std::string MakePartUrlPath(const ObjectPart& part) {
  const std::string path = MakeObjectUrlPath(part.object.hash);
  return part.IsWhole() ? path : path + "?ranges=" + FormatRangeList(part.ranges);
}

RangeList ParseRangeQuery(const HttpRequest& request) {
  const std::optional<std::string_view> text = request.GetQueryParameter("ranges");
  return text ? ParseRangeList(*text) : RangeList();
}

HttpResponse MakePartResponse(const HttpHeaders& request_headers, const HttpBody& part) {
  HttpResponse response = MakeRangeResponse(request_headers, part);
  response.headers.Add(kPartHeader, "1");
  response.headers.Set("Cache-Control", "no-store");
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
  ZENITH_ASSIGN_OR_RETURN(const std::vector<ObjectPart> parts, DecodePartHints(text));
  std::vector<PrefetchHint> hints(parts.size());
  std::ranges::transform(parts, hints.begin(), &ObjectPart::object);
  return hints;
}

std::string EncodePartHints(std::span<const ObjectPart> hints) {
  std::string text;
  for (const auto& [object, ranges] : hints) {
    text += fmt::format("{} {}{}{}\n", object.hash, object.size, ranges.empty() ? "" : " ",
                        FormatRangeList(ranges));
  }
  return text;
}

StatusOr<std::vector<ObjectPart>> DecodePartHints(std::string_view text) {
  std::vector<ObjectPart> hints;
  for (std::string_view line : SplitText(text, '\n')) {
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.empty()) continue;
    if (hints.size() == kMaxHintsPerRequest) {
      return InvalidArgumentError("a request may hold at most {} hints", kMaxHintsPerRequest);
    }
    const std::vector<std::string_view> fields = SplitText(line, ' ');
    const StatusOr<Hash> hash = Hash::FromHex(fields.front());
    const std::optional<uint64_t> size = ParseUint64(fields.size() > 1 ? fields[1] : "");
    if (!hash.ok() || !size || fields.size() > 3) {
      return InvalidArgumentError("hint {} is not a hash, a space and a size", hints.size() + 1);
    }
    hints.push_back({{*hash, *size}, fields.size() > 2 ? ParseRangeList(fields[2]) : RangeList()});
    const RangeList& ranges = hints.back().ranges;
    if (fields.size() > 2 && (ranges.empty() || ranges.back().GetEndOffset() > *size)) {
      return InvalidArgumentError("hint {} does not end with up to {} ascending ranges of {} bytes",
                                  hints.size(), kMaxRangesPerPart, *size);
    }
  }
  return hints;
}

}  // namespace zenith
