#include "base/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/text.h"

namespace zenith {
namespace {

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
  GetLogger().log(ToSpdlogLevel(level), EscapeControlCharacters(message));
}

}  // namespace zenith
