// zenith proxy
#include "proxy/proxy.h"

#include <cstdio>

#include "cli/command.h"

namespace zenith {
namespace {

// Adds a repeatable option whose values may also be separated by commas, as for zenith mount.
Option& AddUrlListOption(Command& command, std::string name, std::vector<Url>& urls,
                         std::string description) {
  Option& option = command.AddCustomOption(
      std::move(name), "URL", std::move(description), [&urls](const std::string& value) -> Status {
        for (const std::string_view text : SplitText(value, ',')) {
          ZENITH_ASSIGN_OR_RETURN(urls.emplace_back(), ParseUrl(text));
        }
        return OkStatus();
      });
  option.is_repeatable = true;
  return option;
}

Status RunProxy(const ProxyOptions& options) {
  if (options.max_connections == 0) return InvalidArgumentError("--max-connections must not be 0");
  BlockTerminationSignals();
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<Proxy> proxy, Proxy::Start(options));
  fmt::print("listening on {}\n", proxy->url());
  std::fflush(stdout);
  WaitForTerminationSignal();
  return OkStatus();
}

void DefineProxy(Command& command) {
  auto options = std::make_shared<ProxyOptions>();
  command
      .AddOption("CACHE_DIR", options->cache_directory,
                 "Directory of the cache; created if missing")
      .SetRequired();
  command
      .AddCustomOption("--listen", "HOST:PORT",
                       "Address to serve workers on; port 0 picks a free one",
                       [options](const std::string& value) -> Status {
                         ZENITH_ASSIGN_OR_RETURN(options->listen_address, ParseHostPort(value));
                         return OkStatus();
                       })
      .SetRequired();
  AddUrlListOption(command, "--allow", options->allowed_upstreams,
                   "Base URL of a replica or origin that workers may name")
      .SetRequired();
  command.AddByteSizeOption("--cache-size", options->cache_bytes,
                            "Limit of the cache, which also yields to a filling disk");
  AddUrlListOption(command, "--sibling", options->siblings,
                   "Another proxy of the site, as workers name it; lets hot packs spread");
  command.AddByteSizeOption("--hot-rate", options->hot_bytes_per_second,
                            "Bytes per second of one pack from which it spreads to siblings");
  command.AddOption("--threads", options->thread_count, "Event loops; 0 means one per core");
  command.AddOption("--max-connections", options->max_connections,
                    "Limit of open worker connections, lowered to fit the descriptor limit");
  command.AddOption("--ca-file", options->ca_file, "Certificates to trust for HTTPS upstreams")
      .SetValueName("FILE");
  command
      .AddCustomOption(
          "--no-warm-up", "",
          "Do not take new WAN connections through TCP slow start with 1 MiB of padding each",
          [options](const std::string& value) {
            options->warms_up_connections = value != "true";
            return OkStatus();
          })
      .is_flag = true;
  command.EnableConfigFile();
  command.AddExample(
      "zenith proxy /var/cache/zenith-proxy --listen 0.0.0.0:3128 --allow http://replica1:8000 "
      "--allow http://replica2:8000");
  command.SetAction([options] { return RunProxy(*options); });
}

const CommandRegistration kRegistration("proxy", "Run a site's caching proxy", DefineProxy);

}  // namespace
}  // namespace zenith
