#include "publish/image/runtime_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "publish/image/credentials.h"

namespace zenith {
namespace {

using Strings = std::vector<std::string>;

// Apptainer applies the user's --env after a script of this name. --nv binds libraries in libs.
constexpr std::string_view kBaseScriptPath = ".singularity.d/env/99-base.sh";
constexpr std::string_view kBaseScript =
    "export LD_LIBRARY_PATH=\"${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}/.singularity.d/libs\"\n";
// Apptainer interprets a runscript that contains this line itself, so the image needs no /bin/sh.
constexpr std::string_view kInterpreterMarker = R"(eval "set ${SINGULARITY_OCI_RUN}")";

Strings GetStrings(const nlohmann::json& parameters, const char* key) {
  const nlohmann::json member = parameters.value(key, nlohmann::json());
  if (member.is_null()) return {};
  // Docker also accepts one string in place of an array.
  return member.is_string() ? Strings{member.get<std::string>()} : member.get<Strings>();
}

StatusOr<Strings> ReadStrings(const nlohmann::json& parameters, const char* key) {
  Strings values = GetStrings(parameters, key);
  for (const std::string& value : values) {
    if (value.find('\0') != std::string::npos) {
      return InvalidArgumentError("{} has the value {} with a null byte", key, Quote(value));
    }
  }
  return values;
}

// Apptainer's shell interpreter keeps an unquoted backslash in an assignment, and reads CRLF as LF,
// so the result contains neither.
std::string QuoteShellWord(const std::string& word) {
  return "'" + absl::StrReplaceAll(word, {{"'", R"('"'"')"}, {"\r\n", "\r''\n"}}) + "'";
}

// Puts a space before each word.
std::string QuoteShellWords(const Strings& words) {
  std::string text;
  for (const std::string& word : words) text += ' ' + QuoteShellWord(word);
  return text;
}

bool IsShellVariableName(const std::string& name) {
  return !name.empty() && !absl::ascii_isdigit(name.front()) &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
}

// As in an image that Apptainer converts itself, a variable that it has set already takes
// precedence, except for PATH.
std::string GenerateEnvironmentScript(const Strings& assignments) {
  std::map<std::string, std::string> values_by_name;
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) continue;
    values_by_name[assignment.substr(0, separator)] = assignment.substr(separator + 1);
  }
  std::string script = "#!/bin/sh\n";
  for (const auto& [name, value] : values_by_name) {
    if (!IsShellVariableName(name)) continue;
    if (name != "PATH") script += fmt::format("[ -n \"${{{}:-}}\" ] || ", name);
    script += fmt::format("{0}={1}\nexport {0}\n", name, QuoteShellWord(value));
  }
  return script;
}

// As in Docker, the user's arguments replace `command`, and follow `entrypoint`.
std::string GenerateRunScript(const Strings& entrypoint, const Strings& command) {
  return fmt::format("#!/bin/sh\n: '\n{}\n'\n[ $# -gt 0 ] || set --{}\nexec{} \"$@\"\n",
                     kInterpreterMarker, QuoteShellWords(command), QuoteShellWords(entrypoint));
}

// Applies SettingChoices to the variables, labels and commands of one image.
class SettingFilter {
 public:
  explicit SettingFilter(const SettingChoices& choices) : choices_(choices) {}

