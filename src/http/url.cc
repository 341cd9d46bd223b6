#include "http/url.h"

#include <curl/curl.h>

#include <memory>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "base/text.h"

namespace zenith {
namespace {

std::optional<std::string> GetUrlPart(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, flags) != CURLUE_OK) return std::nullopt;
  std::string copy(text);
  curl_free(text);
  return copy;
}

std::string FormatHost(const std::string& host) {
  return host.find(':') == std::string::npos ? host : absl::StrCat("[", host, "]");
}

}  // namespace

std::string HostPort::ToString() const { return absl::StrCat(FormatHost(host), ":", port); }

absl::StatusOr<HostPort> ParseHostPort(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  const std::optional<uint64_t> port = ParseUint64(text.substr(colon_index + 1));
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  if (colon_index == std::string_view::npos || !port || *port > UINT16_MAX ||
      host.find_first_of(has_brackets ? "/[] " : ":/[] ") != std::string_view::npos) {
    return InvalidArgumentError(
        "invalid address {}: expected HOST:PORT with a port from 0 to 65535, such as :8000",
        Quote(text));
  }
  return HostPort{std::string(host), static_cast<uint16_t>(*port)};
}

std::string Url::ToString() const {
  const bool has_default_port = authority.port == (scheme == "https" ? 443 : 80);
  return absl::StrCat(scheme, "://",
                      has_default_port ? FormatHost(authority.host) : authority.ToString(), path);
}

absl::StatusOr<Url> ParseUrl(std::string_view text) {
  std::string input(text);
  absl::StripAsciiWhitespace(&input);
  const auto make_error = [text](const char* cause) {
    return InvalidArgumentError("invalid URL {}: {}", Quote(text), cause);
  };
  if (input.empty() || input.starts_with('/') || input.find('\0') != std::string::npos) {
    return make_error("expected http://HOST[:PORT][/PATH]");
  }
  if (input.find("://") == std::string::npos) input.insert(0, "http://");

  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  const CURLUcode code = curl_url_set(parsed.get(), CURLUPART_URL, input.c_str(),
                                      CURLU_NON_SUPPORT_SCHEME | CURLU_DISALLOW_USER);
  if (code != CURLUE_OK) return make_error(curl_url_strerror(code));
  Url url;
  url.scheme = GetUrlPart(parsed.get(), CURLUPART_SCHEME).value_or("");
  if (url.scheme != "http" && url.scheme != "https") {
    return make_error("the scheme must be http or https");
  }
  if (input.find_first_of("?#") != std::string::npos) {
    return make_error("a query or fragment is not allowed");
  }
  const absl::StatusOr<HostPort> authority = ParseHostPort(
      absl::StrCat(absl::AsciiStrToLower(GetUrlPart(parsed.get(), CURLUPART_HOST).value_or("")),
                   ":", GetUrlPart(parsed.get(), CURLUPART_PORT, CURLU_DEFAULT_PORT).value_or("")));
  if (!authority.ok()) return make_error("invalid host or port");
  url.authority = *authority;
  url.path = GetUrlPart(parsed.get(), CURLUPART_PATH).value_or("");
  while (url.path.ends_with('/')) url.path.pop_back();
  return url;
}

absl::StatusOr<std::string> NormalizeUrl(std::string_view text) {
  const absl::StatusOr<Url> url = ParseUrl(text);
  if (!url.ok()) return url.status();
  return url->ToString();
}

}  // namespace zenith
