#include "replica/object_walker.h"

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

uint8_t GetKindBit(ObjectKind kind) { return 1 << static_cast<int>(kind); }

}  // namespace

class ObjectWalker::Traversal {
 public:
  Traversal(ObjectWalker& walker, const Visitor& visit, const Filter& should_skip)
      : walker_(walker), visit_(visit), should_skip_(should_skip) {}

  Status Run(std::span<const Reference> roots) {
    MutexLock lock(mutex_);
    Push(roots);
    lock.unlock();
    VisitUntilEmpty();
    worker_pool_.WaitUntilIdle();
    lock.lock();
    return status_;
  }

 private:
  // The calling worker takes one of the references, and pool threads start for the others.
  void Push(std::span<const Reference> references) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    size_t pushed_count = 0;
    for (auto next = references.rbegin(); next != references.rend(); ++next) {
      if ((should_skip_ && should_skip_(*next)) || !walker_.MarkVisited(*next)) continue;
      stack_.push_back(*next);
      if (++pushed_count > 1 && worker_count_ < walker_.max_threads_) {
        ++worker_count_;
        worker_pool_.Submit([this] { VisitUntilEmpty(); });
      }
    }
  }

  void VisitUntilEmpty() {
    MutexLock lock(mutex_);
    while (status_.ok() && !stack_.empty()) {
      const Reference reference = stack_.back();
      stack_.pop_back();
      lock.unlock();
      const StatusOr<std::vector<Reference>> children = visit_(reference);
      lock.lock();
      status_.Update(children.status());
      if (children.ok()) Push(*children);
    }
    --worker_count_;
  }

  ObjectWalker& walker_;
  const Visitor& visit_;
  const Filter& should_skip_;

  Mutex mutex_;  // Also guards walker_.
  std::vector<Reference> stack_ ABSL_GUARDED_BY(mutex_);
  int worker_count_ ABSL_GUARDED_BY(mutex_) = 1;
  Status status_ ABSL_GUARDED_BY(mutex_);
  ThreadPool worker_pool_{"walk", walker_.max_threads_};
};

bool ObjectWalker::MarkVisited(const Reference& reference) {
  uint8_t& kinds = visited_kinds_[reference.object.hash];
  const uint8_t kind_bit = GetKindBit(reference.kind);
  if ((kinds & kind_bit) != 0) return false;
  if (kinds == 0) visited_bytes_ += reference.object.size;
  kinds |= kind_bit;
  return true;
}

bool ObjectWalker::HasVisited(const Reference& reference) const {
  const auto found = visited_kinds_.find(reference.object.hash);
  return found != visited_kinds_.end() && (found->second & GetKindBit(reference.kind)) != 0;
}

Status ObjectWalker::Walk(std::span<const Reference> roots, const Visitor& visit,
                          const Filter& should_skip) {
  return Traversal(*this, visit, should_skip).Run(roots);
}

}  // namespace zenith
