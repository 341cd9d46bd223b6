#include "store/export_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace zenith {
namespace {

constexpr uint64_t kMaxOpenSegmentCount = 256;
constexpr std::string_view kOutsideExportMessage = "this path or revision is outside the export";

}  // namespace

StatusOr<ExportIndex> LoadExportIndex(const std::string& store, FileSystem& file_system) {
  const std::string path = GetExportIndexPath(store);
  const StatusOr<std::string> bytes = ReadFile(file_system, path, kMaxExportIndexBytes);
  if (absl::IsNotFound(bytes.status())) {
    return NotFoundError("{} holds no finished `zenith export --format store`: {}", Quote(store),
                         bytes.status());
  }
  ZENITH_RETURN_IF_ERROR(bytes.status());
  StatusOr<ExportIndex> index = DecodeExportIndex(*bytes);
  return index.ok() ? std::move(index) : AddContext(index.status(), Quote(path));
}

bool IsOutsideExportError(const Status& error) {
  return GetMessage(error).find(kOutsideExportMessage) != std::string_view::npos;
}

Status ExportReader::UpdateIndex() {
  const MutexLock update_lock(update_mutex_);
  // Unlike stat, open makes an NFS client ask its server.
  const auto file = file_system_.OpenDescriptor(GetExportIndexPath(store_), O_RDONLY, 0);
  struct stat attributes = {};
  const bool exists = file.ok() && fstat(file->get(), &attributes) == 0;
  const std::string version = fmt::format("{} {} {} {}", attributes.st_ino, attributes.st_size,
                                          attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
  if (exists && version == index_version_) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(ExportIndex index, LoadExportIndex(store_, file_system_));
  index_version_ = version;
  const MutexLock lock(mutex_);
  index_ = std::make_shared<const ExportIndex>(std::move(index));
  files_ = std::make_shared<FileCache>(kMaxOpenSegmentCount);
  return OkStatus();
}

bool ExportReader::TryBeginRecheck() const {
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  if (!recheck_tokens_.HasToken(now)) return false;
  recheck_tokens_.TakeToken(now);
  return true;
}

std::shared_ptr<const ExportIndex> ExportReader::GetIndex() const {
  const MutexLock lock(mutex_);
  return index_;
}

Status ExportReader::MakeOutsideError() const {
  return NotFoundError("{} {}; add it with `zenith export`", kOutsideExportMessage, Quote(store_));
}

Status ExportReader::CheckExtent(const Extent& extent) const {
  const std::shared_ptr<const ExportIndex> index = GetIndex();
  // A restarted daemon may get a read before it has loaded the index.
  return index == nullptr || index->IsExported(extent) ? OkStatus() : MakeOutsideError();
}

bool ExportReader::HasPack(const Extent& extent) const {
  const std::shared_ptr<const ExportIndex> index = GetIndex();
  return index == nullptr || !extent.block || index->FindObject(extent.block->pack.hash) != nullptr;
}

StatusOr<std::string> ExportReader::ReadRange(const ObjectRef& object, uint64_t offset,
                                              uint64_t size) {
  if (GetIndex() == nullptr) ZENITH_RETURN_IF_ERROR(UpdateIndex());
  MutexLock lock(mutex_);
  const std::shared_ptr<const ExportIndex> index = index_;
  const std::shared_ptr<FileCache> files = files_;
  lock.unlock();
  const ExportedObject* exported = index->FindObject(object.hash);
  if (exported == nullptr) return MakeOutsideError();
  const std::string path = GetSegmentPath(store_, exported->segment_number);
  MutexLock open_lock(open_mutex_);
  std::shared_ptr<File> file = files->Find(exported->segment_number).value_or(nullptr);
  if (file == nullptr) {
    StatusOr<std::unique_ptr<File>> opened = file_system_.OpenFile(path, OpenMode::kRead);
    if (!opened.ok()) return UnavailableError("{}", opened.status());
    file = *std::move(opened);
    files->Insert(exported->segment_number, file, /*cost=*/1);
  }
  open_lock.unlock();
  std::string bytes(size, '\0');
  const StatusOr<size_t> read_size = file->ReadAt(exported->offset + offset, bytes);
  if (read_size.value_or(0) == size) return bytes;
  files->Erase(exported->segment_number);  // Its NFS handle may be stale.
  if (!read_size.ok()) return UnavailableError("{}", read_size.status());
  return DataLossError("{} is truncated; export again to repair it", Quote(path));
}

}  // namespace zenith
