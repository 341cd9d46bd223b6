#include "publish/review/incoming_links.h"

#include <optional>
#include <span>

#include "base/text.h"
#include "format/variant_target.h"
#include "format/wire_fields.h"
#include "publish/review/link_resolver.h"

namespace zenith {
namespace {

// Returns nullopt if `names` leave the repository.
std::optional<TreePath> AppendNames(TreePath path, std::span<const std::string_view> names) {
  for (const std::string_view name : names) {
    if (HasVariable(name)) break;
    if (name == "..") {
      if (path.empty()) return std::nullopt;
      path.pop_back();
    } else if (!name.empty() && name != ".") {
      path.emplace_back(name);
    }
  }
  return path;
}

void WritePaths(ByteWriter& writer, const std::vector<TreePath>& paths) {
  writer.WriteVarint(paths.size());
  for (const TreePath& path : paths) WriteTreePath(writer, path);
}

}  // namespace

uint32_t ComputeLinkKey(std::string_view text) {
  return static_cast<uint32_t>(ComputeHash(text).GetPrefix());
}

std::vector<TreePath> ListLexicalTargets(const TreePath& directory, std::string_view target) {
  const std::string expanded = ExpandVariantTarget(target);
  const std::vector<std::string_view> names = SplitText(expanded, '/');
  std::vector<TreePath> paths;
  if (!expanded.starts_with('/')) {
    if (auto path = AppendNames(directory, names)) paths.push_back(*std::move(path));
    return paths;
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (!MayStartRepositoryPath(names, index, directory.empty() ? "" : directory.front())) continue;
    if (auto path = AppendNames({}, std::span(names).subspan(index)))
      paths.push_back(*std::move(path));
  }
  return paths;
}

std::string EncodeIncomingLinkQuery(const IncomingLinkQuery& query) {
  ByteWriter writer;
  WritePaths(writer, query.paths);
  writer.WriteVarint(query.name_keys.size());
  for (const uint32_t key : query.name_keys) writer.WriteVarint(key);
  return writer.TakeBytes();
}

StatusOr<IncomingLinkQuery> DecodeIncomingLinkQuery(std::string_view bytes) {
  ByteReader reader(bytes);
  IncomingLinkQuery query{ReadList(reader, bytes.size(), ReadTreePath)};
  query.name_keys = ReadList(reader, kMaxLinkQueryKeyCount, [](ByteReader& input) {
    return static_cast<uint32_t>(input.ReadVarint(UINT32_MAX));
  });
  return FinishDecoding(reader, std::move(query), "query for symlinks");
}

std::string EncodeLinkPaths(const std::vector<TreePath>& paths) {
  ByteWriter writer;
  WritePaths(writer, paths);
  return writer.TakeBytes();
}

StatusOr<std::vector<TreePath>> DecodeLinkPaths(std::string_view bytes) {
  ByteReader reader(bytes);
  std::vector<TreePath> paths = ReadList(reader, bytes.size(), ReadTreePath);
  return FinishDecoding(reader, std::move(paths), "list of symlinks");
}

}  // namespace zenith
