#include "cli/grid_options.h"

#include <future>

namespace zenith {
namespace {

StatusOr<GridState> FetchFromServer(FetcherOptions options, const std::string& url,
                                    std::string_view path) {
  options.replica_urls = {url};
  std::promise<StatusOr<HttpClientResponse>> result;
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, Fetcher::Create(std::move(options)));
  fetcher->SendRequest(
      {.url = std::string(path), .max_response_bytes = kMaxGridStateBytes},
      [&](StatusOr<HttpClientResponse> response) { result.set_value(std::move(response)); });
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response, result.get_future().get());
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  return DecodeGridState(response.body);
}

}  // namespace

StatusOr<GridState> FetchGridState(const BrowseOptions& options, bool includes_usage) {
  ZENITH_ASSIGN_OR_RETURN(const FetcherOptions fetch, GetFetcherOptions(options));
  Status first_error;
  const std::string_view path = includes_usage ? kSiteUsageUrlPath : kSiteReportsUrlPath;
  std::vector<std::string> urls;
  for (const std::string& list : fetch.replica_urls) {
    for (const std::string_view url : SplitText(list, ',')) {
      if (!url.empty() || urls.empty()) urls.emplace_back(url);
    }
  }
  for (const std::string& url : urls) {
    StatusOr<GridState> state = FetchFromServer(fetch, url, path);
    // A proxy of an older version, or one that is down, ends such a request.
    if (!state.ok() && fetch.allow_direct && !fetch.proxy_urls.empty()) {
      FetcherOptions direct = fetch;
      direct.proxy_urls = direct.backup_proxy_urls = {};
      state = FetchFromServer(std::move(direct), url, path);
    }
    if (state.ok()) return state;
    first_error.Update(AddContext(state.status(), "cannot get the sites' reports from " + url));
  }
  return first_error;
}

void WarnAboutAbsentSites(const GridState& state) {
  if (state.sites.empty()) {
    fmt::print(stderr, "warning: no site has reported; start the proxies with --site NAME\n");
  } else if (state.may_lack_sites) {
    fmt::print(stderr, "warning: the origin is new, and some sites may not have reported yet\n");
  }
}

}  // namespace zenith
