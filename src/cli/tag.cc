#include <memory>

#include "cli/browse_options.h"
#include "cli/commit_output.h"
#include "cli/lifetime_option.h"
#include "cli/record_output.h"
#include "publish/applied_record.h"

namespace zenith {
namespace {

struct TagOptions {
  CommitOptions commit;
  std::string name;
  std::string revision;
  bool remove = false;
  bool move = false;
  bool force = false;
  bool move_back = false;
  uint64_t lifetime_ms = 0;
};

Status ListTags(const TagOptions& options) {
  BrowseOptions browse;
  browse.trusted_root = options.commit.client.trust.trusted_root.value_or(PublicKey());
  browse.fetch.replica_urls = {options.commit.client.url};
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(browse));
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, browser->OpenRevisionIndex());
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  ZENITH_ASSIGN_OR_RETURN(const auto newest_records, index.ListRevisions(1));
  RecordPrinter printer(options.commit.json);
  for (const auto& [name, revision] : tags) {
    nlohmann::json record = {{"name", name}, {"revision", revision}};
    std::string line = fmt::format("{:<6} {}", revision, QuoteIfNeeded(name));
    ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index.GetTagHistory(name));
    const uint64_t expiry_ms = history.GetExpiryRunTimeMs(revision);
    if (expiry_ms > 0 && !newest_records.empty()) {
      const RevisionRecord& newest = newest_records.back();
      const int64_t unix_seconds =
          newest.publish_unix_seconds + static_cast<int64_t>(expiry_ms - newest.run_time_ms) / 1000;
      record["expires"] = FormatUnixTime(unix_seconds);
      line += fmt::format("  (expires {})", FormatUnixTime(unix_seconds));
    }
    ZENITH_RETURN_IF_ERROR(options.commit.json ? printer.PrintJson(record)
                                               : printer.PrintLine(line));
  }
  return printer.Finish();
}

Status ValidateOptions(const TagOptions& options) {
  const bool can_list =
      options.commit.client.trust.trusted_root || IsLocalTarget(options.commit.client.url, false);
  if (options.name.empty() ? !can_list || options.remove : options.commit.key_path.empty()) {
    return InvalidArgumentError(
        "give NAME and --key to change a tag, or --trust or a mount point to list the tags");
  }
  if (options.lifetime_ms > 0 && (options.remove || options.name.empty())) {
    return InvalidArgumentError("--tag-lifetime needs NAME, and excludes --delete");
  }
  const bool has_move_option = options.move || options.move_back;
  const OriginClientOptions& client = options.commit.client;
  if (options.name.empty() && (has_move_option || !client.publish_id.empty())) {
    return InvalidArgumentError("--move-tag, --move-back and --publish-id need NAME");
  }
  if (options.remove && !options.revision.empty()) {
    return InvalidArgumentError("--delete takes one NAME and no REVISION");
  }
  return OkStatus();
}

// Revision numbers have gaps, as after a crash. `record` is of a tag change, which keeps the tree,
// so a retained predecessor with another tree means that the actual one has expired.
StatusOr<uint64_t> FindPrecedingRevision(OriginClient& origin, const RevisionRecord& record) {
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, origin.base_manifest().revision_index));
  ZENITH_ASSIGN_OR_RETURN(auto records, index.ListRevisions());
  std::erase_if(records, [&](const auto& other) { return other.revision >= record.revision; });
  const bool is_retained = !records.empty() && records.back().root == record.root;
  return is_retained ? records.back().revision : record.revision - 1;
}

// Returns the current revision or, if the command is repeated with its publish id, the one that
// was current when it was applied.
StatusOr<uint64_t> SelectDefaultRevision(const TagOptions& options, OriginClient& origin) {
  const uint64_t current_revision = origin.base_manifest().revision;
  if (options.commit.client.publish_id.empty()) return current_revision;
  ZENITH_ASSIGN_OR_RETURN(const std::optional<RevisionRecord> record,
                          FindAppliedRecord(origin, origin.base_manifest()));
  if (!record) return current_revision;
  // The origin refuses the id if that change has tagged any other revision.
  return FindPrecedingRevision(origin, *record);
}

StatusOr<int> RunTag(const TagOptions& options) {
  if (options.name.empty()) {
    ZENITH_RETURN_IF_ERROR(ListTags(options));
    return 0;
  }
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, {}, options.revision));
  // A later attempt would otherwise take another command's move for its own result.
  ZENITH_RETURN_IF_ERROR(CheckTagIsUnchanged(*origin, options.name, origin->GetStartRevision()));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                          options.revision.empty()
                              ? SelectDefaultRevision(options, *origin)
                              : ResolveRevisionName(*origin, options.commit, options.revision));
  Operation operation = Operation::MakeSetTag(options.name, revision,
                                              options.move || options.force || options.move_back);
  operation.may_move_back = options.move_back;
  operation.tag_lifetime_ms = options.lifetime_ms;
  return CommitAndPrint(*origin,
                        {options.remove ? Operation::MakeRemoveTag(options.name) : operation},
                        options.commit.json);
}

const CommandRegistration kRegistration(
    "tag", "Name a revision, which also keeps it from expiring; or list the tags",
    [](Command& command) {
      auto options = std::make_shared<TagOptions>();
      AddCommitOptions(command, options->commit).required = false;
      command.AddOption("NAME", options->name, "Name of the tag; without it, list the tags")
          .RejectEmptyValue();
      command
          .AddOption("REVISION", options->revision,
                     "Revision number or tag (default: the current revision)")
          .RejectEmptyValue();
      command.AddFlag("-d,--delete", options->remove, "Remove the tag");
      command.AddFlag("--move-tag", options->move, "Move an existing tag to a newer revision");
      command.AddFlag("-f,--force", options->force, "The same as --move-tag");
      command.AddFlag("--move-back", options->move_back,
                      "Move it even to an older one; mounts that follow it then refuse new jobs");
      AddTagLifetimeOption(command, options->lifetime_ms);
      command.AddExample("zenith tag http://origin:8000 stable 41 --key publisher.key");
      command.AddExample(
          "zenith tag http://origin:8000 production canary --move-tag --key publisher.key");
      command.AddExample("zenith tag http://replica:8000 --trust root.pub");
      command.AddExample("zenith tag /sw");
      command.SetValidator([options] { return ValidateOptions(*options); });
      command.SetActionWithExitCode(
          [options] { return RunAttempts(options->commit, [&] { return RunTag(*options); }); });
    });

}  // namespace
}  // namespace zenith
