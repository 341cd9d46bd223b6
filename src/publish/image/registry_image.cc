#include "publish/image/registry_image.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <utility>

#include "base/bounded_json.h"
#include "base/process.h"
#include "base/text.h"
#include "format/object_ref.h"
#include "publish/image/platform.h"
#include "publish/spool_file.h"

namespace zenith {
namespace {

constexpr std::string_view kScheme = "docker://";
constexpr std::string_view kDirectoryPrefix = "zenith-pull-";
// A younger directory may not have been locked yet.
constexpr int kMinAbandonedSeconds = 60;
constexpr int kMaxDownloadCount = 3;
constexpr uint64_t kMaxOutputBytes = 16 * kMiB;

// Returns the standard output of skopeo. Its errors go to standard error.
StatusOr<std::string> RunSkopeo(const std::vector<std::string>& arguments) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<File> output, CreateSpoolFile());
  std::vector<std::string> command_line = {"skopeo"};
  command_line.insert(command_line.end(), arguments.begin(), arguments.end());
  const StatusOr<pid_t> pid =
      SpawnProcess(command_line, {.output_descriptor = output->descriptor()});
  if (!pid.ok())
    return FailedPreconditionError("docker:// needs the program skopeo: {}", pid.status());
  if (!WaitForSuccessfulExit(*pid))
    return UnavailableError("skopeo {} has failed; nothing was changed", arguments.front());
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, output->GetSize());
  if (size > kMaxOutputBytes)
    return InvalidArgumentError("skopeo printed more than {} bytes", kMaxOutputBytes);
  std::string text(size, '\0');
  ZENITH_RETURN_IF_ERROR(output->ReadAt(0, text).status());
  return text;
}

StatusOr<std::string> FetchDigest(const std::string& reference) {
  ZENITH_ASSIGN_OR_RETURN(const std::string manifest, RunSkopeo({"inspect", "--raw", reference}));
  const nlohmann::json json = ParseBoundedJson(manifest).value_or(nlohmann::json());
  if (!json.contains("signatures")) return "sha256:" + ComputeHash(manifest).ToHex();
  // The digest of schema 1 omits the signatures.
  ZENITH_ASSIGN_OR_RETURN(const std::string line,
                          RunSkopeo({"inspect", "--format={{.Digest}}", reference}));
  return line.substr(0, line.find('\n'));
}

StatusOr<std::string> RunSkopeoForPlatform(const std::string& platform_text,
                                           std::vector<std::string> arguments) {
  const Platform platform = Platform::Parse(platform_text);
  arguments.insert(arguments.begin() + 1,
                   {"--override-os=" + platform.os, "--override-arch=" + platform.architecture,
                    "--override-variant=" + platform.variant});
  return RunSkopeo(arguments);
}

// Compares the configurations, which list the layers' hashes. Returns false if the registry shows
// none for the digest, as with schema 1, or behind a mirror that is only for tags.
bool HaveDifferentContent(const std::string& platform, const std::string& pinned_reference,
                          const std::string& layout) {
  const auto fetch_config = [&](const std::string& reference) {
    const std::string text =
        RunSkopeoForPlatform(platform, {"inspect", "--config", reference}).value_or("");
    return ParseBoundedJson(text).value_or(nlohmann::json());
  };
  const nlohmann::json expected = fetch_config(pinned_reference);
  const nlohmann::json::json_pointer first_layer("/rootfs/diff_ids/0");
  return expected.contains(first_layer) && expected != fetch_config(layout);
}

// Removes what this user's killed publishers have left.
void RemoveAbandonedDirectories() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetSpoolDirectory(), error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    struct stat attributes {};
    if (!path.filename().string().starts_with(kDirectoryPrefix) ||
        lstat(path.c_str(), &attributes) != 0 || attributes.st_mode != (S_IFDIR | 0700) ||
        attributes.st_uid != geteuid() ||
        attributes.st_mtime > std::time(nullptr) - kMinAbandonedSeconds) {
      continue;
    }
    if (LockFile(path / "lock").ok()) std::filesystem::remove_all(path, error);
  }
}

}  // namespace

