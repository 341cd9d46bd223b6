#include "worker/prefetch/subtree/subtree_loader.h"

#include <absl/hash/hash.h>

#include "worker/prefetch/heuristics/tree_walk.h"
#include "worker/prefetch/prefetch_activity.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

constexpr WasteBudget::Limits kEntryLimits{.initial_bytes = 96 * kMiB, .waste_ratio = 0.9};
// They leave a part of the budget to the subtrees that the job enters.
constexpr WasteBudget::Limits kRestLimits{.initial_bytes = 24 * kMiB, .waste_ratio = 0.8};
// A smaller subtree says nothing about its job, and the guesses around a read cover it.
constexpr uint64_t kMinSubtreeEntries = 32;
// A Python package, whose sources stay unread beside their bytecode, does not reach this.
constexpr uint64_t kMinDensePercent = 60;
// A job that has read this fraction of a directory, package by package, probably goes on.
constexpr uint64_t kDenseEntriesPerRead = 8;
constexpr uint64_t kMinBinaryCount = 3;
constexpr uint64_t kMinWholeBinaryPercent = 75;
constexpr int64_t kBatchBytes = 16 * kMiB;
// With this ratio, the hints that one miss earns keep a WAN of 1 Gbit/s busy until the next miss.
constexpr uint64_t kDistantBytesPerUsedByte = 32;
// In a larger directory, the hinted packs would seldom be the ones that the job needs next.
constexpr uint64_t kMaxDirectoryBytesPerUsedByte = 1024;

// A job that maps only a few pages of a library still waits a WAN round trip for their pack.
std::shared_ptr<const ReadPattern> GetHintPattern() {
  static const std::shared_ptr<const ReadPattern> kPattern(
      new ReadPattern{.reads_binaries_whole = true});
  return kPattern;
}

}  // namespace

struct SubtreeLoader::Load {
  const PrefetchContext context;
  const std::weak_ptr<const PrefetchStream> stream;
  const PrefetchBatch batch_template;
  SubtreeWalk walk;  // One attempt at a time uses it.
  std::atomic<int64_t> remaining_bytes;
  std::atomic<bool> is_paused = false;  // It waits for more `remaining_bytes`.
};

bool SubtreeLoader::Directory::IsDense() const {
  return counts.entry_count >= kMinSubtreeEntries &&
         100 * read_count >= kMinDensePercent * counts.entry_count;
}

bool SubtreeLoader::Directory::HasDenseChildren() const {
  return dense_child_count >= 2 && 2 * dense_child_count >= entered_child_count;
}

SubtreeLoader::SubtreeLoader(const PrefetchContext& context, Options options)
    : context_(context),
      options_(std::move(options)),
      entry_stream_(MakeStream({PrefetchTarget::kPageCache,
                                std::make_shared<WasteBudget>(options_.job_budget, kNearbyLimits),
                                kEntryLimits, /*is_urgent=*/true})),
      rest_stream_(MakeStream({PrefetchTarget::kPageCache, entry_stream_->budget, kRestLimits})) {}

bool SubtreeLoader::ObserveRead(const Access& read, bool is_traced) {
  if (read.is_direct) return false;  // Such a reader gains nothing from the page cache.
  const size_t separator = read.path.rfind('/');
  const std::string_view path = read.path.substr(0, separator == read.path.npos ? 0 : separator);
  if (walked_->ContainsFile(path, *read.entry)) {
    // The job has overtaken a load, which may add its watch before or after this read.
    if (read.offset == 0 && MarkCounted(path, read.entry->name)) CountReads(path, 1, is_traced);
    return true;
  }
  if (!is_traced && ReadPattern::IsLargeBinary(*read.entry)) ObserveBinaryRead(read);
  if (read.offset > 0 || !MarkCounted(path, read.entry->name)) return false;
  const Ancestors ancestors = CountReads(path, 1, is_traced);
  if (is_traced) return false;
  LoadRestOfSubtree(ancestors);
  return TryLoadEnteredSubtree(ancestors) && !walked_->Contains(path) &&
         options_.pattern->IsReadWhole(*read.entry);
}

void SubtreeLoader::ObserveHiddenAccesses(const PrefetchDirectory& directory,
                                          std::span<const HiddenAccess> accesses, bool is_own) {
  uint64_t read_count = 0;
  uint64_t used_bytes = 0;
  for (const HiddenAccess& access : accesses) {
    if (!access.name.empty() && MarkCounted(directory.path, access.name)) ++read_count;
    used_bytes += access.file_size;
  }
  const Ancestors ancestors = CountReads(directory.path, read_count, /*is_traced=*/!is_own);
  if (is_own) LoadRestOfSubtree(ancestors);
  if (is_own || options_.pattern->is_unordered) ExtendDistantLoad(ancestors, used_bytes);
}

bool SubtreeLoader::MarkCounted(std::string_view directory_path, std::string_view name) {
  return counted_files_.Insert(absl::HashOf(directory_path, name));
}

EntryPtr SubtreeLoader::FindDirectory(std::string_view path) const {
  const EntryPtr entry = FindEntry(context_.catalogs().memory_reader(), options_.tree.revision.root,
                                   ParseTreePath(path).value_or(TreePath()));
  return IsDirectory(entry.get()) ? entry : nullptr;
}

