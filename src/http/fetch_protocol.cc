#include "http/fetch_protocol.h"

#include "base/status.h"
#include "base/text.h"
#include "http/protocol.h"

namespace zenith {
namespace {

constexpr std::string_view kFetchHeader = "Zenith-Fetch";
// A connection option, so that it does not pass a relay, which may mishandle interim responses.
constexpr std::string_view kProgressOption = "Zenith-Progress";

}  // namespace

void AddFetchHeader(const FetchHeader& fetch, HttpHeaders& headers) {
  std::string_view pack_need;
  if (fetch.pack_need == PackNeed::kRange) pack_need = ", range";
  if (fetch.pack_need == PackNeed::kWhole) pack_need = ", whole";
  headers.Add(kFetchHeader,
              fmt::format("size={}, worker={}{}{}{}", fetch.object_bytes, fetch.worker_id,
                          fetch.is_speculative ? ", speculative" : "", pack_need,
                          fetch.is_inspection ? ", inspect" : ""));
  if (fetch.needs_progress_reports) headers.Add("Connection", kProgressOption);
}

FetchHeader ParseFetchHeader(const HttpHeaders& headers) {
  const auto find = [list = headers.Get(kFetchHeader).value_or("")](std::string_view name) {
    return FindListParameter(list, ',', name);
  };
  PackNeed pack_need = PackNeed::kUnstated;
  if (find("range")) {
    pack_need = PackNeed::kRange;
  } else if (find("whole")) {
    pack_need = PackNeed::kWhole;
  }
  return {
      .object_bytes = std::min(ParseUint64(find("size").value_or("")).value_or(0), kMaxObjectBytes),
      .worker_id = ParseUint64(find("worker").value_or("")).value_or(0),
      .is_speculative = find("speculative").has_value(),
      .needs_progress_reports = headers.Get("Connection") == kProgressOption,
      .pack_need = pack_need,
      .is_inspection = find("inspect").has_value()};
}

// kProxyHeader is declared hop-by-hop, but some caches forward it anyway. Those caches add "Via" or
// "Server", which no Zenith server sends.
bool IsFromZenithProxy(const HttpHeaders& response_headers) {
  return response_headers.Contains(kProxyHeader) && !response_headers.Contains("Via") &&
         !response_headers.Contains("Server");
}

}  // namespace zenith
