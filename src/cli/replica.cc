#include <memory>

#include "base/logging.h"
#include "cli/command.h"
#include "cli/lifetime_option.h"
#include "cli/repository_options.h"
#include "cli/server_options.h"
#include "origin/signing_keys.h"
#include "replica/replica_server.h"
#include "replica/status_signature.h"

namespace zenith {
namespace {

struct KeyPaths {
  std::string trust;
  std::string replica_key;
};

StatusOr<std::optional<PrivateKey>> LoadReplicaKey(const KeyPaths& paths,
                                                   const std::string& served_directory) {
  const bool is_default = paths.replica_key.empty();
  const std::string path =
      is_default ? GetParentPath(paths.trust) + "/" + kReplicaKeyFileName : paths.replica_key;
  StatusOr<PrivateKey> key = PrivateKey::Load(path);
  if (!key.ok() && is_default) {
    // Serving needs no key, and the origin reports a confirming replica that lacks it.
    if (!absl::IsNotFound(key.status())) LogWarning("not signing statuses: {}", key.status());
    return std::nullopt;
  }
  ZENITH_RETURN_IF_ERROR(key.status());
  ZENITH_RETURN_IF_ERROR(CheckKeyIsNotServed(path, served_directory));
  return *std::move(key);
}

Status RunReplica(ReplicaOptions options, const KeyPaths& paths) {
  ZENITH_ASSIGN_OR_RETURN(options.replica_key, LoadReplicaKey(paths, options.directory));
  if (!options.url.empty()) {
    ZENITH_ASSIGN_OR_RETURN(options.url, NormalizeUrl(options.url));
  }
  ZENITH_RETURN_IF_ERROR(PrepareServerProcess());
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<ReplicaServer> server,
                          ReplicaServer::Start(options));
  AnnounceUrlAndWait(server->url());
  return OkStatus();
}

void DefineReplicaCommand(Command& command) {
  auto options = std::make_shared<ReplicaOptions>();
  command.AddOption("REPLICA_DIR", options->directory, "Directory of the copy; created if absent")
      .RejectUrl()
      .SetRequired();
  AddListenOption(command, options->listen_address);
  auto paths = std::make_shared<KeyPaths>();
  Option& trust = AddTrustOption(command, options->trusted_root).SetRequired();
  trust.store = [paths, store = trust.store](const std::string& path) {
    paths->trust = path;
    return store(path);
  };
  command
      .AddOption("--replica-key", paths->replica_key,
                 "Private key that signs confirmations (default: replica.key beside --trust)")
      .SetValueName("FILE")
      .RejectEmptyValue();
  command
      .AddOption(
          "--url", options->url,
          "The origin's --replica for this replica; needed if another machine confirmed there")
      .SetValueName("URL")
      .RejectEmptyValue();
  AddUrlListOption(command, "--upstream", options->upstream_urls,
                   "Origin, replica or static copy to follow")
      .SetRequired();
  command.AddNegatedFlag("--pin-replicas", options->follows_published_replicas,
                         "Follow only --upstream, not the repository's published replicas");
  command.AddFlag(
      "--allow-old-manifest", options->allows_old_manifest,
      "As a mirror, serve the stored manifest after a start although no server confirms it");
  command.AddOption("--sync-interval", options->sync_interval,
                    "Longest time between two polls of an upstream");
  command.AddOption("--parallel-requests", options->parallel_request_count,
                    "Objects in flight during a sync");
  command.AddOption("--gc-interval", options->gc_interval,
                    "How often to delete unreachable objects; 0 for never");
  RequireUnit(command.AddOption("--gc-grace", options->gc_grace_period,
                                "How long an object stays after it has become unreachable"));
  command.AddOption("--scrub-interval", options->scrub_interval,
                    "How often to verify and repair every object; 0 for never");
  command.EnableConfigFile();
  command.AddExample(
      "zenith replica /srv/zenith --listen :8000 --trust root.pub --upstream http://origin:8000");
  command.SetAction([options, paths] { return RunReplica(*options, *paths); });
}

const CommandRegistration kRegistration("replica", "Keep and serve a full copy of a repository",
                                        DefineReplicaCommand);

}  // namespace
}  // namespace zenith
