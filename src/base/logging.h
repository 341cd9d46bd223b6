// Log lines on standard error. Thread-safe. Control characters in a message are escaped, so one
// call is always one line. The environment variable SPDLOG_LEVEL (such as "debug") sets the level.
#pragma once

#include <fmt/core.h>

#include <string_view>
#include <utility>

namespace zenith {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

bool IsLogLevelEnabled(LogLevel level);
void WriteLogLine(LogLevel level, std::string_view message);

// From now on another thread writes the lines, so that a hung disk or a full pipe delays no caller
// for long. Lines are dropped if too many wait. A child that is forked afterwards must not log.
void StartLogWriterThread();

#define ZENITH_DEFINE_LOG_FUNCTION(level)                                               \
  template <typename... Args>                                                           \
  void Log##level(fmt::format_string<Args...> format, Args&&... args) {                 \
    if (!IsLogLevelEnabled(LogLevel::k##level)) return;                                 \
    WriteLogLine(LogLevel::k##level, fmt::format(format, std::forward<Args>(args)...)); \
  }
ZENITH_DEFINE_LOG_FUNCTION(Debug)
ZENITH_DEFINE_LOG_FUNCTION(Info)
ZENITH_DEFINE_LOG_FUNCTION(Warning)
ZENITH_DEFINE_LOG_FUNCTION(Error)
#undef ZENITH_DEFINE_LOG_FUNCTION

}  // namespace zenith
