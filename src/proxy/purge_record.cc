#include "proxy/purge_record.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxRecordBytes = kMiB;
// Bounds a request header. An omitted upstream only makes the requirement stricter.
constexpr size_t kMaxRequirementBytes = 4 * kKiB;

std::string HashUrl(const std::string& url) { return std::to_string(ComputeHash(url).GetPrefix()); }

}  // namespace

PurgeRecord::PurgeRecord(const std::string& cache_directory)
    : inventory_file_{cache_directory + "/purge-inventories"},
      lagging_file_{inventory_file_.path + "-lagging"} {
  for (StoredText* file : {&inventory_file_, &lagging_file_}) {
    file->text = ReadFile(GetRealFileSystem(), file->path, kMaxRecordBytes).value_or("");
  }
  applied_inventory_ids_ = inventory_file_.text;
  for (const std::string_view url : SplitText(lagging_file_.text, '\n')) {
    if (!url.empty()) lagging_urls_.emplace(url);
  }
}

void PurgeRecord::AddLaggingUpstream(const std::string& url) {
  const MutexLock lock(mutex_);
  lagging_urls_.insert(url);
}

bool PurgeRecord::NeedsInventory(const std::string& inventory_id,
                                 const std::string& upstream_url) const {
  const MutexLock lock(mutex_);
  return !inventory_id.empty() && (applied_inventory_ids_.find(inventory_id) == std::string::npos ||
                                   lagging_urls_.contains(upstream_url));
}

void PurgeRecord::BeginInventory(const std::string& inventory_id, const std::string& upstream_url) {
  const MutexLock lock(mutex_);
  current_inventory_id_ = inventory_id;
  current_upstream_url_ = upstream_url;
}

void PurgeRecord::FinishPurge(const std::string& inventory_id, const std::string& upstream_url) {
  const MutexLock lock(mutex_);
  if (applied_inventory_ids_.find(inventory_id) == std::string::npos) {
    applied_inventory_ids_.insert(0, inventory_id + "\n");
    applied_inventory_ids_.resize(std::min<size_t>(applied_inventory_ids_.size(), kMaxRecordBytes));
  }
  lagging_urls_.erase(upstream_url);
  current_inventory_id_.clear();
  current_upstream_url_.clear();
}

void PurgeRecord::Save() {
  const auto write_file = [](StoredText& file, const std::string& text) {
    if (text != file.text && WriteFileDurably(GetRealFileSystem(), file.path, text).ok()) {
      file.text = text;
    }
  };
  MutexLock lock(mutex_);
  const std::string inventory_ids = applied_inventory_ids_;
  const std::string lagging_urls = absl::StrJoin(lagging_urls_, "\n");
  lock.unlock();
  write_file(lagging_file_, lagging_urls);
  write_file(inventory_file_, inventory_ids);
}

std::string PurgeRecord::GetRequirement() const {
  const MutexLock lock(mutex_);
  std::string requirement =
      !current_inventory_id_.empty()
          ? current_inventory_id_
          : applied_inventory_ids_.substr(0, applied_inventory_ids_.find('\n'));
  if (requirement.empty()) return "";
  for (const std::string& url : lagging_urls_) {
    if (url != current_upstream_url_ && requirement.size() < kMaxRequirementBytes) {
      requirement += " " + HashUrl(url);
    }
  }
  return requirement;
}

bool PurgeRecord::MeetsRequirement(std::string_view requirement) const {
  if (requirement.empty()) return true;
  const auto fields = SplitText(requirement, ' ');
  const MutexLock lock(mutex_);
  return applied_inventory_ids_.find(*fields.begin()) != std::string::npos &&
         std::ranges::all_of(lagging_urls_, [&](const std::string& url) {
           return std::ranges::count(fields, HashUrl(url)) > 0;
         });
}

}  // namespace zenith
