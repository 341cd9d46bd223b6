#include "export/file_export.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>

#include "export/export_source.h"
#include "export/file_selection.h"
#include "export/file_sink.h"
#include "export/pack_download.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

// What the sink lacks after its reuse of files.
struct MissingContent {
  std::vector<bool> is_reused;   // By the index of a file.
  std::vector<ObjectRef> packs;  // In the order of their first use.
  uint64_t byte_count = 0;
};

Status CheckTargetIsNew(const std::string& path) {
  if (struct stat attributes = {}; lstat(path.c_str(), &attributes) != 0) return OkStatus();
  return AlreadyExistsError("{} exists, and jobs may be reading it; give a new --output",
                            Quote(path));
}

// Also removes directories without write permission.
Status RemoveTree(const std::string& path) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    if (entry->symlink_status(error).type() == fs::file_type::directory)
      chmod(entry->path().c_str(), S_IRWXU);
  }
  fs::remove_all(path, error);
  return error ? PathError("remove", path, error.value()) : OkStatus();
}

Status AddDirectoriesAndLinks(const FileSelection& selection, const VariantLinks& variants,
                              FileSink& sink) {
  return selection.VisitEntries([&](const std::string& path, const Entry& entry) {
    if (entry.is_file()) return OkStatus();
    const EntryPtr expanded = variants.ExpandEntry(entry);
    return sink.AddEntry(path, expanded != nullptr ? *expanded : entry);
  });
}

// As on a mount.
Status AddRevisionFile(const RevisionRecord& revision, FileSink& sink) {
  const Timestamp time = {revision.publish_unix_seconds};
  const std::string path = GetRevisionFilePath();
  const std::string text = fmt::format("{}\n", revision.revision);
  const Entry file = {
      .mode = 0444, .mtime = time, .size = text.size(), .content_hash = ComputeHash(text)};
  ZENITH_RETURN_IF_ERROR(
      sink.AddEntry(std::string(kReservedRootName), MakeDirectoryEntry("", time)));
  ZENITH_ASSIGN_OR_RETURN(const auto writer, sink.OpenFile(path, file));
  ZENITH_RETURN_IF_ERROR(writer->Write(text));
  return writer->Close();
}