bool IsRegistryReference(std::string_view source) { return source.starts_with(kScheme); }

StatusOr<std::unique_ptr<RegistryImage>> RegistryImage::Resolve(const std::string& reference,
                                                                const std::string& platform) {
  const std::string name = reference.substr(0, reference.find_first_of(":@", reference.rfind('/')));
  // skopeo refuses NAME:TAG@DIGEST, in which the digest decides.
  const size_t at_sign = reference.find('@', name.size());
  std::unique_ptr<RegistryImage> image(new RegistryImage());
  image->name_ = name;
  image->reference_ = at_sign == std::string::npos ? reference : name + reference.substr(at_sign);
  ZENITH_ASSIGN_OR_RETURN(image->digest_, FetchDigest(image->reference_));
  Platform parsed = Platform::Parse(platform.empty() ? "linux" : platform);
  if (parsed.architecture.empty()) parsed.architecture = GetHostArchitecture();
  image->platform_ = parsed.ToString();
  return image;
}

RegistryImage::~RegistryImage() {
  std::error_code ignored;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, ignored);
}

std::string RegistryImage::FormatProvenance() const {
  return fmt::format("{}@{} {}\n", name_, digest_, platform_);
}

std::string RegistryImage::FetchLayoutPlatform(const std::string& requested) const {
  Platform platform = Platform::Parse(platform_);
  if (platform.variant.empty()) return requested;
  const std::string text = RunSkopeo({"inspect", "--raw", name_ + "@" + digest_}).value_or("");
  nlohmann::json index = ParseBoundedJson(text).value_or(nlohmann::json());
  if (!index.contains("manifests")) return requested;
  for (nlohmann::json& descriptor : index["manifests"]) {
    if (!descriptor.contains("platform") || !descriptor["platform"].is_object()) continue;
    nlohmann::json& listed = descriptor["platform"];
    if (listed["os"] != platform.os || listed["architecture"] != platform.architecture ||
        listed["variant"] != platform.variant) {
      continue;
    }
    platform.variant.clear();
    return platform.ToString();
  }
  return requested;
}

StatusOr<std::string> RegistryImage::DownloadLayout() {
  RemoveAbandonedDirectories();
  std::string directory = fmt::format("{}/{}XXXXXX", GetSpoolDirectory(), kDirectoryPrefix);
  if (directory.find(':') != std::string::npos) {
    return InvalidArgumentError("skopeo cannot write below {}, which has a colon (set TMPDIR)",
                                Quote(GetSpoolDirectory()));
  }
  if (mkdtemp(directory.data()) == nullptr) {
    return ErrnoError(errno, fmt::format("cannot create {} (set TMPDIR)", Quote(directory)));
  }
  directory_ = std::move(directory);
  ZENITH_ASSIGN_OR_RETURN(lock_, LockFile(directory_ + "/lock"));
  const std::string layout = "oci:" + directory_ + "/layout:image";
  // Signature policies and mirrors depend on the tag, so the copy must not name the digest instead.
  for (int count = 0; count < kMaxDownloadCount; ++count) {
    std::error_code error;
    std::filesystem::remove_all(directory_ + "/layout", error);
    if (error) return ErrnoError(error.value(), fmt::format("cannot empty {}", Quote(directory_)));
    ZENITH_RETURN_IF_ERROR(
        RunSkopeoForPlatform(platform_, {"copy", "--quiet", "--remove-signatures",
                                         "--retry-times=3", reference_, layout})
            .status());
    const std::string pinned_reference = name_ + "@" + digest_;
    ZENITH_ASSIGN_OR_RETURN(const std::string digest, FetchDigest(reference_));
    if (std::exchange(digest_, digest) == digest &&
        !HaveDifferentContent(platform_, pinned_reference, layout))
      return directory_ + "/layout";
  }
  return UnavailableError(
      "{} got another digest during each of {} downloads; nothing was changed; name a digest "
      "instead of the tag",
      Quote(reference_), kMaxDownloadCount);
}

}  // namespace zenith
