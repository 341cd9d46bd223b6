#include "export/store_writer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/byte_stream.h"
#include "store/export_reader.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxSegmentBytes = kGiB;
// A hash, and a size as a varint that is padded with zero bytes.
constexpr uint64_t kHeaderBytes = Hash::kSize + 4;
constexpr std::string_view kEarlierRootsName = "/earlier-roots";

FileSystem& GetFiles() { return GetRealFileSystem(); }

Status CheckDirectoryIsStore(const std::string& store) {
  const StatusOr<std::vector<std::string>> names = GetFiles().ListDirectory(store);
  if (absl::IsNotFound(names.status())) return OkStatus();
  ZENITH_RETURN_IF_ERROR(names.status());
  const auto is_foreign = [](const std::string& name) { return name != "lost+found"; };
  if (std::ranges::count(*names, "export.lock") > 0 || std::ranges::none_of(*names, is_foreign) ||
      LoadExportIndex(store).ok()) {
    return OkStatus();
  }
  return FailedPreconditionError("{} is neither empty nor a store of `zenith export`",
                                 Quote(store));
}

}  // namespace

StatusOr<std::unique_ptr<StoreWriter>> StoreWriter::Open(const std::string& store) {
  ZENITH_RETURN_IF_ERROR(CheckDirectoryIsStore(store));
  ZENITH_RETURN_IF_ERROR(GetFiles().CreateDirectories(store));
  StatusOr<FileDescriptor> lock = LockFile(store + "/export.lock");
  if (absl::IsFailedPrecondition(lock.status()))
    return FailedPreconditionError("another export is writing to {}", Quote(store));
  ZENITH_RETURN_IF_ERROR(lock.status());
  ZENITH_RETURN_IF_ERROR(GetFiles().CreateDirectories(GetSegmentDirectory(store)));
  std::unique_ptr<StoreWriter> writer(new StoreWriter(store, *std::move(lock)));
  ZENITH_RETURN_IF_ERROR(writer->LoadLocations());
  return writer;
}

