// The --listen option and the main thread of the subcommands that run a server.
#pragma once

#include <string>

#include "cli/command.h"
#include "http/url.h"

namespace zenith {

// Adds the required option --listen.
void AddListenOption(Command& command, HostPort& address);

// Blocks SIGINT and SIGTERM in this thread and in later ones, and starts the monitor of thread
// shortages. A server calls it before it starts any thread, and then calls AnnounceUrlAndWait.
Status PrepareServerProcess();

void AnnounceUrl(const std::string& url);
// Returns false if neither SIGINT nor SIGTERM arrives within `timeout`.
bool WaitForStopSignal(std::chrono::milliseconds timeout);

// Prints "listening on URL" and returns on SIGINT or SIGTERM.
void AnnounceUrlAndWait(const std::string& url);

}  // namespace zenith
