// Options that the subcommands which read a repository share.
#pragma once

#include "cli/command.h"
#include "worker/client_options.h"
#include "worker/inode/variant_links.h"

namespace zenith {

// Adds the positional URL[,URL...], so call it where that argument belongs, and --trust, --proxy,
// --allow-direct and --timeout. Returns --trust.
Option& AddSourceOptions(Command& command, FetcherOptions& options, PublicKey& trusted_root);

// Adds the source options, and --cache (made absolute), --cache-size and --no-prefetch. Returns
// --trust.
Option& AddClientOptions(Command& command, ClientOptions& options, bool needs_cache = true);

// Adds --variant-symlinks and --variant.
void AddVariantOptions(Command& command, VariantLinks& variants);

}  // namespace zenith