  void FilterParameters(nlohmann::json& parameters) {
    const auto has_object = [&](const char* key) {
      return parameters.contains(key) && parameters[key].is_object();
    };
    if (has_object("Labels")) {
      std::erase_if(
          parameters["Labels"].get_ref<nlohmann::json::object_t&>(), [&](const auto& label) {
            const nlohmann::json& value = label.second;
            return ShouldOmit(label.first,
                              {value.is_string() ? value.get<std::string>() : value.dump()});
          });
    }
    if (has_object("Healthcheck") &&
        ShouldOmit("Healthcheck", GetStrings(parameters["Healthcheck"], "Test"))) {
      parameters.erase("Healthcheck");
    }
    for (const char* key : {"Cmd", "Entrypoint", "OnBuild"}) {
      if (!parameters.contains(key) || !ShouldOmit(key, GetStrings(parameters, key))) continue;
      parameters.erase(key);
      // Cmd holds the arguments of Entrypoint, and must not run without it.
      if (std::string_view(key) == "Entrypoint") parameters.erase("Cmd");
    }
    Strings assignments = GetStrings(parameters, "Env");
    const size_t omitted_count = std::erase_if(assignments, [&](const std::string& assignment) {
      const size_t separator = assignment.find('=');
      return ShouldOmit(assignment.substr(0, separator), {assignment.substr(separator + 1)});
    });
    if (omitted_count > 0) parameters["Env"] = assignments;
  }

  const std::set<std::string>& omitted_names() const { return omitted_names_; }

  Status GetRefusal() const {
    if (suspect_names_.empty()) return OkStatus();
    std::string names;
    for (const std::string& name : suspect_names_)
      names += (names.empty() ? "" : ", ") + Quote(name);
    return FailedPreconditionError(
        "the image's configuration may hold credentials in {}, which anybody could fetch from a "
        "replica; nothing was changed; give --omit-setting NAME or --keep-setting NAME for each",
        names);
  }

 private:
  // Also records `name` as omitted or suspect.
  bool ShouldOmit(const std::string& name, const Strings& values) {
    if (std::ranges::count(choices_.omitted_names, name) > 0) {
      omitted_names_.insert(name);
      return true;
    }
    const auto is_suspect = [&](const std::string& value) {
      return HasCredentialSyntax(value) || MayBeGeneratedToken(name, value);
    };
    const bool is_working_directory =
        name == "PWD" && values.size() == 1 && values.front().starts_with('/');
    if (std::ranges::count(choices_.kept_names, name) == 0 &&
        ((IsCredentialName(name) && !is_working_directory) ||
         std::ranges::any_of(values, is_suspect))) {
      suspect_names_.insert(name);
    }
    return false;
  }

  const SettingChoices& choices_;
  std::set<std::string> omitted_names_;
  std::set<std::string> suspect_names_;
};

StatusOr<std::vector<GeneratedFile>> GenerateRuntimeFiles(
    const nlohmann::json& execution_parameters) {
  if (execution_parameters.empty()) return std::vector<GeneratedFile>();
  ZENITH_ASSIGN_OR_RETURN(const Strings environment, ReadStrings(execution_parameters, "Env"));
  ZENITH_ASSIGN_OR_RETURN(Strings entrypoint, ReadStrings(execution_parameters, "Entrypoint"));
  ZENITH_ASSIGN_OR_RETURN(const Strings command, ReadStrings(execution_parameters, "Cmd"));
  if (entrypoint == Strings{""}) entrypoint.clear();  // Docker's way to reset an inherited one.
  std::vector<GeneratedFile> files = {
      {".singularity.d/env/10-docker2singularity.sh", 0755, GenerateEnvironmentScript(environment)},
      {std::string(kBaseScriptPath), 0755, std::string(kBaseScript)},
      {".singularity.d/oci-config.json", 0644, execution_parameters.dump() + '\n'}};
  if (!entrypoint.empty() || !command.empty()) {
    files.push_back({".singularity.d/runscript", 0755, GenerateRunScript(entrypoint, command)});
  }
  return files;
}

}  // namespace

StatusOr<GeneratedLayer> GenerateRuntimeLayer(nlohmann::json execution_parameters,
                                              const SettingChoices& choices) {
  if (execution_parameters.empty()) return GeneratedLayer();
  SettingFilter filter(choices);
  filter.FilterParameters(execution_parameters);
  ZENITH_ASSIGN_OR_RETURN(auto files, GenerateRuntimeFiles(execution_parameters));
  return GeneratedLayer{std::move(files), filter.GetRefusal(), filter.omitted_names()};
}

}  // namespace zenith
