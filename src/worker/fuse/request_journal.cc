#include "worker/fuse/request_journal.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "worker/fuse/user_backlog.h"

namespace zenith {
namespace {

// The readers need milliseconds for a queue of hundreds of requests.
constexpr std::chrono::seconds kListingTimeout{2};
constexpr std::chrono::microseconds kListingPollInterval{100};

// The end of a slot, unless its request needs that space. Version 0.3.0 and older do not write it.
struct SlotTrailer {
  uint64_t unique;  // Of the request that `store_time` belongs to.
  Duration::rep store_time;
};
constexpr size_t kTrailerOffset = sizeof(JournalStorage::Slot) - sizeof(SlotTrailer);

// The store is one instruction and is ordered after the stores before it, so a
// kill leaves either a whole request or none.
void StoreUnique(std::span<char> buffer, uint64_t unique) {
  std::atomic_ref(reinterpret_cast<fuse_in_header*>(buffer.data())->unique)
      .store(unique, std::memory_order_release);
}

Request ParseRequest(std::span<const char> buffer) {
  const size_t size = Request(buffer).header().len;
  return Request(buffer.first(std::clamp(size, sizeof(fuse_in_header), buffer.size())));
}

// FORGET has no reply, and applying it twice would free an inode that is in use.
// Dropping it leaks only the inodes that it names.
bool NeedsReplay(const fuse_in_header& header) {
  return header.unique != 0 && header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET;
}

// Another thread may clear `buffer` meanwhile.
void RecordIfUnanswered(std::span<char> buffer, RequestRecorder& recorder) {
  auto& header = *reinterpret_cast<fuse_in_header*>(buffer.data());
  if (const uint64_t unique = std::atomic_ref(header.unique).load(std::memory_order_acquire)) {
    recorder.AddRequest({.opcode = header.opcode,
                         .unique = unique,
                         .nodeid = header.nodeid,
                         .uid = header.uid,
                         .pid = header.pid});
  }
}

bool IsQueueEmpty(int descriptor) {
  pollfd event = {descriptor, POLLIN, 0};
  return poll(&event, 1, 0) >= 0 && (event.revents & POLLIN) == 0;
}

}  // namespace

std::vector<size_t> RequestJournal::RecoverRequests() {
  std::vector<size_t> pending_slots;
  for (size_t index = 0; index < storage_.used_slot_count; ++index) {
    const MutexLock lock(mutex_);
    (NeedsReplay(GetRequest(index).header()) ? pending_slots : free_slots_).push_back(index);
  }
  for (size_t index = 0; index < storage_.used_reader_count; ++index) {
    const Request request = ParseRequest(storage_.receive_buffers[index]);
    if (NeedsReplay(request.header())) {
      if (const std::optional<size_t> slot = StoreInSlot(request, storage_.slots.size()))
        pending_slots.push_back(*slot);
    }
    ClearBuffer(storage_.receive_buffers[index]);
  }
  return pending_slots;
}

std::span<char> RequestJournal::PrepareReceiveBuffer(size_t reader_index) {
  const MutexLock lock(mutex_);
  storage_.used_reader_count = std::max<uint64_t>(storage_.used_reader_count, reader_index + 1);
  storage_.receive_buffers[reader_index].fill(0);
  return storage_.receive_buffers[reader_index];
}

ssize_t RequestJournal::ReceiveRequest(int descriptor, std::span<char> buffer) {
  const ReaderLock lock(receive_mutex_);
  const ssize_t size = read(descriptor, buffer.data(), buffer.size());
  if (size >= static_cast<ssize_t>(sizeof(fuse_in_header))) {
    for (RequestRecorder* recorder : recorders_) RecordIfUnanswered(buffer, *recorder);
  }
  return size;
}

std::optional<std::vector<fuse_in_header>> RequestJournal::ListRequests(
    int descriptor, absl::FunctionRef<void()> action) {
  RequestRecorder recorder(kMaxBackgroundRequestCount);
  {
    const WriterLock receive_lock(receive_mutex_);
    const MutexLock lock(mutex_);
    for (size_t index = 0; index < storage_.used_reader_count; ++index)
      RecordIfUnanswered(storage_.receive_buffers[index], recorder);
    for (size_t index = 0; index < storage_.used_slot_count; ++index)
      RecordIfUnanswered(storage_.slots[index], recorder);
    recorders_.push_back(&recorder);
  }
  action();
  recorder.MarkInstant();
  const bool is_complete =
      PollUntil([&] { return recorder.HasPassedInstant() || IsQueueEmpty(descriptor); },
                kListingTimeout, kListingPollInterval);
  {
    // This also waits for the readers that have taken a request, but have not yet recorded it.
    const WriterLock receive_lock(receive_mutex_);
    std::erase(recorders_, &recorder);
  }
  return is_complete ? std::optional(recorder.ListRequests()) : std::nullopt;
}

void RequestJournal::ClearBuffer(std::span<char> buffer) { StoreUnique(buffer, 0); }

std::optional<size_t> RequestJournal::StoreRequest(const Request& request) {
  return StoreInSlot(request, kMaxDeferredRequestCount);
}

std::optional<size_t> RequestJournal::StoreInSlot(const Request& request, size_t max_slot_count) {
  const MutexLock lock(mutex_);
  const std::span<const char> bytes = request.bytes();
  if (bytes.size() > sizeof(JournalStorage::Slot)) return std::nullopt;
  if (free_slots_.empty()) {
    if (storage_.used_slot_count >= max_slot_count) return std::nullopt;
    free_slots_.push_back(storage_.used_slot_count++);
  }
  const size_t slot_index = free_slots_.back();
  free_slots_.pop_back();
  JournalStorage::Slot& slot = storage_.slots[slot_index];
  fuse_in_header header = request.header();
  const SlotTrailer trailer = {header.unique, GetMonotonicTime().time_since_epoch().count()};
  std::memcpy(slot.data() + kTrailerOffset, &trailer, sizeof(trailer));
  header.unique = 0;
  std::memcpy(slot.data(), &header, sizeof(header));
  std::memcpy(slot.data() + sizeof(header), bytes.data() + sizeof(header),
              bytes.size() - sizeof(header));
  StoreUnique(slot, request.header().unique);
  return slot_index;
}

Request RequestJournal::GetRequest(size_t slot_index) const {
  return ParseRequest(storage_.slots[slot_index]);
}

MonotonicTime RequestJournal::GetStoreTime(size_t slot_index) const {
  const Request request = GetRequest(slot_index);
  SlotTrailer trailer = {};
  std::memcpy(&trailer, storage_.slots[slot_index].data() + kTrailerOffset, sizeof(trailer));
  const bool is_recorded =
      request.bytes().size() <= kTrailerOffset && trailer.unique == request.header().unique;
  return is_recorded ? MonotonicTime(Duration(trailer.store_time)) : GetMonotonicTime();
}

void RequestJournal::ReleaseSlot(size_t slot_index) {
  ClearBuffer(storage_.slots[slot_index]);
  const MutexLock lock(mutex_);
  free_slots_.push_back(slot_index);
}

}  // namespace zenith
