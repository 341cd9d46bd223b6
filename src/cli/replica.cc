#include <memory>

#include "cli/command.h"
#include "cli/repository_options.h"
#include "cli/server_options.h"
#include "replica/replica_server.h"

namespace zenith {
namespace {

Status RunReplica(const ReplicaOptions& options) {
  BlockTerminationSignals();
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<ReplicaServer> server,
                          ReplicaServer::Start(options));
  AnnounceUrlAndWait(server->url());
  return OkStatus();
}

void DefineReplicaCommand(Command& command) {
  auto options = std::make_shared<ReplicaOptions>();
  command.AddOption("REPLICA_DIR", options->directory, "Directory of the copy; created if absent")
      .SetRequired();
  AddListenOption(command, options->listen_address);
  AddTrustOption(command, options->trusted_root).SetRequired();
  AddUrlListOption(command, "--upstream", options->upstream_urls,
                   "Origin, replica or static copy to follow")
      .SetRequired();
  command.AddNegatedFlag("--pin-replicas", options->follows_published_replicas,
                         "Follow only --upstream, not the repository's published replicas");
  command.AddOption("--sync-interval", options->sync_interval,
                    "Longest time between two polls of an upstream");
  command.AddOption("--parallel-requests", options->parallel_request_count,
                    "Objects in flight during a sync");
  command.AddOption("--gc-interval", options->gc_interval,
                    "How often to delete unreachable objects; 0 for never");
  command.AddOption("--gc-grace", options->gc_grace_period,
                    "How long an object stays after it has become unreachable");
  command.AddOption("--scrub-interval", options->scrub_interval,
                    "How often to verify and repair every object; 0 for never");
  command.EnableConfigFile();
  command.AddExample(
      "zenith replica /srv/zenith --listen :8000 --trust root.pub --upstream http://origin:8000");
  command.SetAction([options] { return RunReplica(*options); });
}

const CommandRegistration kRegistration("replica", "Keep and serve a full copy of a repository",
                                        DefineReplicaCommand);

}  // namespace
}  // namespace zenith
