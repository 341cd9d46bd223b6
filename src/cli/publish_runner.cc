#include "cli/publish_runner.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>

#include "base/file_descriptor.h"
#include "base/thread_pool.h"
#include "catalog/purge_list.h"
#include "cli/lifetime_option.h"
#include "cli/mount_arguments.h"

namespace zenith {
namespace {

constexpr int kReservedDescriptorCount = 16'384;

// Once a process has a second thread, each doubling of its descriptor table blocks every open for
// an RCU grace period, about 25 ms.
void ReserveFileDescriptors(int count) {
  const FileDescriptor root(open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor last(
      fcntl(root.get(), F_DUPFD_CLOEXEC, std::min(count, getdtablesize()) - 1));
}

constexpr int kMaxDefaultThreadCount = 32;

void AddChangeOption(Command& command, PublishRunOptions& options, PathChange::Type type,
                     std::string name, const std::string& value_name, std::string description) {
  const auto store = [&options, type, value_name](const std::string& text) -> Status {
    PathChange change{.type = type};
    const size_t separator = type == PathChange::Type::kRemove ? text.size() : text.find('=');
    if (separator == std::string::npos) {
      return InvalidArgumentError("expected {}, got {}", value_name, Quote(text));
    }
    ZENITH_ASSIGN_OR_RETURN(
        change.path, options.publish.review.guard.ParseTargetPath(text.substr(0, separator)));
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
  nlohmann::json details = {
      {"files", stats.file_count.load()},
      {"directories", stats.directory_count.load()},
      {"symlinks", stats.symlink_count.load()},
      {"content_bytes", stats.content_bytes.load()},
      {"skipped_special_files", stats.skipped_special_files.GetCount()},
      {"skipped_special_file_paths", stats.skipped_special_files.GetKeptPaths()},
      {"omitted_private_entries", stats.omitted_private_entries.GetCount()},
      {"omitted_private_entry_paths", stats.omitted_private_entries.GetKeptPaths()},
      {"dropped_extended_attributes", stats.dropped_attributes.GetCount()},
      {"dropped_extended_attribute_paths", stats.dropped_attributes.GetKeptPaths()},
      {"separated_hard_links", stats.separated_hard_links.GetCount()},
      {"separated_hard_link_paths", stats.separated_hard_links.GetKeptPaths()},
      {"new_bytes", stats.new_bytes.load()},
      {"rewritten_bytes", stats.rewritten_bytes.load()},
      {"traced_bytes", stats.traced_bytes.load()},
      {"start_block_bytes", stats.start_block_bytes.load()},
      {"matched_bytes", stats.matched_bytes.load()},
      {"compacted_pack_bytes", stats.compacted_pack_bytes.load()},
      {"uploaded_objects", stats.uploaded_object_count.load()},
      {"uploaded_bytes", GetUploadedBytes(stats)},
      {"uploaded_pack_bytes", stats.uploaded_pack_bytes.load()},
      {"uploaded_metadata_bytes", stats.uploaded_metadata_bytes.load()},
      {"elapsed_seconds", ToSeconds(elapsed)}};
  details.update(DescribeChangeSummary(stats));
  return details;
}

std::string FormatStartPacks(const PublishStats& stats) {
  return fmt::format("start packs: {} of traced content, of which {} in new blocks",
                     FormatByteSize(stats.traced_bytes), FormatByteSize(stats.start_block_bytes));
}

void PrintRepackStats(const PublishStats& stats, bool dry_run) {
  std::string text = stats.traced_bytes == 0
                         ? "found no trace or profile that start packs would help"
                         : FormatStartPacks(stats);
  if (stats.compacted_pack_bytes > 0) {
    text +=
        fmt::format("; replaced {} of sparse packs", FormatByteSize(stats.compacted_pack_bytes));
  }
  if (stats.traced_bytes + stats.compacted_pack_bytes > 0) {
    text += fmt::format("; {} {}", dry_run ? "would upload" : "uploaded",
                        FormatByteSize(GetUploadedBytes(stats)));
  }
  fmt::print("{}\n", text);
}

void PrintStats(const PublishStats& stats, bool dry_run) {
  fmt::print("{}\n", FormatTotals(stats, dry_run));
  PrintChangeSummary(stats, /*lists_paths=*/dry_run);
  if (stats.traced_bytes > 0) fmt::print("{}\n", FormatStartPacks(stats));
  if (stats.matched_bytes > 0) {
    fmt::print("deltas: {} stay in the blocks of predecessors\n",
               FormatByteSize(stats.matched_bytes));
  }
  if (const PathSample& skipped = stats.skipped_special_files; skipped.GetCount() > 0) {
    fmt::print("skipped {} device nodes, sockets or FIFOs: {}\n", skipped.GetCount(),
               skipped.FormatPaths());
  }
  if (const PathSample& omitted = stats.omitted_private_entries; omitted.GetCount() > 0) {
    fmt::print(
        "omitted {} entries of the image that other users cannot read (--world-readable or "
        "--keep-modes publishes them): {}\n",
        omitted.GetCount(), omitted.FormatPaths());
  }
  if (const PathSample& dropped = stats.dropped_attributes; dropped.GetCount() > 0) {
    fmt::print("dropped the extended attributes or ACLs of {} entries: {}\n", dropped.GetCount(),
               dropped.FormatPaths());
  }
  if (const PathSample& separated = stats.separated_hard_links; separated.GetCount() > 0) {
    fmt::print("stored {} hard links as separate files: {}\n", separated.GetCount(),
               separated.FormatPaths());
  }
}

// Removals come first, so that none of them deletes what the same command adds.
std::vector<PathChange> ListChanges(const PublishRunOptions& options,
                                    const std::optional<PathChange>& main_change) {
  std::vector<PathChange> changes = options.further_changes;
  if (main_change) changes.insert(changes.begin(), *main_change);
  std::stable_partition(changes.begin(), changes.end(), [](const PathChange& change) {
    return change.type == PathChange::Type::kRemove;
  });
  return changes;
}

bool MayBePipe(const std::string& source) {
  struct stat attributes {};
  const int result =
      source == "-" ? fstat(STDIN_FILENO, &attributes) : stat(source.c_str(), &attributes);
  return result != 0 || (!S_ISREG(attributes.st_mode) && !S_ISDIR(attributes.st_mode));
}

// Fails if a change replaces what an earlier one writes. A transaction checks its own work.
Status CheckNoChangeIsDiscarded(const std::vector<PathChange>& changes) {
  std::map<TreePath, const PathChange*> earlier_changes;
  for (const PathChange& change : changes) {
    if (change.type == PathChange::Type::kRemove || change.type == PathChange::Type::kMerge)
      continue;
    for (auto next = earlier_changes.lower_bound(change.path);
         next != earlier_changes.end() && HasPathPrefix(next->first, change.path); ++next) {
      const PathChange& earlier = *next->second;
      if (earlier.path != change.path || earlier.type != change.type ||
          earlier.source != change.source) {
        return InvalidArgumentError(
            "--add or --symlink replaces {}, and would discard what the same command publishes at "
            "{}; nothing was changed; give each path once, and the outer one first",
            Quote(FormatTreePath(change.path)), Quote(FormatTreePath(earlier.path)));
      }
    }
    earlier_changes.emplace(change.path, &change);
  }
  return OkStatus();
}

StatusOr<int> AttemptPublish(const PublishRunOptions& options,
                             const std::optional<PathChange>& main_change, MonotonicTime start) {
  PublishOptions publish = options.publish;
  std::vector<TreePath> paths;
  for (const PathChange& change : publish.changes) paths.push_back(change.path);
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, std::move(paths)));
  ZENITH_RETURN_IF_ERROR(CheckRepositoryPaths(*origin, publish.review.guard.absolute_paths));
  publish.may_be_repeated = !options.commit.client.publish_id.empty();
  // Each attempt of a repack reads its source from its own revision.
  const bool is_repack = main_change && main_change->type == PathChange::Type::kRepack;
  if (is_repack) publish.review.base_revision = std::to_string(origin->base_manifest().revision);

  PublishStats stats;
  auto result =
      std::async(std::launch::async, [&] { return PublishChanges(*origin, publish, stats); });
  if (!options.quiet) PrintProgress(result, stats, publish.dry_run);
  const StatusOr<CommitReply> outcome = result.get();
  // A purge may have deleted the absent object. A second attempt would report that itself.
  if (absl::IsNotFound(outcome.status()) && !CanStartOver(publish, outcome.status())) {
    ZENITH_RETURN_IF_ERROR(CheckNoPurgeSince(origin->GetContentRevision(),
                                             origin->FetchCurrentManifest().value_or(Manifest())));
  }
  ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, outcome);

