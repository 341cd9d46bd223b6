#include "cli/repository_options.h"

#include <unistd.h>

#include "base/text.h"

namespace zenith {
namespace {

template <typename Value, typename Parser>
Option& AddParsedUrlListOption(Command& command, std::string name, std::vector<Value>& urls,
                               Parser parse, std::string description) {
  const auto store = [&urls, parse](const std::string& value) -> Status {
    for (const std::string_view text : SplitText(value, ',')) {
      ZENITH_ASSIGN_OR_RETURN(urls.emplace_back(), parse(text));
    }
    return OkStatus();
  };
  Option& option = command.AddCustomOption(std::move(name), "URL", std::move(description), store);
  option.is_repeatable = true;
  return option;
}

}  // namespace

Option& AddTrustOption(Command& command, PublicKey& trusted_root) {
  return command.AddParsedOption("--trust", "FILE", trusted_root, PublicKey::Load,
                                 "The repository's public root key (root.pub)");
}

Option& AddUrlListOption(Command& command, std::string name, std::vector<std::string>& urls,
                         std::string description) {
  return AddParsedUrlListOption(command, std::move(name), urls, NormalizeUrl,
                                std::move(description));
}

Option& AddUrlListOption(Command& command, std::string name, std::vector<Url>& urls,
                         std::string description) {
  return AddParsedUrlListOption(command, std::move(name), urls, ParseUrl, std::move(description));
}

bool IsUrl(const std::string& target) {
  if (target.find("://") != std::string::npos) return true;
  const std::string authority = target.substr(0, target.find_first_of("/,"));
  return ParseHostPort(authority).ok() && access(authority.c_str(), F_OK) != 0;
}

}  // namespace zenith
