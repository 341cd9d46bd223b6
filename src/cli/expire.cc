#include <fnmatch.h>

#include <memory>
#include <set>

#include "base/clock.h"
#include "catalog/tree_shape.h"
#include "cli/commit_output.h"
#include "cli/lifetime_option.h"
#include "cli/mount_arguments.h"
#include "cli/record_output.h"
#include "publish/applied_record.h"
#include "publish/expiry/entry_ages.h"
#include "publish/expiry/linked_entries.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

struct ExpireOptions {
  CommitOptions commit;
  ReviewOptions review;
  TreePath directory_path;
  std::optional<uint64_t> kept_count;
  std::optional<Duration> max_age;
  std::string order = "published";
  std::string pattern;
  std::vector<std::string> symlink_directories;
};

struct Selection {
  std::vector<TreePath> expired_paths;
  std::map<std::string, TreePath> link_paths;  // By the name of the old entry that each one keeps.
};

StatusOr<RetentionPolicy> FetchPolicy(const ExpireOptions& options, OriginClient& origin) {
  RetentionPolicy policy{.kept_count = options.kept_count, .max_age = options.max_age};
  if (options.order == "mtime") policy.order = AgeOrder::kMtime;
  if (options.order == "name") policy.order = AgeOrder::kName;
  if (!options.max_age) return policy;
  const StatusOr<uint64_t> head_age_ms = origin.FetchHeadAgeMilliseconds();
  ZENITH_RETURN_IF_ERROR(
      AddContext(head_age_ms.status(), "--older-than needs the run time of an origin after 0.4.0"));
  policy.head_age_ms = *head_age_ms;
  return policy;
}

StatusOr<std::vector<Entry>> ListCandidates(const ExpireOptions& options, const DraftStore& store) {
  const std::string path = Quote(FormatTreePath(options.directory_path));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, store.LookUpBase(options.directory_path));
  if (directory == nullptr) return FailedPreconditionError("{} does not exist", path);
  if (!directory->is_directory()) {
    return FailedPreconditionError("{} is a {}, not a directory", path, GetTypeName(*directory));
  }
  std::vector<Entry> entries;
  bool has_files = false;
  const std::string pattern = options.pattern.empty() ? "*" : options.pattern;
  ZENITH_RETURN_IF_ERROR(store.reader().ListDirectory(*directory, 0, [&](const Entry& entry) {
    if (entry.is_symlink() || fnmatch(pattern.c_str(), entry.name.c_str(), FNM_PERIOD) != 0) {
      return true;
    }
    has_files |= entry.is_file();
    if (entry.is_directory() || !options.pattern.empty()) entries.push_back(entry);
    return true;
  }));
  if (!entries.empty() || !has_files) return entries;
  return FailedPreconditionError(
      "{} has no subdirectories; nothing was changed; give --match PATTERN to expire files", path);
}

StatusOr<std::vector<TreePath>> ListSearchedPaths(const ExpireOptions& options,
                                                  const DraftStore& store) {
  if (options.symlink_directories.empty()) return std::vector<TreePath>(1);
  std::vector<TreePath> paths;
  for (const std::string& text : options.symlink_directories) {
    ZENITH_ASSIGN_OR_RETURN(paths.emplace_back(), ParseTreePath(text));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, store.LookUpBase(paths.back()));
    if (!IsDirectory(entry.get())) {
      return FailedPreconditionError("--symlinks-in {} names no directory", Quote(text));
    }
  }
  return paths;
}

// Whether all of `entries` expire, or all of those that have files.
StatusOr<bool> LosesAllEntries(const TreeReader& reader, std::span<const Entry> entries,
                               std::span<const TreePath> expired_paths) {
  if (expired_paths.size() == entries.size()) return true;
  std::set<std::string_view> expired_names;
  for (const TreePath& path : expired_paths) expired_names.insert(path.back());
  bool loses_files = false;
  for (const Entry& entry : entries) {
    ZENITH_ASSIGN_OR_RETURN(
        const bool has_files,
        HasFiles(reader, &entry, publish_tuning::kMaxLinkedEmptyDirectoryCount));
    if (has_files && !expired_names.contains(entry.name)) return false;
    loses_files |= has_files;
  }
  return loses_files;
}

