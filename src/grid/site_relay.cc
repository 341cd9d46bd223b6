#include "grid/site_relay.h"

#include <algorithm>
#include <deque>

#include "grid/reports.h"

namespace zenith {
namespace {

// Mirrors may follow each other.
constexpr std::string_view kHopCountHeader = "Zenith-Hops";
constexpr uint64_t kMaxHopCount = 4;
constexpr int kMaxReportCount = 256;
constexpr int kMaxQueryCount = 16;  // Their responses are large.

}  // namespace

class SiteRelay::Forwarding : public std::enable_shared_from_this<Forwarding> {
 public:
  Forwarding(SiteRelay& relay, HttpClientRequest request, std::deque<std::string> urls,
             HttpResponder responder)
      : http_(relay.http_),
        counts_(relay.counts_),
        request_(std::move(request)),
        urls_(std::move(urls)),
        responder_(std::move(responder)),
        active_count_(request_.method == "POST" ? counts_->report_count : counts_->query_count) {}
  ~Forwarding() { --active_count_; }

  void Start() {
    if (++active_count_ > (request_.method == "POST" ? kMaxReportCount : kMaxQueryCount))
      return responder_.Send(
          MakeTextResponse(429, "too many requests about sites are in progress"));
    SendToNextUrl();
  }

 private:
  void SendToNextUrl() {
    if (urls_.empty()) return Fail();
    request_.url = urls_.front();
    urls_.pop_front();
    http_.Start(request_, std::bind_front(&Forwarding::HandleResponse, shared_from_this()));
  }

  void HandleResponse(StatusOr<HttpClientResponse> result) {
    // Trying every upstream after a relay has failed would multiply the requests at each hop.
    if (result.ok() && result->status == 502) return Fail();
    const bool is_answer = result.ok() && (result->status / 100 == 2 || result->status == 400 ||
                                           result->status == 429);
    if (!is_answer) return SendToNextUrl();
    HttpResponse response{result->status, {}, HttpBody::FromString(std::move(result->body))};
    for (const char* name : {"Content-Type", "Content-Security-Policy", "X-Content-Type-Options"}) {
      if (const auto value = result->headers.Get(name)) response.headers.Add(name, *value);
    }
    response.headers.Add("Cache-Control", "no-store");
    responder_.Send(std::move(response));
  }

  void Fail() {
    ++counts_->failure_count;
    responder_.Send(MakeTextResponse(502, "this server reaches no origin of 0.5.0 or later"));
  }

  HttpClient& http_;
  const std::shared_ptr<Counts> counts_;
  HttpClientRequest request_;
  std::deque<std::string> urls_;
  const HttpResponder responder_;
  std::atomic<int>& active_count_;
};

bool IsSitesUrlPath(std::string_view path) {
  return path == kSitesUrlPath || path == kSiteReportsUrlPath || path == kSiteUsageUrlPath;
}

void SiteRelay::ForwardRequest(const HttpRequest& request, std::string_view path,
                               const std::string& origin_url,
                               std::vector<std::string> upstream_urls,
                               const HttpResponder& responder) {
  if (request.body.size() > kMaxReportBytes)
    return responder.Send(MakeTextResponse(413, "the report is too large"));
  const uint64_t hop_count = request.headers.GetNumber(kHopCountHeader).value_or(0);
  std::erase(upstream_urls, origin_url);
  if (!upstream_urls.empty()) {
    const size_t first_index = counts_->failure_count % upstream_urls.size();
    std::rotate(upstream_urls.begin(), upstream_urls.begin() + static_cast<ptrdiff_t>(first_index),
                upstream_urls.end());
  }
  if (!origin_url.empty()) upstream_urls.insert(upstream_urls.begin(), origin_url);
  if (hop_count >= kMaxHopCount) upstream_urls.clear();
  std::deque<std::string> urls;
  for (const std::string& url : upstream_urls)
    urls.push_back(url + std::string(path) + (request.query.empty() ? "" : "?" + request.query));

  const bool is_report = request.method == "POST";
  HttpClientRequest forwarded{.method = is_report ? "POST" : "GET",
                              .body = is_report ? request.body : "",
                              .max_response_bytes = is_report ? kKiB : kMaxGridStateBytes,
                              .connect_timeout = std::chrono::seconds(2),
                              .stall_timeout = std::chrono::seconds(is_report ? 5 : 30)};
  forwarded.headers.Add(kHopCountHeader, std::to_string(hop_count + 1));
  std::make_shared<Forwarding>(*this, std::move(forwarded), std::move(urls), responder)->Start();
}

}  // namespace zenith
