#include "worker/job/mount_metrics.h"

#include <absl/strings/str_replace.h>

#include <set>

#include "base/text.h"
#include "base/thread_shortage.h"
#include "worker/job/control_client.h"
#include "worker/job/node_mounts.h"

namespace zenith {
namespace {

constexpr std::string_view kRespondingHeader =
    "# HELP zenith_mount_responding 1 if the mount has answered this scrape.\n"
    "# TYPE zenith_mount_responding gauge\n";

std::string FormatLabel(std::string_view name, const std::string& value) {
  // One byte that is not UTF-8 would fail the whole scrape. SerializeJson replaces those.
  const auto valid = nlohmann::json::parse(SerializeJson(value)).get<std::string>();
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(valid, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

std::string AddLabels(std::string_view sample, const MountMetrics& mount) {
  const size_t name_size = std::min(sample.find_first_of("{ "), sample.size());
  const std::string_view rest = sample.substr(name_size);
  std::string labels = FormatLabel("mount_point", mount.mount_point);
  if (rest.find("repository=\"") == std::string_view::npos)
    labels += "," + FormatLabel("repository", mount.repository);
  return rest.starts_with('{')
             ? fmt::format("{}{{{},{}\n", sample.substr(0, name_size), labels, rest.substr(1))
             : fmt::format("{}{{{}}}{}\n", sample.substr(0, name_size), labels, rest);
}

std::string FetchField(const std::string& mount_point, const char* command, const char* key) {
  nlohmann::json reply =
      SendControlRequest(mount_point, {{"command", command}}).value_or(nlohmann::json::object());
  return reply[key].is_string() ? reply[key].get<std::string>() : "";
}

std::shared_future<MountMetrics> StartRequest(const std::string& mount_point) {
  const auto promise = std::make_shared<std::promise<MountMetrics>>();
  std::shared_future<MountMetrics> result = promise->get_future();
  const auto fetch_metrics = [=] {
    promise->set_value({mount_point, FetchField(mount_point, "status", "repository"),
                        FetchField(mount_point, "metrics", "metrics")});
  };
  if (!TryStartDetachedThread(fetch_metrics)) promise->set_value({mount_point});
  return result;
}

}  // namespace

std::string MergeMountMetrics(std::span<const MountMetrics> mounts) {
  struct Family {
    std::map<char, std::string_view> headers;  // By the first letter of HELP and TYPE.
    std::string samples;
  };
  std::map<std::string_view, Family> families;
  std::string result(kRespondingHeader);
  for (const MountMetrics& mount : mounts) {
    result += AddLabels(fmt::format("zenith_mount_responding {:d}", !mount.text.empty()), mount);
    Family* family = nullptr;
    for (const std::string_view line : SplitText(mount.text, '\n')) {
      if (line.starts_with("# HELP ") || line.starts_with("# TYPE ")) {
        family = &families[SplitText(line, ' ')[2]];
        family->headers.try_emplace(line[2], line);
      } else if (family != nullptr && !line.empty()) {
        family->samples += AddLabels(line, mount);
      }
    }
  }
  for (const auto& [name, family] : families) {
    for (const auto& [letter, line] : family.headers) result.append(line).push_back('\n');
    result += family.samples;
  }
  return result;
}

StatusOr<std::string> MountMetricsCollector::CollectMetrics(Duration timeout) {
  const MutexLock lock(mutex_);
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  auto old_requests = std::exchange(requests_, {});
  std::set<dev_t> device_numbers;
  for (const MountInfo& mount : table) {
    // Only the table is read here, because any call on a stopped mount would block.
    if (!mount.is_zenith() || mount.root != "/" || !IsOwnOrSystemMount(mount) ||
        FindTopMount(table, mount.mount_point) != &mount ||
        !device_numbers.insert(mount.device_number).second) {
      continue;
    }
    const std::pair key(mount.device_number, mount.mount_point);
    Request& request = requests_[key] = old_requests[key];
    const bool is_pending = request.result.valid() &&
                            request.result.wait_for(Duration::zero()) != std::future_status::ready;
    if (!is_pending) request.result = StartRequest(mount.mount_point);
  }
  std::vector<MountMetrics> mounts;
  for (auto& [key, request] : requests_) {
    const bool is_ready = request.result.wait_until(deadline) == std::future_status::ready;
    MountMetrics& mount =
        mounts.emplace_back(is_ready ? request.result.get() : MountMetrics{key.second});
    if (!mount.repository.empty()) request.repository = mount.repository;
    mount.repository = request.repository;
  }
  return MergeMountMetrics(mounts);
}

}  // namespace zenith
