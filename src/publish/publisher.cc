#include "publish/publisher.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/clock.h"
#include "catalog/revision_index.h"
#include "format/catalog_codec.h"
#include "publish/batch_stream.h"
#include "publish/deduplicator.h"
#include "publish/object_uploader.h"

namespace zenith {
namespace {

Status ValidateOptions(const PublishOptions& options) {
  const LayoutOptions& layout = options.layout;
  if (layout.block_bytes < 4 * kKiB || layout.block_bytes > kMaxBlockContentBytes / 2) {
    return InvalidArgumentError("block size {} is not between 4 KiB and {}", layout.block_bytes,
                                FormatByteSize(kMaxBlockContentBytes / 2));
  }
  if (layout.pack_bytes < layout.block_bytes || layout.pack_bytes > kMaxObjectBytes) {
    return InvalidArgumentError("pack size {} is not between the block size and {}",
                                layout.pack_bytes, FormatByteSize(kMaxObjectBytes));
  }
  if (layout.zstd_level < 1 || layout.zstd_level > 19) {
    return InvalidArgumentError("compression level {} is not between 1 and 19", layout.zstd_level);
  }
  if (options.thread_count < 1 || options.thread_count > 256) {
    return InvalidArgumentError("thread count {} is not between 1 and 256", options.thread_count);
  }
  for (const std::string& tag : options.tags) ZENITH_RETURN_IF_ERROR(ValidateTagName(tag));
  return OkStatus();
}

// Turns each change into an operation, and uploads what that operation references.
class ChangePreparer {
 public:
  ChangePreparer(OriginClient& origin, const PublishOptions& options,
                 const PrivateKeyDetector& key_detector, ObjectUploader& uploader,
                 PublishStats& stats)
      : origin_(origin),
        options_(options),
        uploader_(uploader),
        stats_(stats),
        base_reader_([&origin](const ObjectRef& ref) { return origin.GetObject(ref); }),
        batch_reader_(origin, base_reader_, key_detector, options.layout.block_bytes) {}

  StatusOr<Operation> PrepareChange(const PathChange& change) {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr base, base_reader_.LoadRoot(origin_.base_manifest().root));
    ZENITH_ASSIGN_OR_RETURN(base, base_reader_.LookUpPath(base, change.path));
    if (change.type == PathChange::Type::kRemove) {
      if (base != nullptr) stats_.removed_count += GetSubtreeCounts(*base).entry_count;
      return Operation::MakeRemove(change.path);
    }
    ZENITH_ASSIGN_OR_RETURN(const ObjectRef root_catalog, change.type == PathChange::Type::kSymlink
                                                              ? WriteSymlink(change, base)
                                                              : WriteSource(change, base));
    return change.type == PathChange::Type::kOverlay
               ? Operation::MakeOverlay(change.path, root_catalog)
               : Operation::MakePut(change.path, root_catalog);
  }

 private:
  ObjectWriter GetCatalogWriter() {
    return [this](const ObjectRef& ref, std::string bytes) {
      const auto kind =
          IsExtentPage(bytes) ? UploadObject::Kind::kExtentPage : UploadObject::Kind::kCatalog;
      uploader_.AddObject(kind, ref, std::move(bytes));
      return OkStatus();
    };
  }

  StatusOr<ObjectRef> WriteSymlink(const PathChange& change, const EntryPtr& base) {
    if (change.source.empty() || change.source.size() > kMaxSymlinkTargetBytes) {
      return InvalidArgumentError("the target of symlink {} has {} bytes; expected 1 to {}",
                                  Quote(FormatTreePath(change.path)), change.source.size(),
                                  kMaxSymlinkTargetBytes);
    }
    ++stats_.symlink_count;
    if (base != nullptr && base->symlink_target == change.source) {
      return WriteRootCatalog(GetCatalogWriter(), *base);
    }
    ++(base == nullptr ? stats_.added_count : stats_.modified_count);
    if (base != nullptr) stats_.removed_count += GetSubtreeCounts(*base).entry_count - 1;
    return WriteRootCatalog(GetCatalogWriter(),
                            MakeSymlinkEntry("", change.source, {.seconds = GetUnixSeconds()}));
  }

  StatusOr<ObjectRef> WriteSource(const PathChange& change, const EntryPtr& base) {
    ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<Source> source, OpenSource(change.source));
    BaseTreeWalker base_walker(base_reader_, base, change.path,
                               change.type == PathChange::Type::kOverlay, stats_);
    PackWriter pack_writer(options_.layout, options_.thread_count,
                           [this](const ObjectRef& ref, std::string bytes) {
                             uploader_.AddObject(UploadObject::Kind::kPack, ref, std::move(bytes));
                           });
    TreeAssembler assembler(pack_writer, GetCatalogWriter(), stats_);
    Deduplicator deduplicator(options_.reuse, options_.layout, pack_writer, assembler, stats_);
    // Readers also wait for the disk and the origin, so a small machine needs more than its cores.
    BatchStream batches(*source, base_walker, batch_reader_, std::max(options_.thread_count, 8));
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(std::shared_ptr<Batch> batch, batches.ReadNextBatch());
      if (batch == nullptr) break;
      ZENITH_RETURN_IF_ERROR(deduplicator.AddBatch(std::move(batch)));
      ZENITH_RETURN_IF_ERROR(uploader_.GetStatus());
    }
    ZENITH_RETURN_IF_ERROR(deduplicator.Finish());
    pack_writer.Finish();
    return assembler.Finish();
  }

  OriginClient& origin_;
  const PublishOptions& options_;
  ObjectUploader& uploader_;
  PublishStats& stats_;
  const TreeReader base_reader_;
  const BatchReader batch_reader_;
};

}  // namespace

StatusOr<CommitReply> PublishChanges(OriginClient& origin, const PublishOptions& options,
                                     PublishStats& stats) {
  ZENITH_RETURN_IF_ERROR(ValidateOptions(options));
  ZENITH_ASSIGN_OR_RETURN(
      const PrivateKeyDetector key_detector,
      PrivateKeyDetector::Load([&origin](const ObjectRef& ref) { return origin.GetObject(ref); },
                               origin.base_manifest().key_list));
  ObjectUploader uploader(origin, options.dry_run, stats);
  ChangePreparer preparer(origin, options, key_detector, uploader, stats);
  std::vector<Operation> operations;
  for (const PathChange& change : options.changes) {
    ZENITH_ASSIGN_OR_RETURN(operations.emplace_back(), preparer.PrepareChange(change));
  }
  for (const std::string& tag : options.tags) {
    operations.push_back(Operation::MakeSetTag(tag, std::nullopt, options.move_tags));
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<UploadObject> last_objects, uploader.Finish());
  stats.is_committing = true;
  return origin.Commit(std::move(operations), last_objects);
}

bool CanStartOver(const PublishOptions& options, const Status& error) {
  return absl::IsNotFound(error) && std::ranges::all_of(options.changes, [](const auto& change) {
           if (change.type > PathChange::Type::kOverlay) return true;
           struct stat attributes {};
           return change.source != "-" && stat(change.source.c_str(), &attributes) == 0 &&
                  (S_ISDIR(attributes.st_mode) || S_ISREG(attributes.st_mode));
         });
}

}  // namespace zenith
