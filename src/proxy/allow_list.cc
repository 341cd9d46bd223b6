#include "proxy/allow_list.h"

#include <algorithm>

#include "absl/strings/ascii.h"

namespace zenith {
namespace {

// Returns whether no server could resolve `path` to a location outside the directory it is below.
bool IsPlainPath(std::string_view path) {
  return (path.empty() || path.starts_with('/')) && path.find("/..") == std::string_view::npos &&
         std::all_of(path.begin(), path.end(), [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view("/._-~+").find(character) != std::string_view::npos;
         });
}

}  // namespace

AllowList::AllowList(const std::vector<Url>& base_urls) {
  for (const Url& url : base_urls) {
    rules_.push_back({Url{url.scheme, url.authority, ""}.ToString(),
                      url.scheme + "://" + url.authority.ToString(), url.path});
  }
}

std::optional<std::string> AllowList::ResolveUrl(std::string_view origin,
                                                 std::string_view path) const {
  std::string url(origin);
  absl::AsciiStrToLower(&url);
  for (const Rule& rule : rules_) {
    if ((url == rule.origin || url == rule.origin_with_port) && path.starts_with(rule.path) &&
        IsPlainPath(path.substr(rule.path.size()))) {
      return url.assign(rule.origin).append(path);
    }
  }
  return std::nullopt;
}

}  // namespace zenith
