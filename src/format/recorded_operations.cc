#include "format/recorded_operations.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace zenith {
namespace {

using enum Operation::Type;

struct OperationFormat {
  Operation::Type type;
  std::string_view name;
  size_t operand_count;  // Before the optional number.
};

constexpr auto kFormats = std::to_array<OperationFormat>({
    {kPut, "put", 1},
    {kOverlay, "overlay", 1},
    {kRemove, "remove", 1},
    {kCopy, "copy", 2},
    {kSetTag, "set-tag", 1},
    {kRemoveTag, "remove-tag", 1},
    {kSetKeyList, "set-key-list", 0},
    {kExpireRevisions, "expire-revisions", 0},
    {kMerge, "merge", 1},
    {kSetMessage, "set-message", 0},
    {kSetFormatVersion, "set-format-version", 0},
});

const OperationFormat& GetFormat(Operation::Type type) {
  return *std::ranges::find(kFormats, type, &OperationFormat::type);
}

bool HasTag(Operation::Type type) { return type == kSetTag || type == kRemoveTag; }

std::optional<RecordedOperation> DecodeLine(std::string_view line) {
  const std::vector<std::string_view> fields = SplitText(line, ' ');
  const auto* const format = std::ranges::find(kFormats, fields.front(), &OperationFormat::name);
  if (format == kFormats.end() || fields.size() <= format->operand_count) return std::nullopt;
  RecordedOperation operation{.type = format->type};
  for (size_t index = 1; index <= format->operand_count; ++index) {
    const std::optional<std::string> operand = PercentDecode(fields[index]);
    if (!operand) return std::nullopt;
    if (HasTag(operation.type)) {
      operation.tag = *operand;
    } else if (StatusOr<TreePath> path = ParseTreePath(*operand); path.ok()) {
      (index == 1 ? operation.path : operation.source_path) = *std::move(path);
    } else {
      return std::nullopt;
    }
  }
  if (fields.size() == format->operand_count + 1) return operation;
  operation.number = ParseUint64(fields[format->operand_count + 1]);
  return operation.number ? std::optional(std::move(operation)) : std::nullopt;
}

}  // namespace

bool OperationLog::Contains(Operation::Type type) const {
  return std::ranges::count(operations, type, &RecordedOperation::type) > 0;
}

std::vector<RecordedOperation> RecordOperations(std::span<const Operation> operations) {
  std::vector<RecordedOperation> records;
  for (const Operation& operation : operations) {
    if (operation.type == kSetMessage) continue;
    if (operation.type == kSetFormatVersion) {
      records.push_back({.type = kSetFormatVersion, .number = operation.format_version});
      continue;
    }
    records.push_back({operation.type, operation.path, operation.source_path, operation.tag,
                       operation.type == kExpireRevisions ? operation.expired_revisions.size()
                                                          : operation.revision});
  }
  return records;
}

std::string_view GetOperationName(Operation::Type type) { return GetFormat(type).name; }

std::string EncodeOperations(std::span<const RecordedOperation> operations) {
  std::string text;
  for (const RecordedOperation& operation : operations) {
    const OperationFormat& format = GetFormat(operation.type);
    const std::array operands = {
        HasTag(operation.type) ? operation.tag : FormatTreePath(operation.path),
        FormatTreePath(operation.source_path)};
    text += format.name;
    for (const std::string& operand : std::span(operands).first(format.operand_count)) {
      text += ' ' + PercentEncode(operand);
    }
    if (operation.number) text += fmt::format(" {}", *operation.number);
    text += '\n';
  }
  return text;
}

OperationLog DecodeOperations(std::string_view text) {
  OperationLog log;
  for (const std::string_view line : SplitText(text, '\n')) {
    if (line.empty()) continue;
    std::optional<RecordedOperation> operation = DecodeLine(line);
    log.is_complete &= operation.has_value();
    if (operation) log.operations.push_back(*std::move(operation));
  }
  return log;
}

std::string ComputeOperationsDigest(std::span<const Operation> operations) {
  std::vector<Operation> unmarked(operations.begin(), operations.end());
  std::erase_if(unmarked, IsReplacementMark);
  return fmt::format("{:.32}", ComputeHash(EncodeOperations(RecordOperations(unmarked))).ToHex());
}

}  // namespace zenith
