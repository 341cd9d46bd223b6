#include "worker/job/probe.h"

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "base/file_system.h"
#include "base/text.h"
#include "worker/fuse/abandoned_mount.h"
#include "worker/job/control_client.h"
#include "worker/job/mounted_path.h"
#include "worker/job/timed_call.h"
#include "worker/revision/freshness.h"
#include "worker/vfs/covered_files.h"

namespace zenith {
namespace {

// The mount retries a failed fetch or switch within this time, and so notices a recovery.
constexpr std::chrono::milliseconds kRecoveryTimeout{3000};

// O_DIRECT bypasses the page cache, so the mount daemon has to produce the bytes.
Status ReadFirstBytes(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  alignas(4096) std::array<char, 4096> buffer{};
  if (file.is_valid() && read(file.get(), buffer.data(), buffer.size()) >= 0) return OkStatus();
  return ErrnoError(errno, fmt::format("read {}", Quote(path)));
}

// Returns `path` if it leads through `mount_point` under any name, and else its path in the mount.
std::string ResolveProbePath(const std::string& mount_point, const std::filesystem::path& path) {
  std::error_code error;
  for (auto parent = path.parent_path(); parent.is_absolute() && parent.has_relative_path();
       parent = parent.parent_path()) {
    if (std::filesystem::equivalent(parent, mount_point, error)) return path;
  }
  return mount_point + "/" + path.string();
}

Status ReadTree(const ProbeOptions& options, const std::string& tree_directory) {
  ZENITH_RETURN_IF_ERROR(GetRealFileSystem().ListDirectory(tree_directory).status());
  for (const std::string& argument : options.paths) {
    std::string path = ResolveProbePath(options.mount_point, argument);
    if (tree_directory != options.mount_point) {
      ZENITH_ASSIGN_OR_RETURN(const MountedPath located, LocateInMount(path));
      path = located.tree_directory + FormatTreePath(located.path);
    }
    ZENITH_RETURN_IF_ERROR(ReadFirstBytes(path));
  }
  return OkStatus();
}

Duration GetDuration(const nlohmann::json& status, const char* key) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(status.value(key, 0.0)));
}

std::string DescribeOriginAge(const nlohmann::json& status) {
  if (status.contains("min_origin_age_seconds"))
    return "the origin's last timestamp is ahead of this worker's clock, and has not advanced";
  return fmt::format(
      "the origin has not vouched for revision {} in {:.0f} s{}",
      status.value("adopted_revision", uint64_t{0}), status.value("origin_age_seconds", 0.0),
      status.value("has_timestamp", true) ? "" : ", and no source offers its timestamp");
}

Status CheckAge(const nlohmann::json& status, Duration max_age) {
  const nlohmann::json age = status.value("manifest_age_seconds", nlohmann::json());
  if (!age.is_number()) return UnavailableError("no replica has answered since the mount started");
  if (age.get<double>() > ToSeconds(max_age)) {
    return UnavailableError("no replica has answered for {:.0f} s; --max-age is {:.0f} s",
                            age.get<double>(), ToSeconds(max_age));
  }
  const Freshness freshness{.age = GetDuration(status, "origin_age_seconds"),
                            .manifest_lifetime = GetDuration(status, "manifest_lifetime_seconds"),
                            .is_age_known = !status.contains("min_origin_age_seconds")};
  if (freshness.IsWithin(max_age)) return OkStatus();
  return UnavailableError("{}; --max-age is {:.0f} s", DescribeOriginAge(status),
                          ToSeconds(max_age));
}

// A tag that is removed or has lost a move is a problem of all its followers at once, which a
// health check must not drain. So is a publish that removes the directory of a site's mount.
std::string GetFatalProblem(const nlohmann::json& status) {
  const std::string problem = status.value("problem", "");
  return problem == status.value("tag_warning", "") || IsCoveredFileProblem(problem) ? "" : problem;
}

StatusOr<std::string> RunChecks(const ProbeOptions& options) {
  AbortMountIfAbandoned(options.mount_point);
  StatusOr<nlohmann::json> status = FetchMountStatus(options.mount_point);
  ZENITH_RETURN_IF_ERROR(status.status());
  ZENITH_RETURN_IF_ERROR(ReadTree(options, GetTreeDirectory(options.mount_point, *status)));
  // After a reload, the age is unknown until the first replica has answered.
  const bool awaits_contact = options.max_age > Duration::zero() &&
                              !status->value("manifest_age_seconds", nlohmann::json()).is_number();
  const auto is_settled = [&] {
    status = FetchMountStatus(options.mount_point);
    return !status.ok() || (GetFatalProblem(*status).empty() &&
                            (!awaits_contact || CheckAge(*status, options.max_age).ok()));
  };
  PollUntil(is_settled, std::min<Duration>(kRecoveryTimeout, options.timeout / 2),
            kRecoveryTimeout / 30);
  ZENITH_RETURN_IF_ERROR(status.status());
  if (const std::string problem = GetFatalProblem(*status); !problem.empty())
    return UnavailableError("{}", problem);
  const uint64_t revision = status->value("revision", uint64_t{0});
  if (status->value("voided", false)) {
    return FailedPreconditionError("a key revocation has voided revision {}", revision);
  }
  if (options.max_age > Duration::zero())
    ZENITH_RETURN_IF_ERROR(CheckAge(*status, options.max_age));
  if (const std::string warning = status->value("problem", ""); !warning.empty())
    return fmt::format("revision {} ({})", revision, warning);
  if (status->value("fresh", true)) return fmt::format("revision {}", revision);
  return fmt::format("revision {} (may be stale: {})", revision, DescribeOriginAge(*status));
}

}  // namespace

StatusOr<std::string> ProbeMount(const ProbeOptions& options) {
  return CallWithTimeout(options.timeout, [&](const WaitReporter& report_wait) {
    report_wait(Quote(options.mount_point));
    return RunChecks(options);
  });
}

}  // namespace zenith
