#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <memory>

#include "base/file_descriptor.h"
#include "base/thread_pool.h"
#include "cli/command.h"
#include "cli/commit_output.h"
#include "publish/publisher.h"

namespace zenith {
namespace {

constexpr int kMaxDefaultThreadCount = 32;

struct PublishCommandOptions {
  CommitOptions commit;
  PublishOptions publish;
  std::string source;
  std::optional<TreePath> path;
  bool overlay = false;
  bool quiet = false;
  std::vector<PathChange> further_changes;
};

StatusOr<TreePath> ParsePathOption(const std::string& text) {
  // An unset shell variable must not select the whole repository.
  if (text.empty()) return InvalidArgumentError("the path is empty; write / for the root");
  return ParseTreePath(text);
}

void AddChangeOption(Command& command, PublishCommandOptions& options, PathChange::Type type,
                     std::string name, const std::string& value_name, std::string description) {
  const auto store = [&options, type, value_name](const std::string& text) -> Status {
    PathChange change{.type = type};
    const size_t separator = type == PathChange::Type::kRemove ? text.size() : text.find('=');
    if (separator == std::string::npos) {
      return InvalidArgumentError("expected {}, got {}", value_name, Quote(text));
    }
    ZENITH_ASSIGN_OR_RETURN(change.path, ParsePathOption(text.substr(0, separator)));
    if (separator < text.size()) change.source = text.substr(separator + 1);
    options.further_changes.push_back(std::move(change));
    return OkStatus();
  };
  command.AddCustomOption(std::move(name), value_name, std::move(description), store)
      .is_repeatable = true;
}

uint64_t GetUploadedBytes(const PublishStats& stats) {
  return stats.uploaded_pack_bytes + stats.uploaded_metadata_bytes;
}

std::string FormatTotals(const PublishStats& stats, bool dry_run) {
  return fmt::format("{} files, {} directories, {} symlinks, {}; {} {}", stats.file_count.load(),
                     stats.directory_count.load(), stats.symlink_count.load(),
                     FormatByteSize(stats.content_bytes), dry_run ? "would upload" : "uploaded",
                     FormatByteSize(GetUploadedBytes(stats)));
}

// Returns when `result` is ready. A terminal gets one line that is redrawn, a log a line at times.
void PrintProgress(const std::future<StatusOr<CommitReply>>& result, const PublishStats& stats,
                   bool dry_run) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const auto interval = std::chrono::milliseconds(is_terminal ? 200 : 2000);
  while (result.wait_for(interval) != std::future_status::ready) {
    fmt::print(stderr, "{}publishing: {}{}", is_terminal ? "\r\x1b[K" : "",
               stats.is_committing ? "waiting for the origin to commit and its replicas to confirm"
                                   : FormatTotals(stats, dry_run),
               is_terminal ? "" : "\n");
  }
  if (is_terminal) fmt::print(stderr, "\r\x1b[K");
}

nlohmann::json DescribeStats(const PublishStats& stats, Duration elapsed) {
  return {{"files", stats.file_count.load()},
          {"directories", stats.directory_count.load()},
          {"symlinks", stats.symlink_count.load()},
          {"content_bytes", stats.content_bytes.load()},
          {"added", stats.added_count.load()},
          {"modified", stats.modified_count.load()},
          {"removed", stats.removed_count.load()},
          {"new_bytes", stats.new_bytes.load()},
          {"rewritten_bytes", stats.rewritten_bytes.load()},
          {"uploaded_objects", stats.uploaded_object_count.load()},
          {"uploaded_bytes", GetUploadedBytes(stats)},
          {"uploaded_pack_bytes", stats.uploaded_pack_bytes.load()},
          {"uploaded_metadata_bytes", stats.uploaded_metadata_bytes.load()},
          {"elapsed_seconds", ToSeconds(elapsed)}};
}

// Removals come first, so that none of them deletes what the same command adds.
std::vector<PathChange> ListChanges(const PublishCommandOptions& options) {
  std::vector<PathChange> changes = options.further_changes;
  const auto type = options.overlay ? PathChange::Type::kOverlay : PathChange::Type::kPut;
  if (options.path) changes.insert(changes.begin(), {type, *options.path, options.source});
  std::stable_partition(changes.begin(), changes.end(), [](const PathChange& change) {
    return change.type == PathChange::Type::kRemove;
  });
  return changes;
}

StatusOr<int> AttemptPublish(PublishCommandOptions& options, MonotonicTime start) {
  const PublishOptions& publish = options.publish;
  std::vector<TreePath> paths;
  for (const PathChange& change : publish.changes) paths.push_back(change.path);
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, std::move(paths)));
  options.commit.client.publish_id = origin->publish_id();

  PublishStats stats;
  auto result =
      std::async(std::launch::async, [&] { return PublishChanges(*origin, publish, stats); });
  if (!options.quiet) PrintProgress(result, stats, publish.dry_run);
  ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, result.get());

  if (!options.commit.json) {
    fmt::print("{}\n{} added, {} modified, {} removed\n", FormatTotals(stats, publish.dry_run),
               stats.added_count.load(), stats.modified_count.load(), stats.removed_count.load());
  }
  nlohmann::json details = DescribeStats(stats, GetMonotonicTime() - start);
  details["path"] = options.path ? nlohmann::json(FormatTreePath(*options.path)) : nullptr;
  details["tags"] = publish.tags;
  return PrintCommitResult(reply, origin->publish_id(), options.commit.json, std::move(details));
}

