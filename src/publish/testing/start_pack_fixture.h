#pragma once

#include <set>

#include "format/trace.h"
#include "publish/testing/publish_fixture.h"

namespace zenith {

inline constexpr uint64_t kPageBytes = 4 * kKiB;
inline constexpr uint64_t kLibraryBytes = 2 * kMiB;

// Content is random, so stored sizes equal content sizes.
class StartPackFixture : public PublishFixture {
 protected:
  struct Fetched {
    std::set<BlockRef> blocks;
    std::set<ObjectRef> packs;
    uint64_t block_bytes = 0;
    uint64_t pack_bytes = 0;
  };

  StartPackFixture() {
    options_.thread_count = 4;
    options_.layout = {.block_bytes = 32 * kKiB, .pack_bytes = 256 * kKiB, .zstd_level = 1};
    options_.start_packs.zstd_level = 1;
    WriteFile("lib/a.so.1", MakeRandomBytes(kLibraryBytes));
    WriteFile("lib/b.so", MakeRandomBytes(kLibraryBytes));
  }

  void RemoveFile(const std::string& path) {
    std::filesystem::remove(source_.GetPath(path));
    files_.erase(path);
  }

  void ReplaceBytes(const std::string& path, uint64_t offset, uint64_t old_size, uint64_t size) {
    WriteFile(path, std::string(files_.at(path)).replace(offset, old_size, MakeRandomBytes(size)));
  }

  // Reads one page in every `stride`, from the last to the first.
  Profile MakeProfile(const std::string& path, uint64_t stride, uint64_t first_page = 0) {
    Profile profile;
    const uint64_t size = files_.at(path).size();
    for (uint64_t offset = first_page * kPageBytes; offset < size; offset += stride * kPageBytes) {
      profile.push_back({path, size, offset, std::min(kPageBytes, size - offset)});
    }
    std::ranges::reverse(profile);
    return profile;
  }

  Profile MakeFullProfile() const {
    Profile profile;
    for (const auto& [path, content] : files_) {
      profile.push_back({path, content.size(), 0, content.size()});
    }
    return profile;
  }

  void SetTraces(const std::string& release, const std::vector<Trace>& traces) {
    const std::string bundle = EncodeTraceBundle({.set = BuildTraceSet(traces)});
    origin_.SetTraceIndex(
        EncodeTraceIndex({{release, WriteObject(origin_.objects().GetWriter(), bundle).value()}}));
  }

  // Returns whether the tree has changed.
  bool Publish(const std::string& release, PathChange::Type type = PathChange::Type::kPut) {
    stats_ = std::make_unique<PublishStats>();
    options_.changes = {{type, ParseTreePath(release).value(), source_.path()}};
    const StatusOr<CommitReply> reply = PublishChanges(origin_, options_, *stats_);
    EXPECT_TRUE(reply.ok()) << reply.status();
    if (!reply.ok()) return false;
    for (const auto& [path, content] : files_) {
      EXPECT_TRUE(origin_.ReadContent(*FindFile(release, path)).value() == content) << path;
    }
    return reply->tree_changed;
  }

  bool Repack(const std::string& release) { return Publish(release, PathChange::Type::kRepack); }

  EntryPtr FindFile(const std::string& release, const std::string& path) {
    return origin_.FindEntry(release + "/" + path);
  }

  Fetched GetFetched(const std::string& release, const Profile& profile) {
    Fetched fetched;
    for (const ProfileStep& step : profile) {
      const auto extents =
          reader_.GetExtents(*FindFile(release, step.path), step.offset, step.length).value();
      for (const auto& [file_offset, extent] : extents) {
        if (!extent.block) continue;
        const BlockRef& block = *extent.block;
        if (fetched.blocks.insert(block).second) fetched.block_bytes += block.stored_size;
        if (fetched.packs.insert(block.pack).second) fetched.pack_bytes += block.pack.size;
      }
    }
    return fetched;
  }

  Fetched FetchRelease(const std::string& release) {
    return GetFetched(release, MakeFullProfile());
  }

  const TreeReader reader_{origin_.objects().GetLoader()};
};

}  // namespace zenith
