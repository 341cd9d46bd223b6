// zenith-bench: the parts of the benchmarks that must be fast. bench/run calls them.

#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "base/status.h"
#include "bench/tool/delay_line.h"
#include "bench/tool/planner.h"
#include "bench/tool/release_writer.h"

namespace zenith::bench {
namespace {

struct Arguments {
  std::string directory;
  std::string plan_path;
  int thread_count = 1;
  uint64_t pass_count = 1;
  ReleaseOptions release;
  PlanOptions plan;
  DelayLineOptions delay_line;
};

void AddCommands(CLI::App& app, Arguments& arguments) {
  CLI::App* command = app.add_subcommand("generate", "Generate a software release");
  command->add_option("directory", arguments.directory, "Output, or - for a tar stream")
      ->required();
  command->add_option("--seed", arguments.release.seed);
  command->add_option("--files", arguments.release.file_count);
  command->add_option("--mean-file-size", arguments.release.mean_file_size_bytes, "In bytes");
  command->add_option("--min-file-size", arguments.release.min_file_size_bytes, "In bytes");
  command->add_option("--release", arguments.release.release, "Mostly repeats the previous one")
      ->check(CLI::Range(1, 1'000'000));

  command = app.add_subcommand("plan", "Print a job's operations on a tree, with their digests");
  command->add_option("directory", arguments.directory)->required();
  command->add_option("--pattern", arguments.plan.pattern)
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, AccessPattern>{{"packages", AccessPattern::kPackages},
                                               {"mapped-packages", AccessPattern::kMappedPackages},
                                               {"scatter", AccessPattern::kScatter},
                                               {"sparse-mmap", AccessPattern::kSparseMmap},
                                               {"all", AccessPattern::kAll},
                                               {"listed", AccessPattern::kListed}}));
  command->add_option("--seed", arguments.plan.seed);
  command->add_option("--files", arguments.plan.file_count);
  command->add_option("--max-size", arguments.plan.max_scattered_file_bytes, "For scatter");

  command = app.add_subcommand("job", "Execute a plan and check every byte");
  command->add_option("directory", arguments.directory)->required();
  command->add_option("plan", arguments.plan_path)->required();
  command->add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 1024));
  command->add_option("--passes", arguments.pass_count);

  command = app.add_subcommand("profile", "Print the reads of a plan as an access profile");
  command->add_option("directory", arguments.directory)->required();
  command->add_option("plan", arguments.plan_path)->required();

  command = app.add_subcommand("compressed-size", "Print the compressed size of a plan's files");
  command->add_option("directory", arguments.directory)->required();
  command->add_option("plan", arguments.plan_path)->required();

  DelayLineOptions& link = arguments.delay_line;
  command = app.add_subcommand("delay-line", "Join two network namespaces by an emulated WAN");
  command->add_option("--namespace", link.namespace_paths, "Such as /proc/PID/ns/net")
      ->required()
      ->expected(2);
  command->add_option("--address", link.addresses, "One per namespace")->required()->expected(2);
  command->add_option("--device", link.device_name);
  command->add_option("--rtt-ms", link.round_trip_ms)->check(CLI::NonNegativeNumber);
  command->add_option("--mbit", link.mbit_per_s, "0 is unlimited")->check(CLI::NonNegativeNumber);
  command->add_flag("--log-requests", link.log_requests, "Print each HTTP GET request line");
}

Status RunCommand(const std::string& name, const Arguments& arguments) {
  if (name == "generate") {
    const ReleaseModel model(arguments.release);
    return arguments.directory == "-" ? WriteReleaseTar(model)
                                      : WriteReleaseDirectory(model, arguments.directory);
  }
  if (name == "plan") {
    ZENITH_ASSIGN_OR_RETURN(const Plan plan, CreatePlan(arguments.directory, arguments.plan));
    WritePlan(plan, std::cout);
    return OkStatus();
  }
  if (name == "job" || name == "profile") {
    ZENITH_ASSIGN_OR_RETURN(const Plan plan, ReadPlan(arguments.plan_path));
    if (name == "profile") return WriteProfile(arguments.directory, plan, std::cout);
    return ExecutePlan(arguments.directory, plan, arguments.thread_count, arguments.pass_count);
  }
  if (name == "compressed-size") {
    ZENITH_ASSIGN_OR_RETURN(const Plan plan, ReadPlan(arguments.plan_path));
    ZENITH_ASSIGN_OR_RETURN(const uint64_t size, MeasureCompressedSize(arguments.directory, plan));
    std::cout << size << '\n';
    return OkStatus();
  }
  return RunDelayLine(arguments.delay_line);
}

}  // namespace
}  // namespace zenith::bench

int main(int argc, char** argv) {
  CLI::App app("Workloads and network emulation for Zenith's benchmarks");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  zenith::bench::Arguments arguments;
  zenith::bench::AddCommands(app, arguments);
  CLI11_PARSE(app, argc, argv);
  const zenith::Status status =
      zenith::bench::RunCommand(app.get_subcommands().front()->get_name(), arguments);
  if (!status.ok()) std::cerr << "zenith-bench: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