StatusOr<int> RunPublish(PublishCommandOptions& options) {
  const MonotonicTime start = GetMonotonicTime();
  RaiseFileDescriptorLimit();  // One descriptor is open per directory level.
  options.publish.dry_run = options.commit.client.dry_run;
  options.publish.changes = ListChanges(options);
  StatusOr<int> result = AttemptPublish(options, start);
  if (!CanStartOver(options.publish, result.status())) return result;
  fmt::print(stderr, "starting over: {}\n", result.status());
  return AttemptPublish(options, start);
}

Status ValidateOptions(const PublishCommandOptions& options) {
  if (!options.source.empty()) {
    return options.path ? OkStatus() : InvalidArgumentError("--path is required");
  }
  if (options.path || options.overlay || options.further_changes.empty()) {
    return InvalidArgumentError("SOURCE is required");
  }
  return OkStatus();
}

void AddTuningOptions(Command& command, PublishOptions& options) {
  options.thread_count = std::min(GetCoreCount(), kMaxDefaultThreadCount);
  command.AddOption("--threads", options.thread_count, "Threads that hash and compress");
  command.AddOption("--compression-level", options.layout.zstd_level, "zstd level, from 1 to 19");
  command.AddByteSizeOption("--block-size", options.layout.block_bytes,
                            "Content per block, the unit that a worker fetches");
  command.AddByteSizeOption("--pack-size", options.layout.pack_bytes,
                            "Size of a pack, the unit that a site fetches");
}

void DefinePublishCommand(Command& command) {
  auto options = std::make_shared<PublishCommandOptions>();
  AddCommitOptions(command, options->commit);
  command.SetSynopsis("ORIGIN_URL SOURCE --path PATH --key FILE [OPTIONS]");
  command.AddOption("SOURCE", options->source,
                    "A directory, a tar archive, a file, or - for a tar archive on standard input");
  command.AddParsedOption("--path", "PATH", options->path, ParsePathOption,
                          "What SOURCE replaces; / is the whole tree");
  command.AddFlag("--overlay", options->overlay, "Keep the entries under --path that SOURCE lacks");
  AddChangeOption(command, *options, PathChange::Type::kPut, "--add", "PATH=SOURCE",
                  "Also replace PATH with another source, in the same revision");
  AddChangeOption(command, *options, PathChange::Type::kSymlink, "--symlink", "PATH=TARGET",
                  "Also make PATH a symlink to TARGET, in the same revision");
  AddChangeOption(command, *options, PathChange::Type::kRemove, "--remove", "PATH",
                  "Also remove PATH, in the same revision");
  command.AddOption("--tag", options->publish.tags, "Tag the new revision").SetValueName("NAME");
  command.AddFlag("--move-tag", options->publish.move_tags, "Let --tag move an existing tag");
  command.AddFlag("-q,--quiet", options->quiet, "Print no progress");
  AddTuningOptions(command, options->publish);
  command.AddExample("zenith publish http://origin:8000 build/ --path sw/v2 --key publisher.key");
  command.AddExample(
      "zenith publish http://origin:8000 v2.tar.zst --path sw/v2 --symlink sw/latest=v2 "
      "--key publisher.key");
  command.AddExample(
      "zenith publish http://origin:8000 --symlink sw/latest=v1 --key publisher.key");
  command.SetValidator([options] { return ValidateOptions(*options); });
  command.SetActionWithExitCode([options] { return RunPublish(*options); });
}

const CommandRegistration kRegistration("publish", "Publish a directory, tar archive or file",
                                        DefinePublishCommand);

}  // namespace
}  // namespace zenith
