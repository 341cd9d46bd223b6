// Selects the settings of an image that the publisher must keep or omit by name.
#pragma once

#include <string_view>

namespace zenith {

// True if `name` has a word such as TOKEN, PASSWORD or KEY, in any case.
bool IsCredentialName(std::string_view name);

// True if `text` declares a credential: by a PEM header, the prefix of a service's tokens, the user
// information of a URL, or an assignment to a credential name, as in --password=VALUE.
bool HasCredentialSyntax(std::string_view text);

// True if `value` may be a generated token: it has random letters of both cases and digits, or it
// is a long hexadecimal number, and `name` does not declare a checksum or an identifier.
bool MayBeGeneratedToken(std::string_view name, std::string_view value);

}  // namespace zenith
