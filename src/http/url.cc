#include "http/url.h"

#include <algorithm>
#include <boost/url.hpp>
#include <boost/url/src.hpp>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "base/text.h"

namespace zenith {
namespace {

std::string FormatHost(const std::string& host) {
  return host.find(':') == std::string::npos ? host : absl::StrCat("[", host, "]");
}

// Users may type characters in a path that RFC 3986 requires to be escaped. Existing escapes must
// stay, which boost::urls::encode does not permit.
std::string EscapeTypedUrl(std::string_view text) {
  constexpr auto kUnescaped = boost::urls::pchars + boost::urls::grammar::lut_chars("/[]?#% ");
  std::string escaped;
  for (const char character : text) {
    escaped += kUnescaped(character) ? std::string(1, character)
                                     : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return escaped;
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

  input = EscapeTypedUrl(input);
  const auto parsed = boost::urls::parse_uri(input);
  if (!parsed) return make_error("expected http://HOST[:PORT][/PATH]");
  if (parsed->has_userinfo()) return make_error("credentials are not allowed");
  Url url{absl::AsciiStrToLower(std::string(parsed->scheme()))};
  if (url.scheme != "http" && url.scheme != "https") {
    return make_error("the scheme must be http or https");
  }
  if (parsed->has_query() || parsed->has_fragment()) {
    return make_error("a query or fragment is not allowed");
  }
  const char* default_port = url.scheme == "https" ? "443" : "80";
  const absl::StatusOr<HostPort> authority =
      ParseHostPort(absl::AsciiStrToLower(std::string(parsed->encoded_host())) + ":" +
                    (parsed->port().empty() ? default_port : std::string(parsed->port())));
  // Boost 1.81 takes what follows the digits of the port, such as the "x" of ":80x", for the path.
  const bool has_port_suffix = !parsed->encoded_path().empty() && !parsed->is_path_absolute();
  if (!authority.ok() || has_port_suffix || authority->host.empty() ||
      authority->host.find('%') != std::string::npos) {
    return make_error("invalid host or port");
  }
  url.authority = *authority;
  url.path = std::string(boost::urls::url(*parsed).normalize_path().encoded_path());
  while (url.path.ends_with('/')) url.path.pop_back();
  return url;
}

std::string_view GetUrlOrigin(std::string_view url) {
  const size_t scheme_size = url.find("://");
  if (scheme_size == std::string_view::npos || !std::ranges::all_of(url, absl::ascii_isgraph)) {
    return {};
  }
  return url.substr(0, url.find_first_of("/?", scheme_size + 3));
}

absl::StatusOr<std::string> ResolveUrlReference(std::string_view base_url,
                                                std::string_view reference) {
  const auto base = boost::urls::parse_uri(base_url);
  const auto parsed = boost::urls::parse_uri_reference(reference);
  boost::urls::url result;
  if (!base || !parsed || !boost::urls::resolve(*base, *parsed, result)) {
    return InvalidArgumentError("invalid URL {}", Quote(reference));
  }
  return std::string(result.remove_fragment().buffer());
}

absl::StatusOr<std::string> NormalizeUrl(std::string_view text) {
  const absl::StatusOr<Url> url = ParseUrl(text);
  if (!url.ok()) return url.status();
  return url->ToString();
}

}  // namespace zenith