Status CheckSelection(const ExpireOptions& options, size_t expired_count, bool loses_all_entries) {
  const LossGuardOptions& guard = options.review.guard;
  const std::string path = Quote(FormatTreePath(options.directory_path));
  if (expired_count >= kMaxOperationCount) {
    return FailedPreconditionError(
        "{} entries of {} are too old, and one revision can remove {}; nothing was changed; give a "
        "higher limit or --match first",
        expired_count, path, kMaxOperationCount - 1);
  }
  const auto refuse = [&](GuardRule rule, std::string_view violation) {
    if (expired_count == 0 || guard.Allows(rule)) return OkStatus();
    return FailedPreconditionError(
        "{} {} (rule {}); nothing was changed; if that is intended, add {}", path, violation,
        GetRuleName(rule), FormatAllowOption(rule));
  };
  if (options.directory_path.empty()) {
    ZENITH_RETURN_IF_ERROR(refuse(GuardRule::kRemoveRoot, "is the whole tree"));
  } else if (guard.MayBeIncomplete(options.directory_path)) {
    ZENITH_RETURN_IF_ERROR(
        refuse(GuardRule::kTrailingSlash,
               "has a trailing or doubled slash, which may come from an unset variable"));
  }
  if (!loses_all_entries) return OkStatus();
  return refuse(GuardRule::kEmptyDirectory, "would lose even its newest entry with files");
}

StatusOr<Selection> SelectEntries(const ExpireOptions& options, const DraftStore& store) {
  if (!options.commit.client.publish_id.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const auto applied, FindAppliedOperations(store.origin()));
    if (applied) {
      const std::vector<TreePath> paths = applied->ListRemovedPaths();
      const auto is_child = [&](const TreePath& path) {
        return path.size() == options.directory_path.size() + 1 &&
               HasPathPrefix(path, options.directory_path);
      };
      if (!paths.empty() && std::ranges::all_of(paths, is_child)) return Selection{paths};
      return AlreadyExistsError("publish id {} already names another change",
                                options.commit.client.publish_id);
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Entry> entries, ListCandidates(options, store));
  ZENITH_ASSIGN_OR_RETURN(std::vector<TreePath> searched_paths, ListSearchedPaths(options, store));
  ZENITH_ASSIGN_OR_RETURN(const RetentionPolicy policy, FetchPolicy(options, store.origin()));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> old_names,
                          SelectOldEntries(store.reader(), store.origin().base_manifest(),
                                           options.directory_path, entries, policy));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, store.LookUpBase({}));
  Selection selection;
  ZENITH_ASSIGN_OR_RETURN(
      selection.link_paths,
      FindLinkedEntries(store.reader(), root, options.directory_path,
                        {old_names.begin(), old_names.end()}, std::move(searched_paths),
                        options.review.guard.Allows(GuardRule::kBrokenSymlink)));
  for (const std::string& name : old_names) {
    if (selection.link_paths.contains(name)) continue;
    selection.expired_paths.push_back(JoinTreePaths(options.directory_path, {&name, 1}));
  }
  ZENITH_ASSIGN_OR_RETURN(const bool loses_all_entries,
                          LosesAllEntries(store.reader(), entries, selection.expired_paths));
  ZENITH_RETURN_IF_ERROR(
      CheckSelection(options, selection.expired_paths.size(), loses_all_entries));
  return selection;
}

// Prints `selection` unless the output is JSON, and returns its members for that.
nlohmann::json ReportSelection(const ExpireOptions& options, const Selection& selection) {
  nlohmann::json details = {{"expired_paths", nlohmann::json::array()},
                            {"spared", nlohmann::json::array()}};
  for (const auto& [name, link_path] : selection.link_paths) {
    const std::string path = FormatTreePath(JoinTreePaths(options.directory_path, {&name, 1}));
    details["spared"].push_back({{"path", path}, {"symlink", FormatTreePath(link_path)}});
    if (options.commit.json) continue;
    fmt::print("kept {}, which the symlink {} needs\n", QuoteIfNeeded(path),
               QuoteIfNeeded(FormatTreePath(link_path)));
  }
  for (const TreePath& path : selection.expired_paths) {
    details["expired_paths"].push_back(FormatTreePath(path));
    if (!options.commit.json) fmt::print("D {}\n", QuoteIfNeeded(FormatTreePath(path)));
  }
  return details;
}

