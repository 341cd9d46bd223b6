// The targets of variant symlinks, which refer to variables: $(NAME) or $(NAME:-DEFAULT).
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace zenith {

bool IsVariableName(std::string_view name);

// True if `text`, a symlink's target or a part of it, refers to a variable of the mount.
inline bool HasVariable(std::string_view text) { return text.find("$(") != std::string_view::npos; }

// A reference to an unset variable without a default stays, so that the link dangles instead of
// leading elsewhere. So does the whole target if the result would be empty or too long, or if
// an empty value would make it absolute.
std::string ExpandVariantTarget(std::string_view target,
                                const std::map<std::string, std::string>& variables = {});

}  // namespace zenith
