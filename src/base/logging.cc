#include "base/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "base/text.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

constexpr size_t kMaxQueuedLines = 4096;
constexpr std::chrono::milliseconds kWriteTimeout{200};

std::atomic<ThreadPool*> log_writer = nullptr;  // Never destroyed, like the logger.
std::atomic<bool> is_log_stalled = false;

spdlog::logger& GetLogger() {
  // Never destroyed: threads may log while the process exits.
  static const auto* const logger = [] {
    spdlog::cfg::load_env_levels();
    auto* created = new std::shared_ptr<spdlog::logger>(spdlog::stderr_logger_mt("zenith"));
    (*created)->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  return **logger;
}

spdlog::level::level_enum ToSpdlogLevel(LogLevel level) {
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info,
                                                   spdlog::level::warn, spdlog::level::err};
  return kLevels[static_cast<int>(level)];
}

}  // namespace

bool IsLogLevelEnabled(LogLevel level) { return GetLogger().should_log(ToSpdlogLevel(level)); }

void WriteLogLine(LogLevel level, std::string_view message) {
  const auto write = [time = spdlog::log_clock::now(), level,
                      text = EscapeControlCharacters(message)] {
    GetLogger().log(time, {}, ToSpdlogLevel(level), text);
    is_log_stalled = false;
  };
  ThreadPool* const writer = log_writer;
  if (writer == nullptr) return write();
  // Wait for the write unless `is_log_stalled`, so that the line is written before the caller acts
  // on the logged event or crashes.
  const auto task = std::make_shared<std::packaged_task<void()>>(write);
  const std::future<void> is_written = task->get_future();
  if (writer->TrySubmit([task] { (*task)(); }) && !is_log_stalled) {
    is_log_stalled = is_written.wait_for(kWriteTimeout) == std::future_status::timeout;
  }
}

void StartLogWriterThread() {
  if (log_writer == nullptr) log_writer = new ThreadPool("log-writer", 1, kMaxQueuedLines);
}

}  // namespace zenith
