#include "format/catalog_columns.h"

#include "base/compression.h"
#include "format/block.h"
#include "format/entry_metadata.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxColumnBytes = 2 * kMiB;
constexpr int kZstdLevel = 6;

}  // namespace

std::string EncodeColumns(std::string_view magic, ColumnWriters& columns) {
  ByteWriter output;
  output.WriteBytes(magic);
  output.WriteVarint(columns.version);
  for (const ByteWriter* column : columns.GetAll()) {
    output.WriteVarint(column->bytes().size());
    output.WriteString(EncodeBlock(column->bytes(), kZstdLevel));
  }
  return output.TakeBytes();
}

StatusOr<ColumnReaders> DecodeColumns(std::string_view magic, std::string_view bytes,
                                      ColumnBuffers& buffers) {
  ByteReader input(bytes);
  if (input.ReadBytes(magic.size()) != magic) return DataLossError("expected magic {}", magic);
  const uint64_t version = input.ReadVarint();
  if (!input.failed() && (version == 0 || version > kNewestFormatVersion)) {
    return UnimplementedError(
        "{} format version {} is not supported; this program reads versions up to {}", magic,
        version, kNewestFormatVersion);
  }
  ColumnReaders columns{.version = version};
  for (size_t i = 0; i < buffers.size(); ++i) {
    const uint64_t size = input.ReadVarint(kMaxColumnBytes);
    const std::string_view stored = input.ReadString(size);
    if (input.failed()) return DataLossError("column {} is truncated or too large", i);
    if (stored.size() == size) {
      buffers[i] = stored;
    } else {
      ZENITH_ASSIGN_OR_RETURN(buffers[i], Decompress(stored, size));
    }
    *columns.GetAll()[i] = ByteReader(buffers[i]);
  }
  if (!input.IsFullyConsumed()) return DataLossError("bytes follow the last column");
  return columns;
}

}  // namespace zenith
