// Options that identify a repository, for servers and clients alike.
#pragma once

#include <string>
#include <vector>

#include "base/signing.h"
#include "cli/command.h"
#include "http/url.h"

namespace zenith {

// Adds --trust, which loads the key while the options are parsed.
Option& AddTrustOption(Command& command, PublicKey& trusted_root);

// Adds a repeatable option whose values may also be separated by commas. Strings are normalized.
Option& AddUrlListOption(Command& command, std::string name, std::vector<std::string>& urls,
                         std::string description);
Option& AddUrlListOption(Command& command, std::string name, std::vector<Url>& urls,
                         std::string description);

// Distinguishes a URL from a path, in an argument that accepts either. "HOST:PORT" is a URL unless
// a file has that name.
bool IsUrl(const std::string& target);

}  // namespace zenith
