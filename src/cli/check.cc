#include <unistd.h>

#include <cstdio>
#include <memory>

#include "base/json.h"
#include "cli/command.h"
#include "cli/repository_options.h"
#include "replica/check_target.h"

namespace zenith {
namespace {

struct CheckCommandOptions {
  std::string target;
  PublicKey trusted_root;
  CheckTargetOptions check;
  bool json = false;
};

void PrintObjectError(const Hash& hash, const Status& error, const Status& repair) {
  fmt::print(stderr, "object {}: {}; {}\n", hash, error,
             repair.ok() ? "repaired" : fmt::format("not repaired: {}", repair));
}

void PrintResult(const CheckResult& result, bool as_json) {
  const CheckReport& report = result.report;
  if (as_json) {
    fmt::print("{}\n", SerializeJson({{"revision", result.revision},
                                      {"objects", report.object_count},
                                      {"bytes", report.byte_count},
                                      {"repaired", report.repaired_count},
                                      {"damaged", report.corrupt_count}}));
  } else {
    fmt::print("revision {}: checked {} objects, {}; {} repaired, {} damaged\n", result.revision,
               report.object_count, FormatByteSize(report.byte_count), report.repaired_count,
               report.corrupt_count);
  }
}

Status RunCheck(CheckCommandOptions options) {
  if (options.trusted_root != PublicKey()) options.check.trusted_root = options.trusted_root;
  const Duration progress_interval = std::chrono::seconds(isatty(STDERR_FILENO) != 0 ? 1 : 10);
  MonotonicTime next_progress_time = GetMonotonicTime() + progress_interval;
  options.check.report_error = PrintObjectError;
  options.check.report_progress = [&](const CheckReport& report) {
    if (GetMonotonicTime() < next_progress_time) return;
    next_progress_time = GetMonotonicTime() + progress_interval;
    fmt::print(stderr, "checked {} objects, {}\n", report.object_count,
               FormatByteSize(report.byte_count));
  };
  const auto check_target = IsUrl(options.target) ? CheckServer : CheckDirectory;
  ZENITH_ASSIGN_OR_RETURN(const CheckResult result, check_target(options.target, options.check));
  PrintResult(result, options.json);
  if (result.report.corrupt_count == 0) return OkStatus();
  return DataLossError("{} objects are absent or corrupt", result.report.corrupt_count);
}

void DefineCheckCommand(Command& command) {
  auto options = std::make_shared<CheckCommandOptions>();
  command.AddOption("TARGET", options->target, "Directory or URL of an origin or a replica")
      .SetRequired();
  AddTrustOption(command, options->trusted_root);
  AddUrlListOption(command, "--repair-from", options->check.repair_urls,
                   "Node from which to fetch what is absent or corrupt in the directory");
  command.AddFlag("--quick", options->check.skip_pack_content,
                  "Verify the catalogs, but read no pack");
  command.AddFlag("--json", options->json, "Print the result as JSON");
  command.AddExample(
      "zenith check /srv/zenith --trust root.pub --repair-from http://replica2:8000");
  command.AddExample("zenith check http://replica1:8000 --trust root.pub");
  command.SetAction([options] { return RunCheck(*options); });
}

const CommandRegistration kRegistration("check", "Verify and repair every object of a repository",
                                        DefineCheckCommand);

}  // namespace
}  // namespace zenith
