// Fields that the publish protocol and the deduplication index share. Every Read function marks its
// reader as failed if the field is malformed.
#pragma once

#include <string_view>
#include <vector>

#include "base/byte_stream.h"
#include "format/entry.h"
#include "format/path.h"

namespace zenith {

void WriteObjectRef(ByteWriter& writer, const ObjectRef& ref);
void WriteBlockRef(ByteWriter& writer, const BlockRef& block);
void WriteTreePath(ByteWriter& writer, const TreePath& path);

ObjectRef ReadObjectRef(ByteReader& reader);
BlockRef ReadBlockRef(ByteReader& reader);
TreePath ReadTreePath(ByteReader& reader);

// Reads the offset and length of a non-empty extent inside `block`.
Extent ReadExtentInBlock(ByteReader& reader, const BlockRef& block);

inline bool ReadBool(ByteReader& reader) { return reader.ReadVarint(1) != 0; }

// Reads an enumerator from 1 to `last`.
template <typename Enum>
Enum ReadEnum(ByteReader& reader, Enum last) {
  const uint64_t value = reader.ReadVarint(static_cast<uint64_t>(last));
  if (value != 0) return static_cast<Enum>(value);
  reader.Fail();
  return last;
}

// Reads a count and then as many elements. Memory grows only with the elements really present.
template <typename ReadElement>
auto ReadList(ByteReader& reader, uint64_t max_count, ReadElement read_element) {
  std::vector<decltype(read_element(reader))> elements;
  for (uint64_t count = reader.ReadVarint(max_count); count > 0 && !reader.failed(); --count) {
    elements.push_back(read_element(reader));
  }
  return elements;
}

// Returns `value` if `reader` has consumed all its input, and else an error that names `what`.
template <typename Value>
StatusOr<Value> FinishDecoding(const ByteReader& reader, Value value, std::string_view what) {
  if (reader.IsFullyConsumed()) return value;
  return InvalidArgumentError("the {} is malformed or exceeds a limit", what);
}

}  // namespace zenith
