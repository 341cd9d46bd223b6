#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <memory>

#include "base/json.h"
#include "base/mutex.h"
#include "cli/browse_options.h"
#include "cli/client_options.h"
#include "export/file_export.h"
#include "export/store_export.h"
#include "export/tree_verifier.h"

namespace zenith {
namespace {

// An export resumes with the newer manifest if a purge or gc has deleted an object that it needs.
constexpr int kMaxAttemptCount = 8;

struct ExportCommandOptions {
  BrowseOptions source;
  ExportOptions output;
  std::string format;
  bool should_verify = false;
  bool json = false;
};

// Rewrites one line on a terminal, and otherwise adds lines less often. Thread-safe.
class ProgressPrinter {
 public:
  ~ProgressPrinter() {
    if (is_terminal_) fmt::print(stderr, "\r\033[K");
  }

  void PrintProgress(std::string_view phase, uint64_t finished_bytes, uint64_t total_bytes) {
    const MonotonicTime now = GetMonotonicTime();
    const MutexLock lock(mutex_);
    const bool is_new_phase = std::exchange(phase_, phase) != phase;
    if (!is_new_phase && now < next_print_time_) return;
    next_print_time_ = now + std::chrono::milliseconds(is_terminal_ ? 250 : 10'000);
    fmt::print(stderr, "{}{}: {}{}{}", is_terminal_ ? "\r\033[K" : "", phase,
               FormatByteSize(finished_bytes),
               total_bytes > 0 ? " of " + FormatByteSize(total_bytes) : "",
               is_terminal_ ? "" : "\n");
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) == 1;
  Mutex mutex_;
  std::string_view phase_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime next_print_time_ ABSL_GUARDED_BY(mutex_);
};

Status ValidateExportOptions(const ExportCommandOptions& options) {
  const ExportOptions& output = options.output;
  if (output.should_prune && options.format != "store")
    return InvalidArgumentError("--prune needs --format store");
  if (!output.compression.empty() && options.format != "squashfs")
    return InvalidArgumentError("--compression needs --format squashfs");
  if (!output.link_directory.empty() && options.format != "tree")
    return InvalidArgumentError("--link-dest needs --format tree");
  if (options.should_verify && (options.format != "tree" || !output.link_directory.empty())) {
    return InvalidArgumentError(
        "--verify needs --format tree, also for a mounted image, and excludes --link-dest");
  }
  if ((output.variants.is_enabled || !output.keeps_extended_attributes) &&
      options.format == "store")
    return InvalidArgumentError("give --variant and --no-xattrs to the mounts of a store");
  if (std::ranges::count(output.paths, "") > 0)
    return InvalidArgumentError("a PATH is empty; write / for the whole repository");
  return OkStatus();
}

Status CheckLinkDirectory(const ExportOptions& options) {
  struct stat earlier = {};
  if (stat((options.link_directory + "/.").c_str(), &earlier) != 0)
    return ErrnoError(errno, "--link-dest " + Quote(options.link_directory));
  struct stat parent = {};
  const std::string parent_path = std::filesystem::path(options.output_path).parent_path();
  if (stat(parent_path.c_str(), &parent) != 0 || parent.st_dev == earlier.st_dev) return OkStatus();
  return InvalidArgumentError("--link-dest must be on the file system of --output");
}

StatusOr<ExportResult> WriteExport(const ExportCommandOptions& command_options) {
  ExportOptions options = command_options.output;
  options.fetch = command_options.source.fetch;
  options.trusted_root = command_options.source.trusted_root;
  options.revision = command_options.source.revision;
  std::error_code error;
  std::filesystem::path output = std::filesystem::absolute(options.output_path, error);
  if (error) return ErrnoError(error.value(), Quote(options.output_path));
  while (output.has_relative_path() && (output.filename().empty() || output.filename() == "."))
    output = output.parent_path();
  options.output_path = output;
  if (!options.link_directory.empty()) ZENITH_RETURN_IF_ERROR(CheckLinkDirectory(options));
  ProgressPrinter printer;
  options.on_progress = std::bind_front(&ProgressPrinter::PrintProgress, &printer);
  if (command_options.should_verify) return VerifyTree(options);
  const std::string& format = command_options.format;
  for (int attempt_count = 1;; ++attempt_count) {
    StatusOr<ExportResult> result =
        format == "store"
            ? ExportStore(options)
            : ExportFiles(options, format == "tree" ? FileFormat::kTree : FileFormat::kSquashfs);
    if (!absl::IsAborted(result.status()) || attempt_count == kMaxAttemptCount) return result;
  }
}

Status RunExport(const ExportCommandOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const ExportResult result, WriteExport(options));
  for (const std::string& warning : result.warnings)
    fmt::print(stderr, "zenith export: warning: {}\n", EscapeControlCharacters(warning));
  if (options.json) {
    fmt::print("{}\n", SerializeJson({{"revision", result.revision},
                                      {"fetched_bytes", result.fetched_bytes},
                                      {"linked_files", result.linked_file_count}}));
    return OkStatus();
  }
  if (options.should_verify) {
    fmt::print("{} equals revision {}\n", Quote(options.output.output_path), result.revision);
    return OkStatus();
  }
  fmt::print("exported revision {} to {}: {} fetched{}\n", result.revision,
             Quote(options.output.output_path), FormatByteSize(result.fetched_bytes),
             options.output.link_directory.empty()
                 ? ""
                 : fmt::format(", {} files linked", result.linked_file_count));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "export", "Copy releases, verified, for machines without a network or without FUSE",
    [](Command& command) {
      auto options = std::make_shared<ExportCommandOptions>();
      ExportOptions& output = options->output;
      AddSourceOptions(command, options->source.fetch, options->source.trusted_root);
      command.AddOption("PATH", output.paths, "Directories or files in the repository")
          .SetRequired();
      command
          .AddChoiceOption("--format", options->format, {"store", "tree", "squashfs"},
                           "A store to mount as file:///TARGET, ordinary files, or an image")
          .SetRequired();
      command
          .AddOption("--output", output.output_path,
                     "A store to create or extend, or a new tree or image")
          .SetValueName("TARGET")
          .RejectEmptyValue()
          .SetRequired();
      AddRevisionOptions(command, options->source);
      command.AddFlag("--prune", output.should_prune,
                      "Delete all else from the store; jobs that still read it get EIO");
      command
          .AddOption("--link-dest", output.link_directory,
                     "Hard-link the unchanged files of this earlier tree instead of fetching them")
          .SetValueName("DIR")
          .RejectEmptyValue();
      command.AddFlag("--verify", options->should_verify,
                      "Only compare TARGET, a tree or a mounted image, with its signed revision");
      command.AddChoiceOption("--compression", output.compression, {"gzip", "zstd"},
                              "Of an image: gzip by default; zstd is faster and smaller, but not "
                              "every kernel reads it");
      command.AddNegatedFlag("--no-xattrs", output.keeps_extended_attributes,
                             "Omit the extended attributes from a tree or an image");
      AddVariantOptions(command, output.variants);
      command.AddFlag("--json", options->json, "Print the result as JSON");
      command.AddExample(
          "zenith export http://replica:8000 python/3.12 root/6.32 --trust root.pub --tag "
          "production "
          "--format store --output /lustre/sw");
      command.AddExample(
          "zenith export file:///lustre/sw python/3.12 --trust root.pub --format squashfs --output "
          "python.sqfs");
      command.SetValidator([options] { return ValidateExportOptions(*options); });
      command.SetAction([options] { return RunExport(*options); });
    });

}  // namespace
}  // namespace zenith
