#include "worker/prefetch/preload_list.h"

#include <array>
#include <cstring>

namespace zenith {
namespace {

using RecordHeader = std::array<uint64_t, 2>;  // The offset and the length.

}  // namespace

void PreloadList::AddListing(std::string_view path, uint64_t entry_count) {
  directory_path_ = path;
  AddRecord(path.empty() ? "." : path, entry_count, 0);
}

void PreloadList::AddRange(std::string_view path, uint64_t offset, uint64_t length) {
  if (length == 0) return;
  const size_t name_index = path.rfind('/') + 1;
  if (directory_path_ != path.substr(0, name_index)) AddListing(path.substr(0, name_index), 0);
  AddRecord(path.substr(name_index), offset, length);
  ++range_count_;
  content_bytes_ += length;
}

void PreloadList::AddRecord(std::string_view name, uint64_t offset, uint64_t length) {
  const RecordHeader header = {offset, length};
  bytes_.append(reinterpret_cast<const char*>(header.data()), sizeof(header));
  bytes_.append(name).push_back('\0');
}

std::optional<PreloadRecord> TakePreloadRecord(std::string_view& bytes) {
  RecordHeader header;
  const size_t end_index = bytes.find('\0', sizeof(header));
  if (end_index == std::string_view::npos) return std::nullopt;
  std::memcpy(header.data(), bytes.data(), sizeof(header));
  const PreloadRecord record{header[0], header[1], bytes.data() + sizeof(header)};
  bytes.remove_prefix(end_index + 1);
  return record;
}

}  // namespace zenith