SubtreeLoader::Ancestors SubtreeLoader::CountReads(std::string_view path, uint64_t read_count,
                                                   bool is_traced) {
  Ancestors ancestors;
  for (size_t size = 0;; size = std::min(path.find('/', size + 1), path.size())) {
    const size_t key = absl::HashOf(path.substr(0, size));
    Directory* parent = ancestors.empty() ? nullptr : ancestors.back().get();
    if (const std::shared_ptr<Directory>* known = directories_.Find(key)) {
      ancestors.push_back(*known);
    } else {
      const EntryPtr entry = FindDirectory(path.substr(0, size));
      if (entry == nullptr) return ancestors;
      const SubtreeCounts& counts = entry->listing->counts();
      ancestors.push_back(
          std::make_shared<Directory>(Directory{std::string(path.substr(0, size)), counts}));
      if (parent && counts.entry_count >= kMinSubtreeEntries) ++parent->entered_child_count;
    }
    directories_.InsertOrAssign(key, ancestors.back());
    Directory& directory = *ancestors.back();
    const bool was_dense = directory.IsDense();
    directory.read_count += read_count;
    directory.untraced_read_count += is_traced ? 0 : read_count;
    if (parent != nullptr && !was_dense && directory.IsDense()) {
      ++parent->dense_child_count;
      if (parent->HasDenseChildren()) options_.pattern->is_dense = true;
    }
    if (size == path.size() || directory.counts.entry_count < kMinSubtreeEntries) return ancestors;
  }
}

void SubtreeLoader::ObserveBinaryRead(const Access& read) {
  if (read.offset == 0) {
    options_.pattern->reads_binaries_whole =
        binary_count_++ >= kMinBinaryCount &&
        100 * read_binary_bytes_ >= kMinWholeBinaryPercent * binary_bytes_;
    binary_bytes_ += read.entry->size;
  }
  read_binary_bytes_ += read.length;
}

bool SubtreeLoader::TryLoadEnteredSubtree(const Ancestors& ancestors) {
  for (size_t depth = 1; depth < ancestors.size(); ++depth) {
    Directory& directory = *ancestors[depth];
    if (directory.is_loaded_on_entry) return true;
    if (!ancestors[depth - 1]->HasDenseChildren() ||
        2 * directory.untraced_read_count < directory.read_count ||
        directory.counts.byte_count > entry_stream_->GetAvailableBytes()) {
      continue;
    }
    return directory.is_loaded_on_entry = StartLoad(directory, entry_stream_) != nullptr;
  }
  return false;
}

void SubtreeLoader::LoadRestOfSubtree(const Ancestors& ancestors) {
  for (const std::shared_ptr<Directory>& directory : ancestors) {
    if (directory->is_loaded_on_entry || directory->is_rest_loaded) return;
    const uint64_t entries_per_read = directory->HasDenseChildren() ? kDenseEntriesPerRead : 2;
    if (directory->counts.entry_count >= kMinSubtreeEntries &&
        entries_per_read * directory->untraced_read_count >= directory->counts.entry_count) {
      directory->is_rest_loaded = StartLoad(*directory, rest_stream_) != nullptr;
    }
  }
}

void SubtreeLoader::ExtendDistantLoad(const Ancestors& ancestors, uint64_t used_bytes) {
  for (const std::shared_ptr<Directory>& directory : ancestors) directory->used_bytes += used_bytes;
  const auto found = std::ranges::find_if(ancestors, [](const auto& directory) {
    return directory->HasDenseChildren() &&
           directory->counts.byte_count / kMaxDirectoryBytesPerUsedByte < directory->used_bytes;
  });
  if (found == ancestors.end()) return;
  Directory& directory = **found;
  std::shared_ptr<Load>& load = directory.distant_load;
  if (load == nullptr) {
    load = StartLoad(directory, hint_stream_,
                     static_cast<int64_t>(kDistantBytesPerUsedByte * directory.used_bytes));
    return;
  }
  load->remaining_bytes += static_cast<int64_t>(kDistantBytesPerUsedByte * used_bytes);
  if (load->is_paused.exchange(false)) ContinueLoad(load);
}

std::shared_ptr<SubtreeLoader::Load> SubtreeLoader::StartLoad(const Directory& directory,
                                                              const PrefetchStreamPtr& stream,
                                                              int64_t max_bytes) {
  const bool is_stored = stream->target == PrefetchTarget::kPageCache;
  const EntryPtr entry = FindDirectory(directory.path);
  if (entry == nullptr || (is_stored && !context_.executor().CanWatchAccesses())) return nullptr;
  const std::shared_ptr<Load> load(
      new Load{context_,
               stream,
               {.tree = options_.tree,
                .on_hidden_accesses = options_.on_hidden_accesses,
                .is_unordered = true,
                .is_untraced = true},
               {directory.path, *entry, is_stored ? options_.pattern : GetHintPattern(),
                is_stored ? walked_ : std::make_shared<WalkedDirectories>()},
               max_bytes});
  ContinueLoad(load);
  return load;
}

// Each load has one batch in the executor's queue, whose start calls this again.
void SubtreeLoader::ContinueLoad(const std::shared_ptr<Load>& load) {
  if (load->remaining_bytes <= 0) {
    load->is_paused = true;
    return;
  }
  const auto submit_batch = [load, activity = PrefetchActivity()](const TreeReader& reader,
                                                                  LoadContext&) {
    const PrefetchStreamPtr stream = load->stream.lock();
    if (stream == nullptr) return OkStatus();
    PrefetchBatch batch = load->batch_template;
    int64_t unused_bytes = kBatchBytes;
    const Status status = load->walk.TakeSteps(reader, unused_bytes, batch.steps);
    if (batch.steps.empty()) return status;
    load->remaining_bytes -= kBatchBytes - unused_bytes;
    batch.on_started = [load] { ContinueLoad(load); };
    load->context.executor().Submit(stream, std::move(batch));
    return OkStatus();
  };
  load->context.TrySubmitTask([load, submit_batch] {
    load->context.catalogs().RunOperation(FetchPriority::kSpeculative, submit_batch,
                                          [](const Status&) {});
  });
}

}  // namespace zenith
