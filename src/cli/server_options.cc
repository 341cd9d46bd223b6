#include "cli/server_options.h"

#include <csignal>
#include <cstdio>

#include "base/logging.h"
#include "base/process.h"
#include "base/thread_shortage.h"

namespace zenith {

void AddListenOption(Command& command, HostPort& address) {
  command
      .AddParsedOption("--listen", "HOST:PORT", address, ParseHostPort,
                       "Address to serve on; port 0 picks a free one")
      .SetRequired();
}

Status PrepareServerProcess() {
  BlockSignals({SIGINT, SIGTERM});
  return StartThreadShortageMonitor() ? OkStatus() : MakeThreadShortageError();
}

void AnnounceUrlAndWait(const std::string& url) {
  fmt::print("listening on {}\n", url);
  std::fflush(stdout);
  const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

}  // namespace zenith
