// zenith proxy
#include "proxy/proxy.h"

#include "base/logging.h"
#include "base/signing.h"
#include "cli/command.h"
#include "cli/repository_options.h"
#include "cli/server_options.h"
#include "grid/reports.h"

namespace zenith {
namespace {

Status RunProxy(const ProxyOptions& options) {
  if (options.max_connections == 0) return InvalidArgumentError("--max-connections must not be 0");
  if (options.report_interval < kMinReportInterval || options.report_interval > kMaxReportInterval)
    return InvalidArgumentError("--report-interval must be from 50ms to 10m");
  ZENITH_RETURN_IF_ERROR(CheckCryptographySupport());
  ZENITH_RETURN_IF_ERROR(PrepareServerProcess());
  StartLogWriterThread();
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<Proxy> proxy, Proxy::Start(options));
  AnnounceUrlAndWait(proxy->url());
  return OkStatus();
}

void DefineProxy(Command& command) {
  auto options = std::make_shared<ProxyOptions>();
  command
      .AddOption("CACHE_DIR", options->cache_directory,
                 "Directory of the cache; created if missing")
      .RejectUrl()
      .SetRequired();
  AddListenOption(command, options->listen_address);
  AddUrlListOption(command, "--allow", options->allowed_upstreams,
                   "Base URL of a replica or origin that workers may name")
      .SetRequired();
  command
      .AddCustomOption("--trust", "FILE",
                       "Public root key of a repository whose published replicas are allowed too",
                       [options](const std::string& path) -> Status {
                         ZENITH_ASSIGN_OR_RETURN(options->trusted_roots.emplace_back(),
                                                 PublicKey::Load(path));
                         return OkStatus();
                       })
      .is_repeatable = true;
  command.AddByteSizeOption("--cache-size", options->cache_bytes,
                            "Limit of the cache, which also yields to a filling disk");
  AddUrlListOption(
      command, "--sibling", options->siblings,
      "Another proxy of the site, as workers name it; shares its cache and WAN fetches");
  command.AddByteSizeOption("--hot-rate", options->hot_bytes_per_second,
                            "Bytes per second of one pack from which it spreads to siblings");
  command.AddParsedOption("--push-budget", "SIZE", options->daily_push_bytes, ParseByteSize,
                          "Bytes per day to fetch ahead of jobs, as access traces predict them "
                          "(default: a quarter of --cache-size)");
  command.AddFlag("--whole-packs", options->fetches_whole_packs,
                  "Fetch whole packs instead of the needed ranges: more WAN bytes, fewer misses");
  command.AddOption("--peer-threshold", options->peer_threshold,
                    "Number of workers fetching at once from which they use peers; 0: always");
  command.AddCustomOption("--site", "NAME", "Report this site's state and usage to the origin",
                          [options](const std::string& name) {
                            options->site_name = name;
                            return ValidateSiteName(name);
                          });
  command.AddOption("--report-interval", options->report_interval,
                    "Time between the reports of --site; workers report six times less often");
  command.AddOption("--threads", options->thread_count, "Event loops; 0 means one per core");
  command.AddOption("--max-connections", options->max_connections,
                    "Limit of open worker connections, lowered to fit the descriptor limit");
  command.AddOption("--ca-file", options->ca_file, "Certificates to trust for HTTPS upstreams")
      .SetValueName("FILE");
  command.AddNegatedFlag("--no-warm-up", options->warms_up_connections,
                         "Do not take new WAN connections through TCP slow start with padding");
  command.EnableConfigFile();
  command.AddExample(
      "zenith proxy /var/cache/zenith-proxy --listen :3128 --allow http://replica1:8000 "
      "--allow http://replica2:8000");
  command.SetAction([options] { return RunProxy(*options); });
}

const CommandRegistration kRegistration("proxy", "Run a site's caching proxy", DefineProxy);

}  // namespace
}  // namespace zenith
