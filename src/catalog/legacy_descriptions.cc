#include "catalog/legacy_descriptions.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/text.h"

namespace zenith {
namespace {

using enum Operation::Type;

constexpr char kSeparator[] = "; ";

bool ConsumePrefix(std::string& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.erase(0, prefix.size());
  return true;
}

// Removes `separator` and the number after it from the end of `text`.
std::optional<uint64_t> ConsumeNumberSuffix(std::string& text, std::string_view separator) {
  const size_t offset = text.rfind(separator);
  if (offset == std::string::npos) return std::nullopt;
  const std::optional<uint64_t> number = ParseUint64(text.substr(offset + separator.size()));
  if (number) text.resize(offset);
  return number;
}

std::optional<RecordedOperation> MakePathOperation(Operation::Type type, const std::string& path,
                                                   const std::string& source_path = "/",
                                                   std::optional<uint64_t> revision = {}) {
  const StatusOr<TreePath> names = ParseTreePath(path);
  const StatusOr<TreePath> source_names = ParseTreePath(source_path);
  if (!path.starts_with('/') || !names.ok() || !source_names.ok()) return std::nullopt;
  return RecordedOperation{type, *names, *source_names, "", revision};
}

std::optional<RecordedOperation> ParseItem(std::string item) {
  if (ConsumePrefix(item, "remove tag ")) return RecordedOperation{.type = kRemoveTag, .tag = item};
  if (ConsumePrefix(item, "publish ")) return MakePathOperation(kPut, item);
  if (ConsumePrefix(item, "overlay ")) return MakePathOperation(kOverlay, item);
  if (ConsumePrefix(item, "transaction ")) return MakePathOperation(kMerge, item);
  if (ConsumePrefix(item, "remove ")) return MakePathOperation(kRemove, item);
  if (ConsumePrefix(item, "replace ")) return MakePathOperation(kCopy, item, item);
  if (ConsumePrefix(item, "roll back ")) {
    const std::optional<uint64_t> revision = ConsumeNumberSuffix(item, " to revision ");
    return revision ? MakePathOperation(kCopy, item, item, revision) : std::nullopt;
  }
  if (ConsumePrefix(item, "copy ")) {
    std::vector<std::string> paths = absl::StrSplit(item, " to /");
    if (paths.size() != 2) return std::nullopt;
    const std::optional<uint64_t> revision = ConsumeNumberSuffix(paths[0], " of revision ");
    return MakePathOperation(kCopy, '/' + paths[1], paths[0], revision);
  }
  if (const size_t end = item.find(" as ");
      item.starts_with("tag revision ") && end != std::string::npos) {
    std::string prefix = item.substr(0, end);
    return RecordedOperation{
        .type = kSetTag, .tag = item.substr(end + 4), .number = ConsumeNumberSuffix(prefix, " ")};
  }
  if (ConsumePrefix(item, "tag ")) return RecordedOperation{.type = kSetTag, .tag = item};
  if (item == "change keys") return RecordedOperation{.type = kSetKeyList};
  if (!ConsumePrefix(item, "expire ")) return std::nullopt;
  return RecordedOperation{.type = kExpireRevisions,
                           .number = ParseUint64(item.substr(0, item.find(' ')))};
}

// Releases before 0.4.0 truncated a description at the same length, but added no digest.
bool IsSameDescription(const std::string& stored, const std::string& current) {
  const size_t digest_offset = current.rfind(" #");
  if (stored.size() != current.size() || !stored.ends_with("...") || !current.ends_with("...") ||
      digest_offset == std::string::npos || stored.compare(digest_offset, 2, " #") == 0) {
    return stored == current;
  }
  return stored.compare(0, digest_offset, current, 0, digest_offset) == 0;
}

}  // namespace

OperationLog ParseLegacyDescription(const std::string& description) {
  OperationLog log{.is_complete = !description.ends_with("...")};
  std::vector<std::string> items = absl::StrSplit(description, kSeparator);
  if (!log.is_complete) items.pop_back();
  for (const std::string& item : items) {
    std::optional<RecordedOperation> operation = ParseItem(item);
    log.is_complete &= operation.has_value() || item.empty();
    if (operation) log.operations.push_back(*std::move(operation));
  }
  return log;
}

bool MatchesLegacyDescription(const std::string& description, ChangeSet change_set) {
  if (IsSameDescription(description, DescribeChangeSet(change_set))) return true;
  std::erase_if(change_set.operations, IsReplacementMark);
  const std::string unmarked = DescribeChangeSet(change_set);
  if (description.ends_with("...")) {
    const size_t digest_offset = description.rfind(" #");
    return description.ends_with(fmt::format(" #{:.32}...", ComputeHash(unmarked).ToHex())) ||
           (digest_offset != std::string::npos && unmarked.size() == description.size() &&
            unmarked.ends_with(description.substr(digest_offset)));
  }
  std::vector<std::string> items = absl::StrSplit(description, kSeparator);
  std::erase_if(items, [](const std::string& item) { return item.starts_with("replace "); });
  return !items.empty() && absl::StrJoin(items, kSeparator) == unmarked;
}

}  // namespace zenith
