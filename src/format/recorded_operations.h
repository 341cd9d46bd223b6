// The operations of a revision, as the revision index stores them. See docs/format.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/change_set.h"

namespace zenith {

// An Operation without its content.
struct RecordedOperation {
  bool operator==(const RecordedOperation&) const = default;

  // True if it replaces or removes `path` as a whole.
  bool ReplacesPath() const {
    using enum Operation::Type;
    return type == kPut || type == kRemove || type == kCopy;
  }
  // True if it edits the tree below `path`, without naming the entries.
  bool EditsBelowPath() const {
    return type == Operation::Type::kOverlay || type == Operation::Type::kMerge;
  }

  Operation::Type type = Operation::Type::kPut;
  TreePath path;
  TreePath source_path;
  std::string tag;
  // Operation::revision, Operation::format_version, or the number of expired revisions.
  std::optional<uint64_t> number;
};

struct OperationLog {
  bool Contains(Operation::Type type) const;

  std::vector<RecordedOperation> operations;
  bool is_complete = true;  // If false, the revision may have had any further operations.
};

// Omits the message, which has its own record.
std::vector<RecordedOperation> RecordOperations(std::span<const Operation> operations);

// Returns a name such as "put".
std::string_view GetOperationName(Operation::Type type);

// Returns one line for each operation.
std::string EncodeOperations(std::span<const RecordedOperation> operations);
// Accepts any bytes. A line that it cannot read makes the result incomplete.
OperationLog DecodeOperations(std::string_view text);

// Returns hexadecimal digits that identify `operations`. Ignores the marks of replaced directories,
// since a repeated transaction replaces those that its first run created.
std::string ComputeOperationsDigest(std::span<const Operation> operations);

}  // namespace zenith
