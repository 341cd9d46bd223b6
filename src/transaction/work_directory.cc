#include "transaction/work_directory.h"

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/file_system.h"
#include "format/wire_fields.h"
#include "publish/spool_file.h"

namespace zenith {
namespace {

constexpr std::string_view kMagic = "zenith-transaction 1\n";
constexpr char kBaseFileName[] = "/base";
constexpr uint64_t kMaxBaseFileBytes = 2 * kMiB;

}  // namespace

StatusOr<WorkDirectory> WorkDirectory::Create(TransactionBase base) {
  std::string path = GetSpoolDirectory() + "/zenith-transaction-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return ErrnoError(errno, fmt::format("cannot create {} (set TMPDIR)", Quote(path)));
  }
  WorkDirectory directory;
  ZENITH_RETURN_IF_ERROR(directory.Lock(path));
  ZENITH_RETURN_IF_ERROR(directory.SetBase(std::move(base)));
  return directory;
}

StatusOr<WorkDirectory> WorkDirectory::Open(const std::string& path) {
  const auto bytes = ReadFile(GetRealFileSystem(), path + kBaseFileName, kMaxBaseFileBytes);
  const std::string error_context = Quote(path) + " is not the work directory of a transaction";
  if (!bytes.ok()) return AddContext(bytes.status(), error_context);
  ByteReader reader(*bytes);
  if (reader.ReadBytes(kMagic.size()) != kMagic) reader.Fail();
  WorkDirectory directory;
  directory.base_ = {ReadTreePath(reader), reader.ReadVarint(), std::string(reader.ReadString())};
  if (!reader.IsFullyConsumed()) return InvalidArgumentError("{}", error_context);
  ZENITH_RETURN_IF_ERROR(directory.Lock(path));
  return directory;
}

Status WorkDirectory::Lock(const std::string& path) {
  std::error_code error;
  path_ = std::filesystem::canonical(path, error);
  if (error) return ErrnoError(error.value(), Quote(path));
  ZENITH_ASSIGN_OR_RETURN(lock_, LockFile(path_ + "/lock"));
  return OkStatus();
}

Status WorkDirectory::SetBase(TransactionBase base) {
  ByteWriter writer;
  writer.WriteBytes(kMagic);
  WriteTreePath(writer, base.path);
  writer.WriteVarint(base.revision);
  writer.WriteString(base.root_hash);
  base_ = std::move(base);
  return WriteFileDurably(GetRealFileSystem(), path_ + kBaseFileName, writer.bytes());
}

Status WorkDirectory::Remove() const {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
  return error ? ErrnoError(error.value(), "cannot remove " + Quote(path_)) : OkStatus();
}

}  // namespace zenith
