#include <malloc.h>

#include <memory>

#include "cli/command.h"
#include "cli/lifetime_option.h"
#include "cli/repository_options.h"
#include "cli/server_options.h"
#include "origin/next_revision.h"
#include "origin/origin_server.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kDemotionCheckInterval{200};

struct OriginCommandOptions {
  OriginOptions server;
  PublicKey trusted_root;
  std::optional<uint64_t> next_revision;
};

Status RunOrigin(OriginCommandOptions options) {
  if (options.next_revision) {
    return StoreNextRevision(GetRealFileSystem(), options.server, *options.next_revision);
  }
  if (options.trusted_root != PublicKey()) options.server.trusted_root = options.trusted_root;
  // glibc's default of eight arenas per core, each keeping its own freed upload buffers, doubled
  // the peak memory on 32 cores and saved no CPU time. See journal/origin-verification.md.
  mallopt(M_ARENA_MAX, 8);
  ZENITH_RETURN_IF_ERROR(PrepareServerProcess());
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<OriginServer> server,
                          OriginServer::Start(GetRealFileSystem(), options.server));
  AnnounceUrl(server->url());
  while (!WaitForStopSignal(kDemotionCheckInterval)) {
    if (!server->IsDemoted()) continue;
    ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(server->url()));
    options.server.listen_address.port = url.authority.port;
    options.server.was_demoted = true;
    server.reset();
    ZENITH_ASSIGN_OR_RETURN(server, OriginServer::Start(GetRealFileSystem(), options.server));
  }
  return OkStatus();
}

void DefineOriginCommand(Command& command) {
  auto options = std::make_shared<OriginCommandOptions>();
  OriginOptions& server = options->server;
  command.AddOption("ORIGIN_DIR", server.directory, "Directory of the repository")
      .RejectUrl()
      .SetRequired();
  AddListenOption(command, server.listen_address);
  command
      .AddOption("--key", server.signing_key_paths,
                 "Private signing key; read again at each commit")
      .SetValueName("FILE")
      .SetRequired();
  AddUrlListOption(command, "--replica", server.replica_urls,
                   "Replica that confirms publishes; half of them must");
  command
      .AddOption("--replica-key", server.replica_key_paths,
                 "Public key that verifies confirmations (default: replica.pub beside --key)")
      .SetValueName("FILE");
  command.AddFlag("--allow-unverified-replicas", server.allow_unverified_replicas,
                  "Accept confirmations without a replica's signature, which anybody can forge");
  command.AddFlag(
      "--standby", server.is_standby,
      "Keep a copy while another origin runs, and take over once the replicas have lost it");
  command.AddFlag(
      "--promote", server.is_promoted,
      "Recover although another origin has replaced this one; use it once, if that is lost");
  AddUrlListOption(
      command, "--upstream", server.upstream_urls,
      "For a standby: the origin or a mirror, as a source of objects besides the replicas");
  command.AddOption(
      "--takeover-timeout", server.takeover_timeout,
      "For how long the replicas must have lost the origin before a standby takes over");
  command.AddParsedOption("--url", "URL", server.url, NormalizeUrl,
                          "Where the replicas follow this server after a takeover (default: "
                          "--listen, or the host name)");
  AddTrustOption(command, options->trusted_root).description =
      "Public root key, to verify what an empty directory recovers from the replicas";
  AddLifetimeOption(command, server.lifetime_seconds, "that of the current manifest");
  command.AddFlag("--force-recovery", server.force_recovery,
                  "Recover from the replicas that answer, even if a confirmed publish may be lost");
  command.AddFlag("--allow-replica-removal", server.allow_replica_removal,
                  "Remove the confirming replicas that --replica no longer names");
  command
      .AddOption("--accept-recovered", server.accepted_revision,
                 "Declare the revisions recovered from the replicas genuine, up to this one")
      .SetValueName("REVISION");
  command
      .AddOption("--next-revision", options->next_revision,
                 "If the restored origin had no --replica: store a number that no revision has "
                 "had, and exit")
      .SetValueName("REVISION");
  command.AddFlag("--allow-unlisted-key", server.allow_unlisted_key,
                  "Start with a key that the key list does not name yet, to replace a lost one");
  RequireUnit(command.AddOption("--trace-lifetime", server.trace_lifetime,
                                "How long an access trace is kept after a job last reported it"));
  command.EnableConfigFile();
  command.AddExample(
      "zenith origin /srv/zenith --listen :8000 --key signing.key --replica http://replica1:8000");
  command.SetAction([options] { return RunOrigin(*options); });
}

const CommandRegistration kRegistration("origin", "Serve a repository and accept publishes",
                                        DefineOriginCommand);

}  // namespace
}  // namespace zenith
