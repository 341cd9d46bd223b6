#include <memory>

#include "cli/server_options.h"
#include "http/server.h"
#include "worker/job/mount_metrics.h"

namespace zenith {
namespace {

struct MetricsOptions {
  HostPort listen_address;
  Duration timeout = std::chrono::seconds(5);  // Half of Prometheus's default scrape timeout.
};

Status RunMetricsServer(const MetricsOptions& options) {
  ZENITH_RETURN_IF_ERROR(PrepareServerProcess());
  MountMetricsCollector collector;
  const auto handle_request = [&](const HttpRequest& request) {
    if (request.method != "GET" || request.path != "/metrics")
      return MakeTextResponse(404, "this server has only /metrics and /health");
    const StatusOr<std::string> text = collector.CollectMetrics(options.timeout);
    if (!text.ok()) return MakeTextResponse(503, std::string(GetMessage(text.status())));
    return MakeMetricsResponse(*text);
  };
  ZENITH_ASSIGN_OR_RETURN(
      const auto server,
      HttpServer::Start({.listen_address = options.listen_address,
                         .thread_count = 1,
                         .max_connections = 64,
                         .serves_metrics = false},
                        MakeBlockingHandler(handle_request, /*thread_count=*/4)));
  AnnounceUrlAndWait(server->url());
  return OkStatus();
}

const CommandRegistration kRegistration(
    "metrics", "Serve the metrics of all mounts of this machine", [](Command& command) {
      auto options = std::make_shared<MetricsOptions>();
      AddListenOption(command, options->listen_address);
      command.AddOption("--timeout", options->timeout,
                        "How long a scrape waits for a mount that does not answer");
      command.EnableConfigFile();
      command.AddExample("zenith metrics --listen :9868");
      command.SetAction([options] { return RunMetricsServer(*options); });
    });

}  // namespace
}  // namespace zenith
