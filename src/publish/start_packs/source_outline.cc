#include "publish/start_packs/source_outline.h"

#include <deque>
#include <future>
#include <semaphore>

#include "base/thread_pool.h"
#include "catalog/listing_builder.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

constexpr size_t kMaxPendingChildCount = 4096;
constexpr int kMaxDepth = 128;  // A deeper directory is empty in the outline.

class OutlineWriter {
 public:
  explicit OutlineWriter(const ObjectWriter& writer) : writer_(writer) {}
  // After an error, tasks may still submit others.
  ~OutlineWriter() { pool_.WaitUntilIdle(); }

  // `source` has just returned `item`. Reads everything below it.
  StatusOr<Entry> BuildEntry(Source& source, SourceItem item, int depth) {
    Entry& entry = item.entry;
    if (item.content != nullptr && entry.size > 0) entry.extents = {{.length = entry.size}};
    if (item.OpensDirectory()) {
      ZENITH_ASSIGN_OR_RETURN(entry.listing, BuildListing(source, depth + 1));
    }
    return std::move(entry);
  }

 private:
  struct Child {
    Entry entry;
    std::future<StatusOr<ListingPtr>> listing;  // Valid if another thread reads the directory.
  };

  StatusOr<Child> BeginChild(Source& source, SourceItem item, int depth) {
    // A task is submitted only for an idle thread, so waiting for it cannot deadlock.
    if (item.OpensDirectory() && idle_threads_.try_acquire()) {
      if (const std::shared_ptr<Source> subtree = source.SplitDirectory()) {
        const auto listing = std::make_shared<std::promise<StatusOr<ListingPtr>>>();
        Child child{std::move(item.entry), listing->get_future()};
        pool_.Submit([this, subtree, listing, depth] {
          listing->set_value(BuildListing(*subtree, depth + 1));
          idle_threads_.release();
        });
        return child;
      }
      idle_threads_.release();
    }
    ZENITH_ASSIGN_OR_RETURN(Entry entry, BuildEntry(source, std::move(item), depth));
    return Child{std::move(entry)};
  }

  StatusOr<ListingPtr> BuildListing(Source& source, int depth) {
    ListingBuilder builder(writer_);
    if (depth > kMaxDepth) {
      source.SkipDirectory();
      return builder.Finish();
    }
    std::deque<Child> children;
    for (bool has_ended = false; !has_ended || !children.empty();) {
      if (has_ended || children.size() == kMaxPendingChildCount) {
        auto& [entry, listing] = children.front();
        if (listing.valid()) {
          ZENITH_ASSIGN_OR_RETURN(entry.listing, listing.get());
        }
        ZENITH_RETURN_IF_ERROR(builder.AddEntry(std::move(entry)));
        children.pop_front();
        continue;
      }
      ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, source.ReadNextItem());
      has_ended = !item || item->ends_directory;
      if (has_ended) continue;
      ZENITH_ASSIGN_OR_RETURN(children.emplace_back(), BeginChild(source, *std::move(item), depth));
    }
    return builder.Finish();
  }

  const ObjectWriter& writer_;
  std::counting_semaphore<kSourceWalkThreadCount> idle_threads_{kSourceWalkThreadCount};
  ThreadPool pool_{"outline", kSourceWalkThreadCount};
};

}  // namespace

StatusOr<ObjectRef> WriteOutline(Source& source, const ObjectWriter& writer) {
  ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> top, source.ReadNextItem());
  ZENITH_CHECK(top.has_value());
  ZENITH_ASSIGN_OR_RETURN(Entry root, OutlineWriter(writer).BuildEntry(source, *std::move(top), 0));
  return WriteRootCatalog(writer, std::move(root));
}

}  // namespace zenith
