// zenith-layout-bench REPOSITORY_DIRECTORY RELEASE < PROFILE
//
// Prints, as JSON objects from hashes to stored sizes, the least that the reads of a profile fetch:
// "blocks", "packs", "metadata" and, if each file is read whole, "file_blocks".

#include <iostream>
#include <set>

#include "base/file_system.h"
#include "base/json.h"
#include "catalog/tree_reader.h"
#include "format/manifest.h"
#include "format/profile.h"

namespace zenith {
namespace {

Status AddExtents(const TreeReader& reader, const Entry& file, uint64_t offset, uint64_t length,
                  nlohmann::json& blocks, nlohmann::json& packs) {
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(file, offset, length));
  for (const auto& [file_offset, extent] : extents) {
    if (!extent.block) continue;
    blocks[extent.block->hash.ToHex()] = extent.block->stored_size;
    packs[extent.block->pack.hash.ToHex()] = extent.block->pack.size;
  }
  return OkStatus();
}

Status PrintFetchedObjects(const std::string& directory, const std::string& release) {
  ZENITH_ASSIGN_OR_RETURN(const std::string manifest_text,
                          ReadFile(GetRealFileSystem(), directory + "/manifest", kMaxObjectBytes));
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  ZENITH_ASSIGN_OR_RETURN(const Profile profile,
                          DecodeProfile(std::string(std::istreambuf_iterator(std::cin), {})));
  nlohmann::json result;
  const TreeReader reader([&](const ObjectRef& object) {
    const std::string name = object.hash.ToHex();
    result["metadata"][name] = object.size;
    return ReadFile(GetRealFileSystem(),
                    fmt::format("{}/objects/{}/{}", directory, name.substr(0, 2), name.substr(2)),
                    object.size);
  });
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.root));
  std::set<std::string_view> read_paths;
  for (const ProfileStep& step : profile) {
    if (step.kind != StepKind::kRead) continue;
    ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(release + "/" + step.path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, reader.LookUpPath(root, path));
    if (file == nullptr || file->size != step.file_size) {
      return InvalidArgumentError("{} does not have {} bytes", Quote(step.path), step.file_size);
    }
    ZENITH_RETURN_IF_ERROR(
        AddExtents(reader, *file, step.offset, step.length, result["blocks"], result["packs"]));
    if (!read_paths.insert(step.path).second) continue;
    ZENITH_RETURN_IF_ERROR(
        AddExtents(reader, *file, 0, file->size, result["file_blocks"], result["file_packs"]));
  }
  std::cout << result << '\n';
  return OkStatus();
}

}  // namespace
}  // namespace zenith

int main(int argc, char** argv) {
  const zenith::Status status =
      argc == 3 ? zenith::PrintFetchedObjects(argv[1], argv[2])
                : zenith::InvalidArgumentError("expected REPOSITORY_DIRECTORY and RELEASE");
  if (!status.ok()) std::cerr << "zenith-layout-bench: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
