// Start packs hold the bytes that traces name, grouped by the traces that read them and in reading
// order. They are ordinary packs to every reader. A publish builds them before its other packs:
//
//   WriteOutline -> LoadReleaseTraces -> ReadTracedFiles -> CutFragments -> FindFragmentCopies
//                 -> FindFragmentMatches -> SelectKeptCopies -> WriteFragments -> AttachTracedFiles
#pragma once

#include <span>
#include <vector>

#include "publish/publisher.h"
#include "publish/start_packs/fragment.h"
#include "publish/start_packs/release_traces.h"

namespace zenith {

// Not thread-safe. The arguments must outlive it.
class StartPackBuilder {
 public:
  StartPackBuilder(const DraftStore& draft, const PublishOptions& options,
                   const BatchReader& batch_reader, DeltaFinder& delta_finder,
                   PackWriter::PackConsumer pack_consumer, PublishStats& stats)
      : draft_(draft),
        options_(options),
        batch_reader_(batch_reader),
        delta_finder_(delta_finder),
        pack_consumer_(std::move(pack_consumer)),
        stats_(stats) {}

  // Loads the traces of the releases that `operations` write. `sources` has the filtered source of
  // each, or null. Those are rewound, and their operations need no root catalog yet.
  Status LoadTraces(std::vector<Operation> operations,
                    std::span<const std::unique_ptr<Source>> sources, SourceSurvey& survey);

  // Stores the start packs of `source`, the filtered source of `change`, and rewinds it. Returns
  // the argument for AttachTracedFiles. A file that several releases read belongs to the first.
  StatusOr<TracedFiles> BuildStartPacks(const PathChange& change, Source& source);

  // Maps the path of each release that inherits traces to that of its predecessor.
  std::map<std::string, std::string> ListPredecessors() const;

 private:
  Status DownloadTracedFiles(const TreePath& path, TracedFiles& files) const;
  StatusOr<bool> KeepPublishedLayout(std::span<TracedFile* const> files) const;
  Status LayOutRelease(const MappedTraces& traces, std::span<TracedFile* const> files,
                       bool is_repack);
  Status StoreFragments(std::span<Fragment* const> fragments, uint64_t release_bytes,
                        bool is_repack);

  const DraftStore& draft_;
  const PublishOptions& options_;
  const BatchReader& batch_reader_;
  DeltaFinder& delta_finder_;
  const PackWriter::PackConsumer pack_consumer_;
  PublishStats& stats_;
  std::vector<MappedTraces> releases_;
};

}  // namespace zenith
