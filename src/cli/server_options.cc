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

void AnnounceUrl(const std::string& url) {
  fmt::print("listening on {}\n", url);
  std::fflush(stdout);
}

bool WaitForStopSignal(std::chrono::milliseconds timeout) {
  const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
  const timespec time{timeout.count() / 1000, timeout.count() % 1000 * 1'000'000};
  return sigtimedwait(&signals, nullptr, &time) > 0;
}

void AnnounceUrlAndWait(const std::string& url) {
  AnnounceUrl(url);
  while (!WaitForStopSignal(std::chrono::hours(1))) {
  }
}

}  // namespace zenith
