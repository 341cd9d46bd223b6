#include "base/bounded_json.h"

namespace zenith {
namespace {

// The library's parser callback could limit the depth too, but takes quadratic time.
Status CheckJsonLimits(std::string_view text, size_t max_value_count) {
  bool is_in_string = false;
  int depth = 0;
  size_t value_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      if (character == '\\') ++index;
      continue;
    }
    const bool is_opening = character == '[' || character == '{';
    if (is_opening && ++depth > kMaxJsonDepth) {
      return DataLossError("the JSON is nested deeper than {} levels", kMaxJsonDepth);
    }
    if ((character == ']' || character == '}') && depth > 0) --depth;
    if ((is_opening || character == ',') && ++value_count > max_value_count) {
      return DataLossError("the JSON has more than {} values", max_value_count);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<nlohmann::json> ParseBoundedJson(std::string_view text, size_t max_value_count) {
  ZENITH_RETURN_IF_ERROR(CheckJsonLimits(text, max_value_count));
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    return DataLossError("{}", error.what());
  }
}

}  // namespace zenith
