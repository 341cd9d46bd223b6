#include "trace/step_resolver.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxProfilesPerRelease = 16;

// Scales a range to the size of the rebuilt `file`, and extends it to whole extents. Pages move in
// a rebuild, and a read fetches a whole extent anyway.
Status ScaleRange(const TreeReader& reader, const Entry& file, uint64_t old_size, uint64_t& offset,
                  uint64_t& length) {
  if (file.size == old_size) return OkStatus();
  const uint64_t begin = ScaleOffset(offset, old_size, file.size);
  const uint64_t end = ScaleOffset(offset + length, old_size, file.size);
  ZENITH_ASSIGN_OR_RETURN(
      const auto extents,
      reader.GetExtents(file, begin,
                        std::clamp<uint64_t>(end - begin, 1, TraceModel::kMaxBytesPerTrace)));
  offset = extents.front().file_offset;
  length = extents.back().file_offset + extents.back().extent.length - offset;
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

StatusOr<ResolvedDirectory> StepResolver::FindDirectory(const TreeReader& reader,
                                                        std::string_view prefix) {
  const std::optional<std::string> path = JoinStepPath(release_, prefix);
  if (!path) return ResolvedDirectory();
  if (const ResolvedDirectory* cached = directories_.Find(*path)) return *cached;
  if (root_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(root_, reader.LoadRoot(root_catalog_));
  }
  ResolvedDirectory result{.directory = root_};
  for (const std::string_view name : SplitText(*path, '/')) {
    if (name.empty() || result.directory == nullptr) break;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr child,
                            names_.FindChild(reader, *result.directory, name, false));
    result.directory = IsDirectory(child.get()) ? child : nullptr;
    if (result.directory != nullptr) result.prefix.append(child->name).push_back('/');
  }
  directories_.Insert(*path, result);
  return result;
}

StatusOr<bool> StepResolver::ResolveName(const TreeReader& reader, const EntryPtr& directory,
                                         std::string_view name, ResolvedUnit& unit) {
  if (unit.kind == StepKind::kListing) {
    unit.entry = directory;
  } else if (unit.kind == StepKind::kAbsent) {
    ZENITH_ASSIGN_OR_RETURN(unit.entry, reader.LookUp(*directory, name));
    if (unit.entry == nullptr) return true;
    unit.kind = StepKind::kLookup;
  } else {
    ZENITH_ASSIGN_OR_RETURN(
        unit.entry, names_.FindChild(reader, *directory, name, unit.kind != StepKind::kRead));
  }
  return unit.entry != nullptr &&
         (unit.kind != StepKind::kRead || (unit.entry->is_file() && unit.entry->size > 0));
}

StatusOr<ResolvedDirectory> StepResolver::ResolveUnits(const TreeReader& reader,
                                                       const TraceModel& model,
                                                       std::span<const uint32_t> units) {
  const std::string_view prefix = model.directories()[model.GetDirectory(units.front())].prefix;
  ZENITH_ASSIGN_OR_RETURN(ResolvedDirectory result, FindDirectory(reader, prefix));
  if (result.directory == nullptr) return result;
  const auto resolve_unit = [&](uint32_t index) -> Status {
    const auto& [offset, length, path_index, traces, kind] = model.units()[index];
    ResolvedUnit unit{index, kind, nullptr, offset, length};
    ZENITH_ASSIGN_OR_RETURN(
        const bool is_found,
        ResolveName(reader, result.directory, model.paths().GetName(path_index), unit));
    if (!is_found) return OkStatus();
    if (kind == StepKind::kRead) {
      ZENITH_RETURN_IF_ERROR(ScaleRange(reader, *unit.entry, model.paths().GetFileSize(path_index),
                                        unit.offset, unit.length));
    }
    result.units.push_back(std::move(unit));
    return OkStatus();
  };
  Status status;
  for (const uint32_t unit : units) status.Update(resolve_unit(unit));
  if (!status.ok()) return status;
  return result;
}

StatusOr<std::optional<ResolvedStep>> StepResolver::Resolve(const TreeReader& reader,
                                                            const ProfileStep& step) {
  ZENITH_ASSIGN_OR_RETURN(std::optional<ResolvedStep> result, ResolvePath(reader, step));
  if (result && step.kind == StepKind::kRead) {
    auto& [found, entry] = *result;
    ZENITH_RETURN_IF_ERROR(ScaleRange(reader, *entry, step.file_size, found.offset, found.length));
    found.file_size = entry->size;
  }
  return result;
}

StatusOr<std::optional<ResolvedStep>> StepResolver::ResolvePath(const TreeReader& reader,
                                                                const ProfileStep& step) {
  const bool is_listing = step.kind == StepKind::kListing;
  SplitPath path = is_listing ? SplitPath{step.path} : SplitPath::FromPath(step.path);
  ZENITH_ASSIGN_OR_RETURN(const ResolvedDirectory parent, FindDirectory(reader, path.prefix));
  if (parent.directory == nullptr) return std::nullopt;
  ResolvedUnit unit{.kind = step.kind};
  ZENITH_ASSIGN_OR_RETURN(const bool is_found,
                          ResolveName(reader, parent.directory, path.name, unit));
  if (!is_found) return std::nullopt;
  path.prefix = parent.prefix;
  if (unit.entry != nullptr && !is_listing) path.name = unit.entry->name;
  return ResolvedStep{{path.ToString(), step.file_size, step.offset, step.length, unit.kind},
                      unit.entry};
}

}  // namespace zenith