  if (stats.owner_only_tops.GetCount() > 0) {
    fmt::print(stderr,
               "warning: only the owner can read {}, because --keep-modes also applies to the "
               "source's top directory; --readable-top opens it\n",
               stats.owner_only_tops.FormatPaths());
  }
  if (!options.commit.json) (is_repack ? PrintRepackStats : PrintStats)(stats, publish.dry_run);
  if (!options.commit.json && origin->base_manifest().format_version < kMetadataFormatVersion &&
      stats.dropped_attributes.GetCount() + stats.separated_hard_links.GetCount() > 0) {
    fmt::print(
        "the repository keeps hard links and user.* attributes after `zenith upgrade-format`\n");
  }
  nlohmann::json details = DescribeStats(stats, GetMonotonicTime() - start);
  details["path"] = main_change ? nlohmann::json(FormatTreePath(main_change->path)) : nullptr;
  details["tags"] = publish.tags;
  return PrintCommitResult(reply, origin->publish_id(), options.commit.json, std::move(details));
}

}  // namespace

void AddTuningOptions(Command& command, PublishOptions& options) {
  options.thread_count = std::min(GetCoreCount(), kMaxDefaultThreadCount);
  command.AddOption("--threads", options.thread_count, "Threads that hash and compress");
  command.AddOption("--compression-level", options.layout.zstd_level, "zstd level, from 1 to 19");
  command.AddFlag("--fast-decompression", options.layout.has_raw_literals,
                  "Store about 10% more bytes, which workers decompress about 20% faster");
  command.AddByteSizeOption("--block-size", options.layout.block_bytes,
                            "Content per block, the unit that a worker fetches");
  command.AddByteSizeOption("--pack-size", options.layout.pack_bytes,
                            "Size of a pack, the unit that a site fetches");
  command.AddOption("--start-compression-level", options.start_packs.zstd_level,
                    "Lowest zstd level of start packs, which hold what jobs read");
  command.AddByteSizeOption(
      "--start-whole-file-size", options.start_packs.whole_file_bytes,
      "Start packs hold files up to this size whole, and pages of larger ones");
}