StatusOr<MissingContent> ReuseFiles(const FileSelection& selection, const TreeReader& reader,
                                    FileSink& sink, const ProgressCallback& on_progress) {
  Mutex mutex;
  MissingContent missing;
  std::map<uint64_t, std::vector<ObjectRef>> packs_by_batch;
  uint64_t visited_bytes = 0;
  const auto reuse_batch = [&](uint64_t index, const std::vector<StreamedFile>& files) -> Status {
    const uint64_t first_index = index;
    absl::flat_hash_set<ObjectRef> packs;
    for (const auto& [path, file] : files) {
      const bool is_reused = sink.TryReuseFile(path, file);
      ZENITH_ASSIGN_OR_RETURN(const auto extents,
                              reader.GetExtents(file, 0, is_reused ? 0 : file.size));
      const MutexLock lock(mutex);
      if (index >= missing.is_reused.size()) missing.is_reused.resize(index + 1);
      missing.is_reused[index++] = is_reused;
      on_progress("comparing files", visited_bytes += file.size, 0);
      if (is_reused) continue;
      missing.byte_count += file.size;
      for (const auto& [offset, extent] : extents) {
        if (extent.block && packs.insert(extent.block->pack).second)
          packs_by_batch[first_index].push_back(extent.block->pack);
      }
    }
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(selection.VisitFiles(sink.GetMaxThreadCount(), reuse_batch));
  absl::flat_hash_set<ObjectRef> listed_packs;
  for (const auto& [first_index, packs] : packs_by_batch) {
    std::ranges::copy_if(packs, std::back_inserter(missing.packs),
                         [&](const ObjectRef& pack) { return listed_packs.insert(pack).second; });
  }
  return missing;
}

Status WriteBatch(const BlockLoader& load_blocks, const TreeReader& reader,
                  std::span<const StreamedFile> files, FileSink& sink,
                  const std::function<void(uint64_t)>& on_written) {
  std::span<const StreamedFile> unopened = files;
  std::unique_ptr<FileSink::Writer> writer;
  uint64_t remaining_bytes = 0;
  // Closes the file that is complete, and opens the next one that has content.
  const auto advance = [&]() -> Status {
    while (remaining_bytes == 0) {
      if (writer != nullptr) ZENITH_RETURN_IF_ERROR(std::exchange(writer, nullptr)->Close());
      if (unopened.empty()) break;
      ZENITH_ASSIGN_OR_RETURN(writer, sink.OpenFile(unopened.front().path, unopened.front().entry));
      remaining_bytes = unopened.front().entry.size;
      unopened = unopened.subspan(1);
    }
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(advance());
  return StreamContent(load_blocks, reader, files, [&](std::string_view bytes) -> Status {
    if (bytes.empty()) return OkStatus();
    ZENITH_RETURN_IF_ERROR(writer->Write(bytes));
    remaining_bytes -= bytes.size();
    on_written(bytes.size());
    return advance();
  });
}

Status WriteFiles(const FileSelection& selection, const BlockLoader& load_blocks,
                  const TreeReader& reader, const MissingContent& missing, FileSink& sink,
                  const ProgressCallback& on_progress) {
  std::atomic<uint64_t> written_bytes = 0;
  const auto write_batch = [&](uint64_t index, std::vector<StreamedFile> batch) {
    std::vector<StreamedFile> files;
    for (StreamedFile& file : batch) {
      if (!missing.is_reused[index++]) files.push_back(std::move(file));
    }
    return WriteBatch(load_blocks, reader, files, sink, [&](uint64_t byte_count) {
      on_progress("writing files", written_bytes += byte_count, missing.byte_count);
    });
  };
  return selection.VisitFiles(sink.GetMaxThreadCount(), write_batch);
}

Status MoveToTarget(const std::string& from, const std::string& target, FileFormat format,
                    const Entry& root) {
  FileSystem& files = GetRealFileSystem();
  if (format == FileFormat::kTree) ZENITH_RETURN_IF_ERROR(files.SyncFileSystem(from));
  // NFS and Lustre lack RENAME_NOREPLACE. The lock excludes other exports.
  ZENITH_RETURN_IF_ERROR(CheckTargetIsNew(target));
  ZENITH_RETURN_IF_ERROR(files.RenameFile(from, target));
  if (format == FileFormat::kTree && chmod(target.c_str(), root.mode) != 0)
    return PathError("set the mode of", target);
  return files.SyncDirectory(GetParentPath(target));
}

}  // namespace

StatusOr<ExportResult> ExportFiles(const ExportOptions& options, FileFormat format) {
  ZENITH_RETURN_IF_ERROR(CheckTargetIsNew(options.output_path));
  ZENITH_ASSIGN_OR_RETURN(const auto source, ExportSource::Open(options));
  const TreeReader& reader = source->reader();
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord revision, source->FindRevision(options.revision));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(revision.root));
  std::vector<TreePath> passed_directories;
  ZENITH_ASSIGN_OR_RETURN(const auto paths,
                          source->ResolvePaths(root, options.paths, {}, &passed_directories));

  // Whole packs are fetched once into a store, because the files of one pack may lie far apart.
  const std::string work_directory = options.output_path + ".partial";
  const std::string output = work_directory + "/output";
  const bool is_new_directory = CheckTargetIsNew(work_directory).ok();
  ZENITH_ASSIGN_OR_RETURN(auto store, StoreWriter::Open(work_directory));
  if (!store->previous_index().paths.empty())
    return FailedPreconditionError("{} is a store; give another --output", Quote(work_directory));
  absl::Cleanup remove_work_directory = [&] {
    // It has nothing from which a later export could resume.
    if (source->is_store() && is_new_directory) RemoveTree(work_directory).IgnoreError();
  };
  std::error_code error;  // The set-group-ID bit of a project's directory stays.
  fs::permissions(work_directory, fs::perms::group_all | fs::perms::others_all,
                  fs::perm_options::remove, error);
  if (error) return PathError("set the mode of", work_directory, error.value());
  ZENITH_RETURN_IF_ERROR(RemoveTree(output));
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<FileSink> sink,
                          format == FileFormat::kTree
                              ? MakeTreeSink(output, options.link_directory)
                              : CreateSquashfsSink(output, options.compression == "zstd"));
  if (!source->is_store()) {
    source->SetStore(store.get());
    ZENITH_RETURN_IF_ERROR(source->LoadMetadata(root, paths).status());
  }
  FileSelection selection(reader, root, paths, std::move(passed_directories),
                          options.keeps_extended_attributes);
  ZENITH_RETURN_IF_ERROR(selection.FindHardLinks());
  ZENITH_RETURN_IF_ERROR(AddDirectoriesAndLinks(selection, options.variants, *sink));
  ZENITH_RETURN_IF_ERROR(AddRevisionFile(revision, *sink));
  ZENITH_ASSIGN_OR_RETURN(const MissingContent missing,
                          ReuseFiles(selection, reader, *sink, options.on_progress));
  std::optional<PackDownload> download;
  BlockLoader load_blocks = MakeBlockLoader(source->fetcher());
  if (!source->is_store()) {
    load_blocks = std::bind_front(&PackDownload::LoadBlocks,
                                  &download.emplace(*source, *store, missing.packs));
  }
  ZENITH_RETURN_IF_ERROR(
      WriteFiles(selection, load_blocks, reader, missing, *sink, options.on_progress));
  download.reset();
  for (const auto& [path, first_path] : selection.hard_links())
    ZENITH_RETURN_IF_ERROR(sink->AddHardLink(path, first_path));
  ZENITH_RETURN_IF_ERROR(sink->Finish());
  sink.reset();
  ZENITH_RETURN_IF_ERROR(MoveToTarget(output, options.output_path, format, *root));
  ExportResult result = {revision.revision, source->fetcher().GetStatistics().fetched_bytes};
  if (format == FileFormat::kTree)
    result.linked_file_count = std::ranges::count(missing.is_reused, true);
  std::move(remove_work_directory).Cancel();
  // NFS keeps a removed file in its directory while it is open.
  store.reset();
  if (const Status status = RemoveTree(work_directory); !status.ok())
    result.warnings.emplace_back(GetMessage(status));
  return result;
}

}  // namespace zenith
