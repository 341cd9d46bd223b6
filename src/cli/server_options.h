// Options and output that the subcommands which run or maintain a server share.
#pragma once

#include <string>
#include <vector>

#include "base/signing.h"
#include "cli/command.h"
#include "http/url.h"

namespace zenith {

// Adds the required option --listen.
void AddListenOption(Command& command, HostPort& address);

// Adds --trust, which loads the key while the options are parsed.
Option& AddTrustOption(Command& command, PublicKey& trusted_root);

// Adds a repeatable option whose values may also be separated by commas. Stores normalized URLs.
Option& AddUrlListOption(Command& command, std::string name, std::vector<std::string>& urls,
                         std::string description);

// Prints "listening on URL" and returns on SIGINT or SIGTERM.
void AnnounceUrlAndWait(const std::string& url);

inline bool IsUrl(std::string_view target) { return target.find("://") != std::string_view::npos; }

}  // namespace zenith
