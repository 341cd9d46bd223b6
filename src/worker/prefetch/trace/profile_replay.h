// The replay of one access profile.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>

#include "worker/prefetch/speculation_context.h"
#include "worker/prefetch/trace/profile_resolver.h"
#include "worker/prefetch/trace/replay_segments.h"
#include "worker/prefetch/trace/replay_sequence.h"

namespace zenith {

// Three stages run ahead of the job, each with a longer lookahead than the next: packs move to the
// site, blocks to the disk cache, and their content into the kernel's page cache or, without
// preloading, into the block cache. Thread-safe.
class ProfileReplay {
 public:
  ProfileReplay(const SpeculationContext& context, const ObjectRef& root, TreePath release);

  // Remembers the paths of `profile`. Call it first.
  void SetProfile(const Profile& profile);

  // True if the profile fits a job that has read `recent_paths`, which start at the root: one of
  // them is the profile's first file, or two are in it.
  bool Matches(std::span<const std::string> recent_paths) const;

  // Resolves the paths of `profile` and starts to prefetch them. Blocks.
  void Run(const Profile& profile);

  // Advances the replay, and returns true if the profile predicts this read. Never blocks.
  bool HandleRead(const ReadEvent& event);

  // A measure of its memory, in units of about 170 bytes.
  size_t CountItems() const;

 private:
  struct Lookahead {
    size_t end_index = 0;                 // Of the ranges that were attempted.
    std::vector<size_t> blocked_indexes;  // Those that lacked a catalog.
  };

  // A part of a profile's range, and its blocks.
  struct Piece {
    std::string path;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::vector<BlockRef> blocks;
  };

  void LookAhead(ProfileResolver& resolver, const Profile& profile, size_t index,
                 Lookahead& lookahead);
  Status ResolveRange(ProfileResolver& resolver, const TreeReader& reader,
                      const ProfileRange& range, std::vector<Piece>& pieces) const;
  // Returns false once the replay holds as many blocks as it may.
  bool AppendPieces(std::span<const Piece> pieces);
  // These require mutex_.
  void AppendPack(const ObjectRef& pack);
  void RequestDueItems();
  std::optional<size_t> RecordUse(const BlockRef& block);
  void DecodeAfter(size_t block_index);

  const SpeculationContext& context_;
  const ObjectRef root_;
  const TreePath release_;

  mutable std::mutex mutex_;  // Guards every member below.
  // Hashes of masked paths.
  size_t first_path_hash_ = 0;
  absl::flat_hash_set<size_t> path_hashes_;
  bool is_resolving_ = false;
  std::vector<BlockRef> blocks_;
  std::vector<bool> is_decoded_;
  ReplaySequence block_sequence_;
  std::vector<ObjectRef> packs_;
  ReplaySequence pack_sequence_;
  ReplaySegments segments_;
};

}  // namespace zenith
