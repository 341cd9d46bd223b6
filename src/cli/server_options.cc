#include "cli/server_options.h"

#include <cstdio>

#include "base/text.h"

namespace zenith {

void AddListenOption(Command& command, HostPort& address) {
  const auto store = [&address](const std::string& text) -> Status {
    ZENITH_ASSIGN_OR_RETURN(address, ParseHostPort(text));
    return OkStatus();
  };
  command
      .AddCustomOption("--listen", "HOST:PORT", "Address to serve on; port 0 picks a free one",
                       store)
      .SetRequired();
}

Option& AddTrustOption(Command& command, PublicKey& trusted_root) {
  return command.AddCustomOption("--trust", "FILE", "The repository's public root key (root.pub)",
                                 [&trusted_root](const std::string& path) -> Status {
                                   ZENITH_ASSIGN_OR_RETURN(trusted_root, PublicKey::Load(path));
                                   return OkStatus();
                                 });
}

Option& AddUrlListOption(Command& command, std::string name, std::vector<std::string>& urls,
                         std::string description) {
  Option& option = command.AddCustomOption(
      std::move(name), "URL", std::move(description), [&urls](const std::string& value) -> Status {
        for (const std::string_view text : SplitText(value, ',')) {
          ZENITH_ASSIGN_OR_RETURN(urls.emplace_back(), NormalizeUrl(text));
        }
        return OkStatus();
      });
  option.is_repeatable = true;
  return option;
}

void AnnounceUrlAndWait(const std::string& url) {
  fmt::print("listening on {}\n", url);
  std::fflush(stdout);
  WaitForTerminationSignal();
}

}  // namespace zenith