void AddPublishOptions(Command& command, PublishRunOptions& options) {
  AddChangeOption(command, options, PathChange::Type::kPut, "--add", "PATH=SOURCE",
                  "Also replace PATH with another source, in the same revision");
  AddChangeOption(command, options, PathChange::Type::kSymlink, "--symlink", "PATH=TARGET",
                  "Also make PATH a symlink to TARGET, in the same revision");
  AddChangeOption(command, options, PathChange::Type::kRemove, "--remove", "PATH",
                  "Also remove PATH, in the same revision");
  command.AddOption("--tag", options.publish.tags, "Tag the new revision").SetValueName("NAME");
  command.AddFlag("--move-tag", options.publish.move_tags, "Let --tag move an existing tag");
  AddTagLifetimeOption(command, options.publish.tag_lifetime_ms);
  FilterOptions& filter = options.publish.filter;
  command
      .AddOption("--exclude", filter.exclude_patterns,
                 "Omit the entries that match this shell pattern")
      .SetValueName("PATTERN");
  command.AddFlag("--world-readable", filter.makes_world_readable,
                  "Publish every entry as after chmod a+rX");
  command.AddFlag("--keep-modes", filter.keeps_modes,
                  "Publish entries that other users cannot read, with their modes");
  command.AddNegatedFlag("--no-xattrs", filter.keeps_attributes,
                         "Drop the user.* attributes of the sources");
  command.AddFlag("--readable-top", filter.makes_top_readable,
                  "Publish only the top directory of each source as after chmod a+rX");
  command
      .AddOption("--keep-setting", filter.image_settings.kept_names,
                 "Publish this variable, label or command of an image, although it may be secret")
      .SetValueName("NAME");
  command
      .AddOption("--omit-setting", filter.image_settings.omitted_names,
                 "Omit this variable, label or command of an image")
      .SetValueName("NAME");
  AddReviewOptions(command, options.publish.review);
  command.AddFlag("--no-start-packs", options.publish.start_packs.is_disabled,
                  "Ignore traces and profiles when laying out the content");
  command.AddFlag("--no-deltas", options.publish.are_deltas_disabled,
                  "Store changed files whole, without reading their predecessors");
  command.AddFlag("-q,--quiet", options.quiet, "Print no progress");
  AddTuningOptions(command, options.publish);
}

Status ValidateFilterOptions(const PublishRunOptions& options) {
  const FilterOptions& filter = options.publish.filter;
  for (const std::string& name : filter.image_settings.kept_names) {
    if (std::ranges::count(filter.image_settings.omitted_names, name) == 0) continue;
    return InvalidArgumentError("--keep-setting and --omit-setting both name {}", Quote(name));
  }
  if (!filter.makes_world_readable || !filter.keeps_modes) return OkStatus();
  return InvalidArgumentError("--world-readable and --keep-modes exclude each other");
}

StatusOr<int> RunPublish(PublishRunOptions& options, const std::optional<PathChange>& main_change) {
  const MonotonicTime start = GetMonotonicTime();
  // Each directory with a traced file stays open.
  RaiseFileDescriptorLimit();
  ReserveFileDescriptors(kReservedDescriptorCount);
  options.publish.dry_run = options.commit.client.dry_run || options.omits_uploads;
  options.publish.changes = ListChanges(options, main_change);
  ZENITH_RETURN_IF_ERROR(CheckNoChangeIsDiscarded(options.publish.changes));
  for (const PathChange& change : options.publish.changes) {
    if (change.HasSource()) ZENITH_RETURN_IF_ERROR(CheckSourceHasRawSymlinks(change.source));
    if (change.type == PathChange::Type::kPut && MayBePipe(change.source)) {
      options.publish.review.guard.piped_paths.push_back(change.path);
    }
  }
  int attempt_count = 0;
  const auto attempt = [&] {
    ++attempt_count;
    return AttemptPublish(options, main_change, start);
  };
  // Only a further restart or takeover justifies a third attempt.
  return RunAttempts(options.commit, attempt, [&](const Status& error) {
    return CanStartOver(options.publish, error) &&
           (attempt_count == 1 || IsDecisionOutdated(error));
  });
}

}  // namespace zenith
