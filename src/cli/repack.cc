#include <memory>

#include "cli/publish_runner.h"

namespace zenith {
namespace {

// Saves 6% of the bytes for ten times the compression time of a publish, which users wait for.
constexpr int kZstdLevel = 15;

struct RepackOptions : PublishRunOptions {
  std::string path;
};

StatusOr<int> RunRepack(RepackOptions& options) {
  ReviewOptions& review = options.publish.review;
  ZENITH_ASSIGN_OR_RETURN(TreePath path, review.guard.ParseTargetPath(options.path));
  review.message = "repack";
  // Content that no trace names stays where it is.
  options.publish.reuse = {.rewrite_ratio = 0, .sparse_pack_rewrite_ratio = 0};
  return RunPublish(options, PathChange{PathChange::Type::kRepack, std::move(path)});
}

const CommandRegistration kRegistration(
    "repack", "Lay out a published release again, as its jobs read it", [](Command& command) {
      auto options = std::make_shared<RepackOptions>();
      options->publish.start_packs.zstd_level = kZstdLevel;
      AddCommitOptions(command, options->commit);
      command.AddOption("PATH", options->path, "A release, or a directory of releases")
          .SetRequired();
      command.AddFlag("-q,--quiet", options->quiet, "Print no progress");
      AddTuningOptions(command, options->publish);
      command.AddExample("zenith repack http://origin:8000 sw/v2 --key publisher.key");
      command.SetActionWithExitCode([options] { return RunRepack(*options); });
    });

}  // namespace
}  // namespace zenith
