#include "export/pack_download.h"

#include "replica/synchronizer.h"

namespace zenith {
namespace {

// A parallel file system has the latency of a network.
constexpr int kReadThreadCount = 8;

}  // namespace

PackDownload::PackDownload(ExportSource& source, StoreWriter& store, std::vector<ObjectRef> packs)
    : source_(source),
      store_(store),
      packs_(std::move(packs)),
      read_pool_("store-read", kReadThreadCount) {
  for (const ObjectRef& pack : packs_) waiting_reads_.try_emplace(pack);
  download_thread_.Submit([this] { LoadPacks(); });
}

PackDownload::~PackDownload() { is_cancelled_ = true; }

void PackDownload::LoadPacks() {
  const Status status =
      RunInParallel(packs_.size(), kDefaultParallelRequestCount, [&](size_t index) -> Status {
        if (is_cancelled_) return CancelledError("the export has stopped");
        ZENITH_RETURN_IF_ERROR(source_.LoadObject(packs_[index]).status());
        MutexLock lock(mutex_);
        std::vector<Read> reads = std::move(waiting_reads_.extract(packs_[index]).mapped());
        lock.unlock();
        for (Read& read : reads) StartRead(packs_[index], std::move(read));
        return OkStatus();
      });
  const MutexLock lock(mutex_);
  error_ = status;
  for (auto& [pack, reads] : waiting_reads_) {
    for (const Read& read : std::exchange(reads, {})) read.callback(status);
  }
}

void PackDownload::LoadBlocks(const ObjectRef& pack, const std::vector<BlockRange>& blocks,
                              Fetcher::BytesCallback callback) {
  Read read = {GetCoveredRange(blocks), std::move(callback)};
  MutexLock lock(mutex_);
  const auto waiting = waiting_reads_.find(pack);
  if (waiting == waiting_reads_.end()) {
    lock.unlock();
    StartRead(pack, std::move(read));
  } else if (error_.ok()) {
    waiting->second.push_back(std::move(read));
  } else {
    read.callback(error_);
  }
}

void PackDownload::StartRead(const ObjectRef& pack, Read read) {
  read_pool_.Submit([this, pack, read = std::move(read)] {
    const auto [offset, size] = read.range;
    StatusOr<std::string> bytes = store_.ReadRange(pack, offset, size);
    if (!bytes.ok()) return read.callback(bytes.status());
    read.callback(
        FetchedBytes{SharedBytes::FromString(*std::move(bytes)), offset, size == pack.size});
  });
}

}  // namespace zenith
