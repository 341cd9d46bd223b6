#include "trace/step_resolver.h"

#include <algorithm>

#include "trace/trace_model.h"

namespace zenith {
namespace {

constexpr size_t kMaxProfilesPerRelease = 16;

// Scales a range to the size of the rebuilt `file`, and extends it to whole extents. Pages move in
// a rebuild, and a read fetches a whole extent anyway.
Status ScaleRange(const TreeReader& reader, const Entry& file, ProfileStep& step) {
  const uint64_t begin = ScaleOffset(step.offset, step.file_size, file.size);
  const uint64_t end = ScaleOffset(step.offset + step.length, step.file_size, file.size);
  const uint64_t length = std::clamp<uint64_t>(end - begin, 1, TraceModel::kMaxBytesPerTrace);
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(file, begin, length));
  step.file_size = file.size;
  step.offset = extents.front().file_offset;
  step.length = extents.back().file_offset + extents.back().extent.length - step.offset;
  return OkStatus();
}

}  // namespace

std::optional<std::string> JoinStepPath(std::string_view release, std::string_view relative_path) {
  for (; relative_path.starts_with("../"); relative_path.remove_prefix(3)) {
    if (release.empty()) return std::nullopt;
    const size_t slash = release.rfind('/');
    release = release.substr(0, slash == std::string_view::npos ? 0 : slash);
  }
  std::string path(release);
  if (!path.empty() && !relative_path.empty()) path += '/';
  return path.append(relative_path);
}

StatusOr<std::vector<Entry>> ListProfiles(const TreeReader& reader, const Entry& release) {
  std::vector<Entry> profiles;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, reader.LookUp(release, kProfileDirectoryName));
  if (directory == nullptr || !directory->is_directory()) return profiles;
  size_t visited_count = 0;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
    if (entry.is_file() && entry.size <= kMaxProfileBytes) profiles.push_back(entry);
    return ++visited_count < kMaxProfilesPerRelease;
  }));
  return profiles;
}

StatusOr<StepResolver::Directory> StepResolver::FindDirectory(const TreeReader& reader,
                                                              const std::string& prefix) {
  if (const Directory* cached = directories_.Find(prefix)) return *cached;
  if (root_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(root_, reader.LoadRoot(root_catalog_));
  }
  Directory directory{.entry = root_};
  for (const std::string_view name : SplitText(prefix, '/')) {
    if (name.empty() || directory.entry == nullptr) break;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr child,
                            names_.FindChild(reader, *directory.entry, name, false));
    directory.entry = child != nullptr && child->is_directory() ? child : nullptr;
    if (directory.entry != nullptr) directory.prefix.append(child->name).push_back('/');
  }
  directories_.Insert(prefix, directory);
  return directory;
}

StatusOr<std::optional<ResolvedStep>> StepResolver::Resolve(const TreeReader& reader,
                                                            const ProfileStep& step) {
  ZENITH_ASSIGN_OR_RETURN(std::optional<ResolvedStep> result, ResolvePath(reader, step));
  if (result && step.kind == StepKind::kRead && result->entry->size != step.file_size) {
    ZENITH_RETURN_IF_ERROR(ScaleRange(reader, *result->entry, result->step));
  }
  return result;
}

StatusOr<std::optional<ResolvedStep>> StepResolver::ResolvePath(const TreeReader& reader,
                                                                const ProfileStep& step) {
  std::optional<std::string> path = JoinStepPath(release_, step.path);
  if (!path) return std::nullopt;
  if (step.kind == StepKind::kListing) path->push_back('/');
  const size_t name_index = path->rfind('/') + 1;
  ZENITH_ASSIGN_OR_RETURN(Directory directory, FindDirectory(reader, path->substr(0, name_index)));
  if (directory.entry == nullptr) return std::nullopt;
  if (step.kind == StepKind::kListing) {
    if (!directory.prefix.empty()) directory.prefix.pop_back();
    return ResolvedStep{{.path = std::move(directory.prefix), .kind = step.kind}, directory.entry};
  }

  const std::string name = path->substr(name_index);
  ZENITH_ASSIGN_OR_RETURN(
      const EntryPtr entry,
      step.kind == StepKind::kAbsent
          ? reader.LookUp(*directory.entry, name)
          : names_.FindChild(reader, *directory.entry, name, step.kind != StepKind::kRead));
  if (entry == nullptr && step.kind != StepKind::kAbsent) return std::nullopt;
  ResolvedStep result{{directory.prefix + (entry == nullptr ? name : entry->name), step.file_size,
                       step.offset, step.length, step.kind},
                      entry};
  if (step.kind != StepKind::kRead) {
    if (entry != nullptr) result.step.kind = StepKind::kLookup;
    return result;
  }
  if (!entry->is_file() || entry->size == 0) return std::nullopt;
  return result;
}

}  // namespace zenith
