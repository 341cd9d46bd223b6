#include "publish/review/link_resolver.h"

#include <algorithm>
#include <array>

#include "catalog/tree_shape.h"
#include "publish/tuning.h"

namespace zenith {

using namespace publish_tuning;

StatusOr<LinkTarget> LinkResolver::WalkNames(std::vector<std::string> names) {
  std::vector<EntryPtr> ancestors = {root_};
  while (!names.empty()) {
    const std::string name = std::move(names.back());
    names.pop_back();
    if (!ancestors.back()->is_directory()) return LinkTarget::kNothing;
    if (name.empty() || name == ".") continue;
    if (name == "..") {
      ancestors.pop_back();
      if (ancestors.empty()) return LinkTarget::kOutsideRepository;
      continue;
    }
    VisitName(ancestors, name);
    // Each worker expands a variant differently, so only the names before it are checked.
    if (symlink_count_ > 0 && HasVariable(name)) break;
    ZENITH_ASSIGN_OR_RETURN(EntryPtr child, reader_.LookUp(*ancestors.back(), name));
    if (child == nullptr) return LinkTarget::kNothing;
    if (!child->is_symlink()) {
      ancestors.push_back(std::move(child));
      continue;
    }
    if (++symlink_count_ > kMaxSymlinkCount) return LinkTarget::kNothing;
    const std::string target = defaults_ == VariantDefaults::kExpanded
                                   ? ExpandVariantTarget(child->symlink_target)
                                   : child->symlink_target;
    const std::vector<std::string_view> components = SplitText(target, '/');
    names.insert(names.end(), components.rbegin(), components.rend());
    if (target.starts_with('/')) return WalkAbsoluteTarget(std::move(names), target, ancestors);
  }
  if (!ancestors.back()->is_directory()) return LinkTarget::kFile;
  ZENITH_ASSIGN_OR_RETURN(const bool has_files,
                          HasFiles(reader_, ancestors.back().get(), kMaxLinkedEmptyDirectoryCount));
  return has_files ? LinkTarget::kDirectory : LinkTarget::kNothing;
}

StatusOr<LinkTarget> LinkResolver::WalkAbsoluteTarget(std::vector<std::string> names,
                                                      const std::string& target,
                                                      std::span<const EntryPtr> ancestors) {
  const std::string top_name = ancestors.size() > 1 && !visit_ ? ancestors[1]->name : "";
  const std::vector<std::string_view> components = SplitText(target, '/');
  for (size_t index = 0; index < components.size(); ++index, names.pop_back()) {
    if (!MayStartRepositoryPath(components, index, top_name)) continue;
    // A path that starts with a variable would match every tree.
    if (!visit_ && !top_name.empty() && HasVariable(components[index])) break;
    if (!top_name.empty() && components[index] != top_name) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_in_image,
                              IsPathInImage(ancestors, std::span(components).first(index + 1)));
      if (is_in_image) continue;
    }
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget result, WalkNames(names));
    if (result == LinkTarget::kNothing || visit_) continue;
    if (result >= LinkTarget::kFile) matched_name_counts_[target] = components.size() - index;
    return result;
  }
  return LinkTarget::kOutsideRepository;
}

StatusOr<bool> LinkResolver::IsPathInImage(std::span<const EntryPtr> ancestors,
                                           std::span<const std::string_view> names) const {
  TreePath path;
  for (const std::string_view name : names) {
    if (IsValidName(name)) path.emplace_back(name);
  }
  for (const EntryPtr& ancestor : ancestors.subspan(1)) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader_.LookUpPath(ancestor, path));
    if (entry != nullptr) return true;
  }
  return false;
}

bool LinkResolver::HasShorterMatch(const LinkResolver& other) const {
  return std::ranges::any_of(matched_name_counts_, [&](const auto& match) {
    const auto found = other.matched_name_counts_.find(match.first);
    return found != other.matched_name_counts_.end() && match.second < found->second;
  });
}

bool MayStartRepositoryPath(std::span<const std::string_view> names, size_t index,
                            std::string_view top_name) {
  constexpr auto kSystemDirectoryNames = std::to_array<std::string_view>(
      {"alternatives", "bin", "etc", "include", "lib", "lib64", "libexec", "sbin", "usr"});
  if (!IsValidName(names[index])) return false;
  if (top_name.empty() || names[index] == top_name) return true;
  return index > 1 && std::ranges::count(kSystemDirectoryNames, names[index - 1]) == 0;
}

void LinkResolver::VisitName(const std::vector<EntryPtr>& ancestors,
                             const std::string& name) const {
  if (!visit_) return;
  TreePath path;
  for (const EntryPtr& ancestor : std::span(ancestors).subspan(1)) path.push_back(ancestor->name);
  path.push_back(name);
  visit_(path);
}

}  // namespace zenith
