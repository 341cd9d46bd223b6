#include "publish/content_streamer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <future>
#include <map>
#include <vector>

#include "base/thread_pool.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

using WriteFunction = absl::FunctionRef<Status(std::string_view)>;
using DecodeTask = std::packaged_task<StatusOr<std::string>(const StatusOr<FetchedBytes>&)>;

StatusOr<std::string> DecodeFetchedBlock(const BlockRef& block,
                                         const StatusOr<FetchedBytes>& fetched) {
  ZENITH_RETURN_IF_ERROR(fetched.status());
  const std::string_view bytes = fetched->bytes.view;
  return DecodeBlock(block, bytes.substr(block.pack_offset - fetched->offset, block.stored_size));
}

// Consecutive extents of the output. Each block that they use is fetched and decoded once.
class Window {
 public:
  // `file` must outlive the window.
  void AddExtent(const StreamedFile& file, const Extent& extent) {
    extents_.emplace_back(&file, extent);
    memory_bytes_ += sizeof(extents_.back());
    if (!extent.block || !blocks_.try_emplace(*extent.block).second) return;
    memory_bytes_ += extent.block->content_size;
    // Any source but a Zenith proxy sends the whole pack.
    if (packs_.insert(extent.block->pack).second) memory_bytes_ += extent.block->pack.size;
  }

  bool IsFull() const {
    return memory_bytes_ >= kStreamWindowBytes || blocks_.size() >= kMaxStreamWindowBlockCount;
  }

  // Starts one fetch for each run of adjacent blocks. Its callback submits one task per block to
  // `decoders`, so that nothing has to wait for the pending fetches after an error.
  void StartLoads(const BlockLoader& load_blocks, const std::shared_ptr<ThreadPool>& decoders) {
    for (auto next = blocks_.begin(); next != blocks_.end();) {
      const ObjectRef pack = next->first.pack;
      std::vector<BlockRange> run;
      std::vector<std::shared_ptr<DecodeTask>> tasks;
      for (uint64_t offset = next->first.pack_offset;
           next != blocks_.end() && next->first.pack == pack && next->first.pack_offset == offset;
           ++next) {
        auto& [block, content] = *next;
        run.push_back({offset, block.stored_size, block.hash});
        offset += block.stored_size;
        tasks.push_back(std::make_shared<DecodeTask>(std::bind_front(DecodeFetchedBlock, block)));
        content = tasks.back()->get_future();
      }
      const auto submit_tasks = [decoders, tasks](const StatusOr<FetchedBytes>& fetched) {
        for (const auto& task : tasks) decoders->Submit([task, fetched] { (*task)(fetched); });
      };
      load_blocks(pack, std::move(run), submit_tasks);
    }
  }

  // Call it after StartLoads.
  Status WriteExtents(WriteFunction write) const {
    for (const auto& [file, extent] : extents_) {
      const Status status = WriteExtent(extent, write);
      if (!status.ok()) return AddContext(status, Quote(file->path));
    }
    return OkStatus();
  }

 private:
  Status WriteExtent(const Extent& extent, WriteFunction write) const {
    if (extent.block) {
      const StatusOr<std::string>& content = blocks_.at(*extent.block).get();
      ZENITH_RETURN_IF_ERROR(content.status());
      return write(std::string_view(*content).substr(extent.block_offset, extent.length));
    }
    const std::string zeros(std::min(extent.length, kMiB), '\0');
    for (uint64_t offset = 0; offset < extent.length; offset += zeros.size()) {
      ZENITH_RETURN_IF_ERROR(write(std::string_view(zeros).substr(0, extent.length - offset)));
    }
    return OkStatus();
  }

  std::vector<std::pair<const StreamedFile*, Extent>> extents_;
  std::map<BlockRef, std::shared_future<StatusOr<std::string>>> blocks_;
  absl::flat_hash_set<ObjectRef> packs_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace

BlockLoader MakeBlockLoader(Fetcher& fetcher) {
  return [&fetcher](const ObjectRef& pack, std::vector<BlockRange> blocks,
                    Fetcher::BytesCallback callback) {
    fetcher.FetchBlocks(pack, std::move(blocks), FetchPriority::kDemand, std::move(callback));
  };
}

Status StreamContent(const BlockLoader& load_blocks, const TreeReader& reader,
                     std::span<const StreamedFile> files, WriteFunction write) {
  const auto decoders =
      std::make_shared<ThreadPool>("decode", std::min(GetCoreCount(), kMaxDecoderThreadCount));
  Window loading_window;
  Window next_window;
  const auto advance_window = [&] {
    next_window.StartLoads(load_blocks, decoders);
    return std::exchange(loading_window, std::exchange(next_window, {})).WriteExtents(write);
  };
  const auto flush_windows = [&]() -> Status {
    ZENITH_RETURN_IF_ERROR(advance_window());
    return advance_window();
  };
  for (const StreamedFile& file : files) {
    for (uint64_t offset = 0; offset < file.entry.size;) {
      const auto extents = reader.GetExtents(file.entry, offset, kStreamWindowBytes);
      if (!extents.ok()) {
        ZENITH_RETURN_IF_ERROR(flush_windows());
        return AddContext(extents.status(), Quote(file.path));
      }
      for (const auto& [file_offset, extent] : *extents) {
        next_window.AddExtent(file, extent);
        offset += extent.length;
        if (next_window.IsFull()) ZENITH_RETURN_IF_ERROR(advance_window());
      }
    }
  }
  return flush_windows();
}

}  // namespace zenith
