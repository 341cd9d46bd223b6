#include <sys/stat.h>

#include "catalog/tree_diff.h"
#include "cli/browse_options.h"
#include "cli/record_output.h"

namespace zenith {
namespace {

struct ListOptions {
  BrowseOptions browse;
  std::string path = "/";
  bool is_long = false;
  bool is_recursive = false;
  bool json = false;
};

// Returns text such as "drwxr-xr-x".
std::string FormatMode(const Entry& entry) {
  std::string text = "-rwxrwxrwx";
  if (!entry.is_file()) text[0] = entry.is_directory() ? 'd' : 'l';
  for (size_t index = 1; index < text.size(); ++index) {
    if ((entry.mode & (01000 >> index)) == 0) text[index] = '-';
  }
  if ((entry.mode & S_ISUID) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((entry.mode & S_ISGID) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((entry.mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

Status PrintEntry(const ListOptions& options, const std::string& name, const Entry& entry,
                  RecordPrinter& printer) {
  if (options.json) {
    nlohmann::json record = DescribeEntry(entry);
    SetBytesMember(record, "name", name);
    return printer.PrintJson(record);
  }
  if (!options.is_long) return printer.PrintLine(QuoteIfNeeded(name));
  return printer.PrintLine(
      fmt::format("{} {:>5} {:>5} {:>12} {} {}{}", FormatMode(entry), entry.uid, entry.gid,
                  entry.size, FormatUnixTime(entry.mtime.seconds), QuoteIfNeeded(name),
                  entry.is_symlink() ? " -> " + QuoteIfNeeded(entry.symlink_target) : ""));
}

Status RunList(const ListOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, LoadSelectedRoot(*browser, options.browse));
  ZENITH_ASSIGN_OR_RETURN(EntryPtr top,
                          browser->ResolvePath(root, options.path, /*follow_last=*/false));
  // As in ls(1), the short form lists the directory behind a symlink, if there is one.
  if (top->is_symlink() && !options.is_long) {
    const StatusOr<EntryPtr> target =
        browser->ResolvePath(root, options.path, /*follow_last=*/true);
    if (target.ok() && (*target)->is_directory()) top = *target;
    if (!absl::IsNotFound(target.status())) ZENITH_RETURN_IF_ERROR(target.status());
  }
  RecordPrinter printer(options.json);
  ZENITH_RETURN_IF_ERROR(DiffTrees(
      browser->reader(), nullptr, top.get(),
      [&](const TreePath& path, const Entry* /*old_entry*/, const Entry* entry) -> StatusOr<bool> {
        if (path.empty() && entry->is_directory()) return true;
        const std::string name = path.empty() ? entry->name : FormatTreePath(path).substr(1);
        ZENITH_RETURN_IF_ERROR(PrintEntry(options, name, *entry, printer));
        return options.is_recursive;
      },
      options.is_recursive ? CatalogLoading::kParallel : CatalogLoading::kOnDemand));
  return printer.Finish();
}

const CommandRegistration kRegistration(
    "ls", "List a published directory, verified, without a mount", [](Command& command) {
      auto options = std::make_shared<ListOptions>();
      AddBrowseSourceOptions(command, options->browse);
      command.AddOption("PATH", options->path, "A path in the repository");
      AddRevisionOptions(command, options->browse);
      command.AddFlag("-l,--long", options->is_long, "Print mode, owner, size and mtime too");
      command.AddFlag("-R,--recursive", options->is_recursive, "List the whole subtree");
      command.AddFlag("--json", options->json, "Print a JSON array of entries");
      command.AddExample("zenith ls http://replica:8000 sw/v2 -l --trust root.pub");
      command.AddExample("zenith ls /sw gcc --tag stable");
      command.SetAction([options] { return RunList(*options); });
    });

}  // namespace
}  // namespace zenith
