#include "http/message.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace zenith {
namespace {

// The numeric absl::StatusCode, which is more exact than the HTTP status.
constexpr std::string_view kErrorCodeHeader = "Zenith-Error-Code";

struct StatusMapping {
  StatusCode code;
  int http_status;
};

// The first match wins in either direction.
constexpr auto kStatusMappings = std::to_array<StatusMapping>({
    {StatusCode::kInvalidArgument, 400},
    {StatusCode::kUnauthenticated, 401},
    {StatusCode::kPermissionDenied, 403},
    {StatusCode::kNotFound, 404},
    {StatusCode::kNotFound, 410},
    {StatusCode::kAborted, 409},
    {StatusCode::kAlreadyExists, 409},
    {StatusCode::kFailedPrecondition, 412},
    {StatusCode::kOutOfRange, 413},
    {StatusCode::kOutOfRange, 416},
    {StatusCode::kUnimplemented, 501},
    {StatusCode::kUnimplemented, 405},
    {StatusCode::kUnavailable, 503},
    {StatusCode::kUnavailable, 408},
    {StatusCode::kUnavailable, 429},
    {StatusCode::kCancelled, 503},
    {StatusCode::kDeadlineExceeded, 504},
    {StatusCode::kResourceExhausted, 507},
});

HttpResponse MakeUncachedResponse(int status, std::string_view content_type, std::string body) {
  HttpResponse response{status, {}, HttpBody::FromString(std::move(body))};
  response.headers.Add("Content-Type", content_type);
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

}  // namespace

std::optional<std::string_view> HttpRequest::GetQueryParameter(std::string_view name) const {
  return FindListParameter(query, '&', name);
}

HttpBody HttpBody::FromString(std::string bytes) {
  return FromSharedString(std::make_shared<const std::string>(std::move(bytes)));
}

HttpBody HttpBody::FromSharedString(std::shared_ptr<const std::string> bytes) {
  const std::string_view view = *bytes;
  return FromMemory(view, std::move(bytes));
}

HttpBody HttpBody::FromMemory(std::string_view bytes, std::shared_ptr<const void> owner) {
  HttpBody body;
  body.data_ = bytes.data();
  body.range_ = {0, bytes.size()};
  body.owner_ = std::move(owner);
  return body;
}

HttpBody HttpBody::FromDescriptor(int descriptor, ByteRange range,
                                  std::shared_ptr<const void> owner) {
  HttpBody body;
  body.descriptor_ = descriptor;
  body.range_ = range;
  body.owner_ = std::move(owner);
  return body;
}

HttpBody HttpBody::Slice(ByteRange range) const {
  HttpBody slice = *this;
  slice.range_ = {range_.offset + range.offset, range.size};
  return slice;
}

HttpBody HttpBody::Concatenate(const std::vector<HttpBody>& bodies) {
  if (bodies.size() == 1) return bodies.front();
  const auto parts = std::make_shared<PartList>();
  HttpBody result;
  for (const HttpBody& body : bodies) {
    for (uint64_t offset = 0; offset < body.size(); offset += parts->back().second.size()) {
      HttpBody part = body.GetContiguousPart(offset);
      result.range_.size += part.size();
      parts->emplace_back(result.range_.size, std::move(part));
    }
  }
  result.parts_ = parts.get();
  result.owner_ = parts;
  return result;
}

HttpBody HttpBody::Select(const RangeList& ranges) const {
  std::vector<HttpBody> slices;
  for (const ByteRange& range : ranges) slices.push_back(Slice(range));
  return Concatenate(slices);
}

HttpBody HttpBody::GetContiguousPart(uint64_t offset) const {
  if (offset == size()) return {};
  if (parts_ == nullptr) return Slice({offset, size() - offset});
  const uint64_t position = range_.offset + offset;
  const auto& [end_position, part] =
      *std::ranges::upper_bound(*parts_, position, {}, &PartList::value_type::first);
  const uint64_t remaining_size = end_position - position;
  return part.Slice({part.size() - remaining_size, std::min(remaining_size, size() - offset)});
}

HttpResponse MakeMetricsResponse(std::string text) {
  HttpResponse response = MakeTextResponse(200, "");
  response.headers.Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  response.body = HttpBody::FromString(std::move(text));
  return response;
}

HttpResponse MakeTextResponse(int status, std::string_view text) {
  return MakeUncachedResponse(status, "text/plain; charset=utf-8", std::string(text) + "\n");
}

HttpResponse MakeJsonResponse(int status, std::string json) {
  return MakeUncachedResponse(status, "application/json", std::move(json));
}

HttpResponse MakeErrorResponse(const absl::Status& error) {
  int http_status = 500;
  for (const StatusMapping& mapping : kStatusMappings) {
    if (mapping.code != error.code()) continue;
    http_status = mapping.http_status;
    break;
  }
  HttpResponse response = MakeTextResponse(http_status, std::string(error.message()));
  response.headers.Add(kErrorCodeHeader, std::to_string(error.raw_code()));
  return response;
}

HttpResponse MakeRangeResponse(const HttpHeaders& request_headers, const HttpBody& body) {
  const std::optional<ByteRange> range =
      ParseRangeHeader(request_headers.Get("Range").value_or(""), body.size());
  if (!range) {
    HttpResponse response{200, {}, body};
    response.headers.Add("Accept-Ranges", "bytes");
    return response;
  }
  if (range->size == 0) {
    HttpResponse response = MakeTextResponse(
        416, absl::StrCat("the range is outside the body of ", body.size(), " bytes"));
    response.headers.Add("Content-Range", absl::StrCat("bytes */", body.size()));
    return response;
  }
  HttpResponse response{206, {}, body.Slice(*range)};
  response.headers.Add("Content-Range",
                       absl::StrCat("bytes ", range->offset, "-", range->offset + range->size - 1,
                                    "/", body.size()));
  return response;
}

StatusCode ConvertHttpStatus(int http_status, const HttpHeaders& headers) {
  const uint64_t code = headers.GetNumber(kErrorCodeHeader).value_or(0);
  if (code > 0 && code <= static_cast<uint64_t>(StatusCode::kUnauthenticated)) {
    return static_cast<StatusCode>(code);
  }
  for (const StatusMapping& mapping : kStatusMappings) {
    if (mapping.http_status == http_status) return mapping.code;
  }
  return http_status >= 500 ? StatusCode::kUnavailable : StatusCode::kUnknown;
}

}  // namespace zenith