StatusOr<int> RunExpire(ExpireOptions& options) {
  options.commit.client.arguments = SerializeJson(
      {options.kept_count.value_or(0), ToSeconds(options.max_age.value_or(Duration())),
       options.order, options.pattern, options.symlink_directories});
  ZENITH_ASSIGN_OR_RETURN(const auto origin,
                          BeginSession(options.commit, {options.directory_path}));
  ZENITH_RETURN_IF_ERROR(CheckRepositoryPaths(*origin, options.review.guard.absolute_paths));
  const DraftStore store(*origin);
  ZENITH_ASSIGN_OR_RETURN(const Selection selection, SelectEntries(options, store));
  if (selection.expired_paths.empty()) {
    return ConfirmAndPrintUnchanged(*origin, options.commit, ReportSelection(options, selection));
  }
  std::vector<Operation> operations;
  for (const TreePath& path : selection.expired_paths) {
    operations.push_back(Operation::MakeRemove(path));
  }
  // The selection has applied the rules, with a complete search for symlinks.
  ReviewOptions review = options.review;
  review.guard.allowed_rules = GuardRuleSet::MakeAll();
  ZENITH_ASSIGN_OR_RETURN(CommitReply reply,
                          ReviewAndCommit(store, std::move(operations), {}, review, nullptr));
  return PrintCommitResult(reply, origin->publish_id(), options.commit.json,
                           ReportSelection(options, selection));
}

Status ValidateOptions(const ExpireOptions& options) {
  if (!options.kept_count && !options.max_age) {
    return InvalidArgumentError("give --keep-last, --older-than or both");
  }
  if (options.max_age && options.order == "name") {
    return InvalidArgumentError("--older-than needs --sort-by published or mtime");
  }
  if (options.pattern.find('/') == std::string::npos) return OkStatus();
  return InvalidArgumentError("--match {} has a slash, but it matches names in DIRECTORY",
                              Quote(options.pattern));
}

void DefineExpireCommand(Command& command) {
  auto options = std::make_shared<ExpireOptions>();
  AddCommitOptions(command, options->commit);
  command
      .AddParsedOption("DIRECTORY", "", options->directory_path,
                       std::bind_front(&LossGuardOptions::ParseTargetPath, &options->review.guard),
                       "The directory in the repository whose subdirectories expire")
      .SetRequired();
  command.AddOption("--keep-last", options->kept_count, "Keep the newest N entries");
  RequireUnit(command.AddOption("--older-than", options->max_age,
                                "Keep the entries that are not this old"));
  command.AddChoiceOption("--sort-by", options->order, {"published", "mtime", "name"},
                          "What gives an entry's age");
  command
      .AddOption("--match", options->pattern,
                 "Consider the directories and files whose names match this shell pattern")
      .SetValueName("PATTERN")
      .RejectEmptyValue();
  command
      .AddOption("--symlinks-in", options->symlink_directories,
                 "Search for symlinks only here and in DIRECTORY (default: the whole tree)")
      .SetValueName("PATH");
  AddReviewOptions(command, options->review);
  command.AddExample("zenith expire http://origin:8000 nightly --keep-last 7 --key publisher.key");
  command.AddExample(
      "zenith expire http://origin:8000 images --match '*.sif' --older-than 30d --keep-last 2 "
      "--key publisher.key");
  command.SetValidator([options] { return ValidateOptions(*options); });
  command.SetActionWithExitCode(
      [options] { return RunAttempts(options->commit, [&] { return RunExpire(*options); }); });
}

const CommandRegistration kRegistration("expire",
                                        "Remove the old entries of a directory, such as nightlies",
                                        DefineExpireCommand);

}  // namespace
}  // namespace zenith
