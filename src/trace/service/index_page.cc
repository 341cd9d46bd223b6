#include "trace/service/index_page.h"

#include "http/protocol.h"
#include "trace/path_lookup.h"
#include "trace/service/index_protocol.h"

namespace zenith {
namespace {

// Returns the child of `ancestor` that `path` lies at or below, or `path` if they are equal.
std::string_view GetNextAncestor(std::string_view path, std::string_view ancestor) {
  return path.substr(0, path.find('/', ancestor.size() + 1));
}

}  // namespace

bool IndexPage::CoversDirectory(std::string_view directory) const {
  return IsAtOrBelow(scope, directory) || (!is_partial && IsAtOrBelow(directory, scope));
}

bool IndexPage::IsPackageTree(const std::string& release) const {
  return is_partial || !IsAtOrBelow(release, scope) || zenith::IsPackageTree(releases, release);
}

IndexPage SelectIndexPage(const ReleaseMap& releases, std::string_view directory) {
  IndexPage page;
  for (;; page.scope = GetNextAncestor(directory, page.scope)) {
    if (const auto found = releases.find(page.scope); found != releases.end()) {
      page.releases.insert(*found);
    }
    page.is_partial = HasReleaseBelow(releases, page.scope, kMaxPageReleases + 1);
    if (!page.is_partial || page.scope == directory) break;
  }
  const auto [begin, end] = FindReleasesBelow(releases, page.scope);
  if (!page.is_partial) page.releases.insert(begin, end);
  return page;
}

void AddPageHeaders(const IndexPage& page, HttpHeaders& headers) {
  const auto depth = page.scope.empty() ? 0 : std::ranges::count(page.scope, '/') + 1;
  headers.Add(kTraceDepthHeader, std::to_string(depth));
  if (page.is_partial) headers.Add(kTracePartialHeader, "1");
}

std::string MakePageUrlPath(std::string_view directory) {
  return fmt::format("{}?{}=/{}", kTracesUrlPath, kTracePathParameter, PercentEncode(directory));
}

StatusOr<IndexPage> DecodeIndexPage(std::string_view directory,
                                    const HttpClientResponse& response) {
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  if (response.headers.Contains(kTracePendingHeader)) {
    return UnavailableError("the server has no trace index yet");
  }
  ZENITH_ASSIGN_OR_RETURN(const TraceIndex entries, DecodeTraceIndex(response.body));
  IndexPage page{.releases = BuildReleaseMap(entries)};
  for (uint64_t depth = response.headers.GetNumber(kTraceDepthHeader).value_or(0);
       depth > 0 && page.scope != directory; --depth) {
    page.scope = GetNextAncestor(directory, page.scope);
  }
  page.is_partial = page.scope == directory && response.headers.Contains(kTracePartialHeader);
  return page;
}

}  // namespace zenith
