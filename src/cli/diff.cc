#include "catalog/tree_diff.h"
#include "cli/browse_options.h"
#include "cli/record_output.h"

namespace zenith {
namespace {

constexpr size_t kMaxRevisionArgumentCount = 2;

struct DiffOptions {
  BrowseOptions browse;
  std::vector<std::string> revisions;
  std::string path = "/";
  bool is_brief = false;
  bool json = false;
};

// Returns the old and the new revision. The new one defaults to the current revision, and the old
// one to the retained revision before that.
StatusOr<std::pair<uint64_t, uint64_t>> SelectRevisions(const RepositoryBrowser& browser,
                                                        const std::vector<std::string>& names) {
  if (names.size() > kMaxRevisionArgumentCount) {
    return InvalidArgumentError(
        "expected at most two revisions, got {}; select a subtree with --path", names.size());
  }
  uint64_t new_revision = browser.manifest().revision;
  if (names.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, browser.OpenRevisionIndex());
    ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions(2));
    return std::pair(records.empty() ? new_revision : records.front().revision, new_revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t old_revision, browser.ResolveRevision(names.front()));
  if (names.size() == kMaxRevisionArgumentCount) {
    ZENITH_ASSIGN_OR_RETURN(new_revision, browser.ResolveRevision(names.back()));
  }
  return std::pair(old_revision, new_revision);
}

// Returns null if `revision` has no such path.
StatusOr<EntryPtr> LoadSubtree(const RepositoryBrowser& browser, uint64_t revision,
                               const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, browser.LoadRevisionRoot(revision));
  return browser.reader().LookUpPath(root, path);
}

Status PrintChange(const TreePath& path, const Entry* old_entry, const Entry* new_entry, bool json,
                   RecordPrinter& printer) {
  std::pair change('M', "modified");
  if (old_entry == nullptr) {
    change = {'A', "added"};
  } else if (new_entry == nullptr) {
    change = {'D', "removed"};
  } else if (HaveSameAttributesAndContent(*old_entry, *new_entry)) {
    return OkStatus();
  } else if (old_entry->type != new_entry->type) {
    change = {'T', "type_changed"};
  }
  std::string text = FormatTreePath(path);
  if (!json) {
    if (!path.empty() && (new_entry != nullptr ? new_entry : old_entry)->is_directory())
      text += '/';
    return printer.PrintLine(fmt::format("{} {}", change.first, QuoteIfNeeded(text)));
  }
  nlohmann::json record = {{"change", change.second}};
  SetBytesMember(record, "path", text);
  if (old_entry != nullptr) record["old"] = DescribeEntry(*old_entry);
  if (new_entry != nullptr) record["new"] = DescribeEntry(*new_entry);
  return printer.PrintJson(record);
}

Status RunDiff(const DiffOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath prefix, ParseTreePath(options.path));
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const auto revisions, SelectRevisions(*browser, options.revisions));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_top, LoadSubtree(*browser, revisions.first, prefix));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_top, LoadSubtree(*browser, revisions.second, prefix));
  if (old_top == nullptr && new_top == nullptr) {
    return NotFoundError("{} is in neither revision {} nor revision {}", Quote(options.path),
                         revisions.first, revisions.second);
  }
  RecordPrinter printer(options.json);
  ZENITH_RETURN_IF_ERROR(DiffTrees(
      browser->reader(), old_top.get(), new_top.get(),
      [&](const TreePath& suffix, const Entry* old_entry,
          const Entry* new_entry) -> StatusOr<bool> {
        TreePath path = prefix;
        path.insert(path.end(), suffix.begin(), suffix.end());
        ZENITH_RETURN_IF_ERROR(PrintChange(path, old_entry, new_entry, options.json, printer));
        return !options.is_brief ||
               (old_entry != nullptr && new_entry != nullptr && old_entry->type == new_entry->type);
      },
      options.is_brief ? CatalogLoading::kOnDemand : CatalogLoading::kParallel));
  return printer.Finish();
}

const CommandRegistration kRegistration(
    "diff", "List the paths that differ between two revisions", [](Command& command) {
      auto options = std::make_shared<DiffOptions>();
      AddBrowseSourceOptions(command, options->browse);
      command.AddOption("REVISION", options->revisions,
                        "OLD and NEW, as numbers or tags; by default the last two revisions");
      command.AddOption("--path", options->path, "Compare only this subtree").SetValueName("PATH");
      command.AddFlag("--brief", options->is_brief,
                      "Print an added or removed directory without its entries");
      command.AddFlag("--json", options->json, "Print a JSON array of changes");
      command.AddExample("zenith diff http://replica:8000 41 42 --trust root.pub");
      command.AddExample("zenith diff /sw");
      command.SetAction([options] { return RunDiff(*options); });
    });

}  // namespace
}  // namespace zenith
