// The part of the trace index that concerns one directory.
#pragma once

#include <string>
#include <string_view>

#include "http/client.h"
#include "trace/release_map.h"

namespace zenith {

// A page fits into TCP's initial congestion window.
inline constexpr size_t kMaxPageReleases = 128;

struct IndexPage {
  // True if the page has every release at or above `directory`.
  bool CoversDirectory(std::string_view directory) const;
  // Like IsPackageTree in release_map.h, for a `release` of this page.
  bool IsPackageTree(const std::string& release) const;

  std::string scope;
  // More than kMaxPageReleases releases lie below `scope`, and the page has none of them.
  bool is_partial = false;
  // The server had no index, or did not answer. `releases` are those of an earlier page, or none.
  bool is_provisional = false;
  ReleaseMap releases;  // Those above, at and below `scope`.
};

// The scope is the outermost directory at or above `directory` whose page is not partial, if any.
IndexPage SelectIndexPage(const ReleaseMap& releases, std::string_view directory);

void AddPageHeaders(const IndexPage& page, HttpHeaders& headers);

// Returns the URL of the page of `directory`, relative to the repository's.
std::string MakePageUrlPath(std::string_view directory);
// A server that ignores the query sends the whole index, which is the page of the root.
StatusOr<IndexPage> DecodeIndexPage(std::string_view directory, const HttpClientResponse& response);

}  // namespace zenith