StatusOr<std::vector<uint64_t>> StoreWriter::ListSegmentNumbers() const {
  ZENITH_ASSIGN_OR_RETURN(const auto names, GetFiles().ListDirectory(GetSegmentDirectory(store_)));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    if (const std::optional<uint64_t> number = ParseUint64(name)) numbers.push_back(*number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Status StoreWriter::LoadLocations() {
  StatusOr<ExportIndex> index = LoadExportIndex(store_);
  if (absl::IsDataLoss(index.status())) {
    return DataLossError(
        "{}; delete that file, and export all paths again, which reuses the segments",
        index.status());
  }
  if (!absl::IsNotFound(index.status())) {
    ZENITH_ASSIGN_OR_RETURN(previous_index_, std::move(index));
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListSegmentNumbers());
  {
    const MutexLock lock(mutex_);
    for (const ExportedObject& exported : std::exchange(previous_index_.objects, {}))
      locations_[exported.object.hash] = {exported, /*is_committed=*/true};
    last_segment_number_ =
        std::max(previous_index_.last_segment_number, numbers.empty() ? 0 : numbers.back());
  }
  for (const uint64_t number : numbers) {
    if (number > previous_index_.last_segment_number)
      ZENITH_RETURN_IF_ERROR(RecoverSegment(number));
  }
  return OkStatus();
}

StatusOr<EarlierRoots> StoreWriter::LoadEarlierRoots() const {
  const std::string path = store_ + std::string(kEarlierRootsName);
  const StatusOr<std::string> text = ReadFile(GetFiles(), path, kMaxExportIndexBytes);
  EarlierRoots roots;
  if (absl::IsNotFound(text.status())) return roots;
  ZENITH_RETURN_IF_ERROR(text.status());
  for (const std::string_view line : SplitText(*text, '\n')) {
    if (line.empty()) continue;
    const std::vector<std::string_view> fields = SplitText(line, ' ');
    const std::optional<uint64_t> number = ParseUint64(fields.front());
    const StatusOr<Hash> root = Hash::FromHex(fields.back());
    if (fields.size() != 2 || !number || !root.ok()) {
      return DataLossError("{} is malformed; delete it, and mount the store again on all nodes",
                           Quote(path));
    }
    roots.emplace(*number, *root);
  }
  return roots;
}

Status StoreWriter::SaveEarlierRoots(const EarlierRoots& roots) const {
  if (roots.empty()) return OkStatus();
  std::string text;
  for (const auto& [number, root] : roots) text += fmt::format("{} {}\n", number, root.ToHex());
  return WriteFileDurably(GetFiles(), store_ + std::string(kEarlierRootsName), text);
}

// Find verifies the objects, so a torn record costs only its fetch.
Status StoreWriter::RecoverSegment(uint64_t segment_number) {
  ZENITH_ASSIGN_OR_RETURN(
      const auto file,
      GetFiles().OpenFile(GetSegmentPath(store_, segment_number), OpenMode::kRead));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  std::string header(kHeaderBytes, '\0');
  for (uint64_t offset = 0; offset + kHeaderBytes < file_size;) {
    ZENITH_RETURN_IF_ERROR(file->ReadAt(offset, header).status());
    ByteReader reader(header);
    const ObjectRef object = {reader.ReadHash(), reader.ReadVarint(kMaxObjectBytes)};
    offset += kHeaderBytes;
    if (object.size == 0 || offset + object.size > file_size) break;
    const MutexLock lock(mutex_);
    locations_.try_emplace(object.hash, Location{{object, segment_number, offset}});
    offset += object.size;
  }
  return OkStatus();
}

StatusOr<std::string> StoreWriter::ReadRange(const ObjectRef& object, uint64_t offset,
                                             uint64_t size) {
  MutexLock lock(mutex_);
  const auto found = locations_.find(object.hash);
  if (found == locations_.end()) return DataLossError("the store lacks object {}", object.hash);
  const ExportedObject exported = found->second.exported;
  lock.unlock();
  const std::string path = GetSegmentPath(store_, exported.segment_number);
  ZENITH_ASSIGN_OR_RETURN(const auto file, GetFiles().OpenFile(path, OpenMode::kRead));
  std::string bytes(size, '\0');
  ZENITH_ASSIGN_OR_RETURN(const size_t read_size, file->ReadAt(exported.offset + offset, bytes));
  if (read_size != size) return DataLossError("{} is truncated", Quote(path));
  return bytes;
}

std::optional<std::string> StoreWriter::Find(const ObjectRef& object) {
  StatusOr<std::string> bytes = ReadRange(object, 0, object.size);
  if (!bytes.ok() || !VerifyObject(object, *bytes).ok()) return std::nullopt;
  const MutexLock lock(mutex_);
  locations_[object.hash].is_used = true;
  return *std::move(bytes);
}

Status StoreWriter::Add(const ObjectRef& object, std::string_view bytes) {
  ByteWriter writer;
  writer.WriteHash(object.hash);
  writer.WriteVarint(object.size);
  std::string header = writer.TakeBytes();
  header.resize(kHeaderBytes);
  const MutexLock lock(mutex_);
  if (segment_ == nullptr || segment_bytes_ >= kMaxSegmentBytes) {
    // The umask decides who may read it.
    ZENITH_ASSIGN_OR_RETURN(
        segment_,
        GetFiles().OpenFile(GetSegmentPath(store_, ++last_segment_number_), OpenMode::kCreateNew));
    segment_bytes_ = 0;
  }
  const uint64_t offset = segment_bytes_ + kHeaderBytes;
  ZENITH_RETURN_IF_ERROR(segment_->WriteAt(segment_bytes_, header));
  ZENITH_RETURN_IF_ERROR(segment_->WriteAt(offset, bytes));
  // The disk then works during the download, instead of in Commit.
  sync_file_range(segment_->descriptor(), static_cast<off_t>(offset),
                  static_cast<off_t>(bytes.size()), SYNC_FILE_RANGE_WRITE);
  segment_bytes_ = offset + bytes.size();
  locations_[object.hash] = {{object, last_segment_number_, offset}, false, /*is_used=*/true};
  return OkStatus();
}

std::vector<StoreWriter::Location> StoreWriter::ListLocations() {
  const MutexLock lock(mutex_);
  std::vector<Location> locations;
  for (const auto& [hash, location] : locations_) locations.push_back(location);
  return locations;
}

Status StoreWriter::CompactSegments() {
  {
    const MutexLock lock(mutex_);
    segment_.reset();
  }
  std::map<uint64_t, std::map<uint64_t, ObjectRef>> used_objects;  // By segment and offset.
  for (const auto& [exported, is_committed, is_used] : ListLocations()) {
    if (is_used) used_objects[exported.segment_number][exported.offset] = exported.object;
  }
  for (const auto& [number, objects] : used_objects) {
    uint64_t used_bytes = 0;
    for (const auto& [offset, object] : objects) used_bytes += kHeaderBytes + object.size;
    const std::string path = GetSegmentPath(store_, number);
    ZENITH_ASSIGN_OR_RETURN(const FileInfo information, GetFiles().GetFileInfo(path));
    if (used_bytes == information.size) continue;
    for (const auto& [offset, object] : objects) {
      const std::optional<std::string> bytes = Find(object);
      if (!bytes) return DataLossError("{} has changed during the export", Quote(path));
      ZENITH_RETURN_IF_ERROR(Add(object, *bytes));
    }
  }
  return OkStatus();
}

Status StoreWriter::Commit(ExportIndex index, bool should_prune) {
  if (should_prune) ZENITH_RETURN_IF_ERROR(CompactSegments());
  std::set<uint64_t> kept_numbers;
  for (const auto& [exported, is_committed, is_used] : ListLocations()) {
    if (!is_used && (should_prune || !is_committed)) continue;
    index.objects.push_back(exported);
    if (!kept_numbers.insert(exported.segment_number).second || is_committed) continue;
    ZENITH_ASSIGN_OR_RETURN(
        const auto file,
        GetFiles().OpenFile(GetSegmentPath(store_, exported.segment_number), OpenMode::kRead));
    ZENITH_RETURN_IF_ERROR(file->Sync());
  }
  std::ranges::sort(index.objects, {}, &ExportedObject::object);
  const MutexLock lock(mutex_);
  index.last_segment_number = last_segment_number_;
  const std::string bytes = EncodeExportIndex(index);
  if (bytes.size() > kMaxExportIndexBytes)
    return ResourceExhaustedError("{} objects are too many for a store", index.objects.size());
  ZENITH_RETURN_IF_ERROR(GetFiles().SyncDirectory(GetSegmentDirectory(store_)));
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(GetFiles(), GetExportIndexPath(store_), bytes));
  ZENITH_RETURN_IF_ERROR(GetFiles().SyncDirectory(store_ + "/.."));
  if (!should_prune) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListSegmentNumbers());
  for (const uint64_t number : numbers) {
    if (!kept_numbers.contains(number))
      ZENITH_RETURN_IF_ERROR(GetFiles().RemoveFile(GetSegmentPath(store_, number)));
  }
  return OkStatus();
}

}  // namespace zenith
