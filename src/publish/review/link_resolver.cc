#include "publish/review/link_resolver.h"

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
    if (target.starts_with('/')) {
      return WalkAbsoluteTarget(std::move(names), components.size(),
                                ancestors.size() > 1 && !visit_ ? ancestors[1]->name : "");
    }
  }
  if (!ancestors.back()->is_directory()) return LinkTarget::kFile;
  ZENITH_ASSIGN_OR_RETURN(const bool has_files,
                          HasFiles(reader_, ancestors.back().get(), kMaxLinkedEmptyDirectoryCount));
  return has_files ? LinkTarget::kDirectory : LinkTarget::kNothing;
}

StatusOr<LinkTarget> LinkResolver::WalkAbsoluteTarget(std::vector<std::string> names,
                                                      size_t component_count,
                                                      const std::string& top_name) {
  for (; component_count > 0; --component_count, names.pop_back()) {
    if (top_name.empty() ? !IsValidName(names.back()) : names.back() != top_name) continue;
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget target, WalkNames(names));
    if (target != LinkTarget::kNothing && !visit_) return target;
  }
  return LinkTarget::kOutsideRepository;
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
