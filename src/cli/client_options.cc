#include "cli/client_options.h"

#include <filesystem>

#include "base/text.h"
#include "cli/repository_options.h"

namespace zenith {

Option& AddSourceOptions(Command& command, FetcherOptions& options, PublicKey& trusted_root) {
  command
      .AddCustomOption("URL", "URL[,URL...]",
                       "Base URLs of the repository's replicas, or file:///DIRECTORY of an export",
                       [&options](const std::string& urls) {
                         options.replica_urls.push_back(urls);
                         return OkStatus();
                       })
      .SetRequired();
  Option& trust = AddTrustOption(command, trusted_root).SetRequired();
  command
      .AddOption("--proxy", options.proxy_urls,
                 "A site proxy, repeated to shard over several, or auto to find the machine's")
      .SetValueName("URL");
  command
      .AddOption("--backup-proxy", options.backup_proxy_urls,
                 "A proxy to use only while no --proxy works; repeatable")
      .SetValueName("URL");
  command.AddFlag("--allow-direct", options.allow_direct,
                  "Contact the replicas directly when every proxy has failed");
  command
      .AddOption("--allow-redirect", options.redirect_hosts,
                 "Another host to which a replica may redirect")
      .SetValueName("HOST");
  command.AddCustomOption("--timeout", "DURATION",
                          "How long a read waits while no source makes progress (default: 20s, and "
                          "10m for a pinned job)",
                          [&options](const std::string& text) -> Status {
                            ZENITH_ASSIGN_OR_RETURN(options.timeout, ParseDuration(text));
                            options.pinned_timeout = options.timeout;
                            return OkStatus();
                          });
  return trust;
}

void AddVariantOptions(Command& command, VariantLinks& variants) {
  command.AddFlag("--variant-symlinks", variants.is_enabled,
                  "Expand $(NAME) and $(NAME:-DEFAULT) in symlink targets");
  command
      .AddCustomOption("--variant", "NAME=VALUE",
                       "Set a variable for --variant-symlinks, which it implies",
                       std::bind_front(&VariantLinks::SetVariable, &variants))
      .is_repeatable = true;
}

Option& AddClientOptions(Command& command, ClientOptions& options, bool needs_cache) {
  Option& trust = AddSourceOptions(command, options.fetch, options.trusted_root);
  command
      .AddCustomOption("--cache", "DIR", "Directory of the disk cache",
                       [&options](const std::string& path) {
                         std::error_code error;
                         options.cache_directory = std::filesystem::absolute(path, error);
                         return error ? ErrnoError(error.value(), Quote(path)) : OkStatus();
                       })
      .required = needs_cache;
  command.AddNegatedFlag("--pin-replicas", options.follows_published_replicas,
                         "Use only the given URLs, not the repository's published replicas");
  command.AddByteSizeOption("--cache-size", options.cache_bytes, "Size limit of the disk cache");
  command.AddNegatedFlag("--no-direct-cache-writes", options.allows_direct_cache_writes,
                         "Write bulk downloads to the disk cache through the page cache");
  command.AddParsedOption("--peer-listen", "HOST:PORT", options.peers.listen_address, ParseHostPort,
                          "Exchange blocks with the site's other workers; :0 picks a port");
  command
      .AddOption("--rack", options.peers.rack,
                 "Prefer peers with this rack name, instead of those with a similar address")
      .SetValueName("NAME");
  command.AddByteSizeOption("--peer-upload-rate", options.peers.upload_bytes_per_second,
                            "Limit of the bytes per second sent to other workers");
  command.AddNegatedFlag("--no-prefetch", options.enable_speculation,
                         "Fetch only what is read: no read-ahead, hints or access traces");
  command.AddNegatedFlag("--no-trace-reports", options.report_traces,
                         "Do not report which published files jobs read");
  return trust;
}

}  // namespace zenith
