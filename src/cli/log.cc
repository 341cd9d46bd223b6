#include <fmt/format.h>

#include <map>

#include "cli/browse_options.h"
#include "cli/record_output.h"

namespace zenith {
namespace {

struct LogOptions {
  BrowseOptions browse;
  std::optional<uint64_t> max_count;
  bool json = false;
};

const char* GetNumberName(Operation::Type type) {
  if (type == Operation::Type::kSetFormatVersion) return "version";
  return type == Operation::Type::kExpireRevisions ? "count" : "revision";
}

nlohmann::json DescribeOperations(const OperationLog& log) {
  nlohmann::json items = nlohmann::json::array();
  for (const RecordedOperation& operation : log.operations) {
    nlohmann::json& item = items.emplace_back();
    item["type"] = GetOperationName(operation.type);
    if (operation.ReplacesPath() || operation.EditsBelowPath()) {
      item["path"] = FormatTreePath(operation.path);
    }
    if (operation.type == Operation::Type::kCopy) {
      item["source"] = FormatTreePath(operation.source_path);
    }
    if (!operation.tag.empty()) item["tag"] = operation.tag;
    if (operation.number) item[GetNumberName(operation.type)] = *operation.number;
  }
  return items;
}

Status PrintRevision(const RevisionIndex& index, const RevisionRecord& record,
                     const std::vector<std::string>& tags, bool json, RecordPrinter& printer) {
  const std::string time = FormatUnixTime(record.publish_unix_seconds);
  if (json) {
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, index.LoadOperations(record));
    return printer.PrintJson({{"revision", record.revision},
                              {"time", time},
                              {"publisher", record.publisher},
                              {"publish_id", record.publish_id},
                              {"description", record.description},
                              {"operations", log.is_complete ? DescribeOperations(log) : nullptr},
                              {"message", record.message},
                              {"root", record.root.hash.ToHex()},
                              {"tags", tags}});
  }
  ZENITH_RETURN_IF_ERROR(printer.PrintLine(EscapeControlCharacters(
      fmt::format("{:<6} {}  {}  {}{}", record.revision, time, record.publisher, record.description,
                  tags.empty() ? "" : fmt::format("  (tag: {})", fmt::join(tags, ", "))))));
  if (record.message.empty()) return OkStatus();
  for (const std::string_view line : SplitText(record.message, '\n')) {
    ZENITH_RETURN_IF_ERROR(printer.PrintLine("       " + EscapeControlCharacters(line)));
  }
  return OkStatus();
}

Status RunLog(const LogOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, browser->OpenRevisionIndex());
  ZENITH_ASSIGN_OR_RETURN(const auto records,
                          index.ListRevisions(options.max_count.value_or(UINT64_MAX)));
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  std::map<uint64_t, std::vector<std::string>> tags_by_revision;
  for (const auto& [tag, revision] : tags) tags_by_revision[revision].push_back(tag);
  RecordPrinter printer(options.json);
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    ZENITH_RETURN_IF_ERROR(
        PrintRevision(index, *record, tags_by_revision[record->revision], options.json, printer));
  }
  return printer.Finish();
}

const CommandRegistration kRegistration(
    "log", "List the retained revisions, newest first", [](Command& command) {
      auto options = std::make_shared<LogOptions>();
      AddBrowseSourceOptions(command, options->browse);
      command.AddOption("-n,--max-count", options->max_count, "Print only this many revisions");
      command.AddFlag("--json", options->json, "Print a JSON array of revisions");
      command.AddExample("zenith log http://replica:8000 -n 10 --trust root.pub");
      command.AddExample("zenith log /sw -n 10");
      command.SetAction([options] { return RunLog(*options); });
    });

}  // namespace
}  // namespace zenith
