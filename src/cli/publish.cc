#include <memory>

#include "cli/publish_runner.h"
#include "publish/image/registry_image.h"
#include "publish/review/draft_store.h"

namespace zenith {
namespace {

struct PublishCommandOptions : PublishRunOptions {
  std::string source;
  std::optional<TreePath> path;
  bool overlay = false;
  bool skips_unchanged_image = false;
  ImageOptions image;
};

std::optional<PathChange> GetMainChange(const PublishCommandOptions& options) {
  if (!options.path) return std::nullopt;
  const auto type = options.overlay ? PathChange::Type::kOverlay : PathChange::Type::kPut;
  return PathChange{
      .type = type, .path = *options.path, .source = options.source, .image = options.image};
}

StatusOr<bool> HasProvenance(OriginClient& origin, const TreePath& path,
                             const std::string& provenance) {
  const DraftStore store(origin);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root,
                          store.reader().LoadRoot(origin.base_manifest().root));
  ZENITH_ASSIGN_OR_RETURN(const TreePath file_path, ParseTreePath(kProvenancePath));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr file,
                          store.reader().LookUpPath(root, JoinTreePaths(path, file_path)));
  return file != nullptr && file->is_file() && file->content_hash == ComputeHash(provenance);
}

// Returns a line that identifies the options which decide what is published of an image, unless
// they are the defaults.
std::string FormatContentOptions(const PublishCommandOptions& options) {
  const auto describe = [](const FilterOptions& filter, bool is_overlay) {
    return SerializeJson({filter.exclude_patterns, filter.makes_world_readable, filter.keeps_modes,
                          filter.makes_top_readable, filter.keeps_attributes,
                          filter.image_settings.kept_names, filter.image_settings.omitted_names,
                          is_overlay});
  };
  const std::string text = describe(options.publish.filter, options.overlay);
  return text == describe({}, false) ? "" : fmt::format("options {}\n", ComputeHash(text).ToHex());
}

StatusOr<int> PublishRegistryImage(PublishCommandOptions& options, const TreePath& path) {
  // What others commit during the download must conflict.
  ZENITH_RETURN_IF_ERROR(BeginCommand(options.commit, {path}).status());
  ZENITH_ASSIGN_OR_RETURN(const auto image,
                          RegistryImage::Resolve(options.source, options.image.platform));
  const auto format_provenance = [&] {
    return image->FormatProvenance() + FormatContentOptions(options);
  };
  if (options.skips_unchanged_image) {
    bool is_unchanged = false;
    StatusOr<int> exit_code = RunAttempts(options.commit, [&]() -> StatusOr<int> {
      ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, {path}));
      ZENITH_ASSIGN_OR_RETURN(is_unchanged, HasProvenance(*origin, path, format_provenance()));
      return is_unchanged ? ConfirmAndPrintUnchanged(*origin, options.commit) : 0;
    });
    if (is_unchanged || !exit_code.ok()) return exit_code;
  }
  ZENITH_ASSIGN_OR_RETURN(options.source, image->DownloadLayout());
  options.image.provenance = format_provenance();
  options.image.platform = image->FetchLayoutPlatform(options.image.platform);
  return RunPublish(options, GetMainChange(options));
}

bool ExcludesProvenance(const FilterOptions& filter) {
  ExcludePatterns patterns(filter.exclude_patterns);
  const std::vector<std::string_view> names = SplitText(kProvenancePath, '/');
  const std::string directory_name(names.front());
  return patterns.MatchEntry('/' + directory_name, MakeDirectoryEntry(directory_name)) ||
         patterns.MatchEntry(fmt::format("/{}", kProvenancePath),
                             {.name = std::string(names.back())});
}

Status ValidateOptions(const PublishCommandOptions& options) {
  ZENITH_RETURN_IF_ERROR(ValidateFilterOptions(options));
  if (options.skips_unchanged_image && !IsRegistryReference(options.source)) {
    return InvalidArgumentError("--if-changed needs a SOURCE of the form docker://IMAGE");
  }
  if (options.skips_unchanged_image && ExcludesProvenance(options.publish.filter)) {
    return InvalidArgumentError(
        "--if-changed reads the digest from {}, which --exclude omits; to omit the configuration, "
        "give --exclude './.singularity.d/[!r]*' --exclude ./.singularity.d/runscript",
        kProvenancePath);
  }
  if (!options.source.empty()) {
    return options.path ? OkStatus() : InvalidArgumentError("--path is required");
  }
  if (options.path || options.overlay || options.further_changes.empty()) {
    return InvalidArgumentError("SOURCE is required");
  }
  return OkStatus();
}

void DefinePublishCommand(Command& command) {
  auto options = std::make_shared<PublishCommandOptions>();
  AddCommitOptions(command, options->commit);
  command.SetSynopsis("ORIGIN_URL SOURCE --path PATH --key FILE [OPTIONS]");
  command.AddOption(
      "SOURCE", options->source,
      "A directory, a tar archive, a container image, docker://IMAGE, a file, or - for "
      "an archive on standard input");
  ReviewOptions& review = options->publish.review;
  command.AddParsedOption("--path", "PATH", options->path,
                          std::bind_front(&LossGuardOptions::ParseTargetPath, &review.guard),
                          "What SOURCE replaces; / is the whole tree");
  command.AddFlag("--overlay", options->overlay, "Keep the entries under --path that SOURCE lacks");
  command.AddFlag("--if-changed", options->skips_unchanged_image,
                  "Do nothing if --path holds the digest that docker://IMAGE has now");
  command.AddOption("--image", options->image.name, "The image to publish, if SOURCE has several")
      .SetValueName("NAME");
  command
      .AddOption("--platform", options->image.platform,
                 "The platform that the image must be for (default: this machine's)")
      .SetValueName("OS/ARCH");
  command.AddCustomOption(
      "--base-revision", "REVISION",
      "Fail with a conflict if a later revision changed what this publish writes",
      [&review](const std::string& name) {
        review.base_revision = name;
        return OkStatus();
      });
  AddPublishOptions(command, *options);
  command.AddExample("zenith publish http://origin:8000 build/ --path sw/v2 --key publisher.key");
  command.AddExample(
      "zenith publish http://origin:8000 v2.tar.zst --path sw/v2 --symlink sw/latest=v2 "
      "--key publisher.key");
  command.AddExample(
      "zenith publish http://origin:8000 --symlink sw/latest=v1 --key publisher.key");
  command.SetValidator([options] { return ValidateOptions(*options); });
  command.SetActionWithExitCode([options] {
    if (!options->path || !IsRegistryReference(options->source))
      return RunPublish(*options, GetMainChange(*options));
    return PublishRegistryImage(*options, *options->path);
  });
}

const CommandRegistration kRegistration("publish",
                                        "Publish a directory, tar archive, image or file",
                                        DefinePublishCommand);

}  // namespace
}  // namespace zenith
