#include "publish/expiry/entry_ages.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <compare>

#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"
#include "publish/expiry/publish_revisions.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

struct DatedEntry {
  const Entry* entry;
  RevisionRange published;  // Only for AgeOrder::kPublished.
  Timestamp mtime;          // Its seconds are 0 if the source has stated none.
};

// An archive need not have a member for its top directory, which then has the mtime 0. The top of
// an image has that or the mtime of its base layer. Both take the newest mtime below them.
StatusOr<Timestamp> FindSourceMtime(const TreeReader& reader, const Entry& entry) {
  // Reproducible builds give every file a constant mtime, such as 1 or the start of 1980.
  constexpr int64_t kMinPlausibleUnixSeconds = 315'705'600;
  if (!entry.is_directory()) return entry.mtime;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr configuration, reader.LookUp(entry, ".singularity.d"));
  if (entry.mtime.seconds != 0 && configuration == nullptr) return entry.mtime;
  Timestamp newest = entry.mtime;
  const auto visit = [&](const TreePath& /*path*/, const Entry* /*before*/, const Entry* visited) {
    newest = std::max(newest, visited->mtime);
    return visited->is_directory();
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, nullptr, &entry, visit, CatalogLoading::kParallel));
  return newest.seconds < kMinPlausibleUnixSeconds ? Timestamp() : newest;
}

// Returns the end of `sorted` that --keep-last keeps. An entry without files, as a failed build
// leaves it, displaces none that has some.
StatusOr<std::span<const DatedEntry>> SelectNewestEntries(const TreeReader& reader,
                                                          std::span<const DatedEntry> sorted,
                                                          uint64_t kept_count) {
  size_t first_index = sorted.size() - std::min(kept_count, sorted.size());
  for (size_t index = sorted.size(); index-- > 0 && kept_count > 0;) {
    ZENITH_ASSIGN_OR_RETURN(
        const bool has_files,
        HasFiles(reader, sorted[index].entry, publish_tuning::kMaxLinkedEmptyDirectoryCount));
    if (!has_files) continue;
    --kept_count;
    first_index = std::min(first_index, index);
  }
  return sorted.subspan(first_index);
}

// Removes the digits at the start of `text`, and returns them without leading zeros.
std::string_view ConsumeNumber(std::string_view& text) {
  std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  return digits;
}

// Compares numbers by value, so "v01" and "v1" are equivalent.
std::weak_ordering CompareNames(std::string_view left, std::string_view right) {
  while (!left.empty() && !right.empty()) {
    if (absl::ascii_isdigit(left.front()) && absl::ascii_isdigit(right.front())) {
      const std::string_view left_number = ConsumeNumber(left);
      const std::string_view right_number = ConsumeNumber(right);
      if (left_number.size() != right_number.size())
        return left_number.size() <=> right_number.size();
      if (left_number != right_number) return left_number <=> right_number;
    } else if (left.front() != right.front()) {
      break;
    } else {
      left.remove_prefix(1);
      right.remove_prefix(1);
    }
  }
  return left <=> right;
}

bool HasLowerName(const DatedEntry& left, const DatedEntry& right) {
  return std::is_lt(CompareNames(left.entry->name, right.entry->name));
}

// Fails unless the records show that `older` precedes `newer`. Within one revision, their names and
// mtimes must agree.
Status CheckOrder(const DatedEntry& older, const DatedEntry& newer, AgeOrder order) {
  const auto refuse = [&](std::string_view reason, std::string_view other_orders) {
    return FailedPreconditionError(
        "cannot tell whether {} is older than {}, because {}; nothing was changed; give --sort-by "
        "{}",
        Quote(older.entry->name), Quote(newer.entry->name), reason, other_orders);
  };
  const bool has_lower_mtime = older.mtime < newer.mtime;
  if (order == AgeOrder::kName) {
    return HasLowerName(older, newer)
               ? OkStatus()
               : refuse("their numbers are equal", "published or --sort-by mtime");
  }
  if (order == AgeOrder::kMtime)
    return has_lower_mtime ? OkStatus() : refuse("they have the same mtime", "name");
  if (older.published.last < newer.published.first) return OkStatus();
  if (older.published.first != older.published.last || older.published != newer.published) {
    return refuse(
        "an expired revision, or one that wrote the whole directory, may have replaced or only "
        "edited one of them",
        "name or --sort-by mtime");
  }
  if (has_lower_mtime && HasLowerName(older, newer)) return OkStatus();
  return refuse("the same revision has published both", "name or --sort-by mtime");
}

// Applies RetentionPolicy::max_age.
class AgeLimit {
 public:
  AgeLimit(const RetentionPolicy& policy, std::span<const RevisionRecord> records)
      : policy_(policy) {
    if (!policy.max_age) return;
    const RevisionRecord& head = records.back();
    last_old_revision_ =
        FindLastRevisionOfAge(records, head.run_time_ms + policy.head_age_ms, *policy.max_age)
            .value_or(0);
    // An mtime is a date, so it is old only if it is so by the clocks of both machines.
    const int64_t origin_seconds =
        head.publish_unix_seconds + static_cast<int64_t>(policy.head_age_ms / 1000);
    last_old_unix_seconds_ = std::min(origin_seconds, GetUnixSeconds()) -
                             std::chrono::ceil<std::chrono::seconds>(*policy.max_age).count();
  }

  StatusOr<bool> KeepsEntry(const DatedEntry& dated) const {
    if (policy_.order == AgeOrder::kMtime && dated.mtime.seconds == 0) {
      return FailedPreconditionError(
          "cannot tell the age of {}, because its source has stated no mtime; nothing was changed; "
          "give --sort-by published or --sort-by name",
          Quote(dated.entry->name));
    }
    if (!policy_.max_age) return false;
    if (policy_.order == AgeOrder::kMtime) return dated.mtime.seconds > last_old_unix_seconds_;
    if (dated.published.last <= last_old_revision_) return false;
    if (dated.published.first > last_old_revision_) return true;
    return FailedPreconditionError(
        "cannot tell when {} was published, because gc has expired the revisions before {}, or "
        "that one "
        "may have replaced or only edited it; "
        "nothing was changed; give --sort-by mtime, or a longer --keep to gc",
        Quote(dated.entry->name), dated.published.last);
  }

 private:
  const RetentionPolicy& policy_;
  uint64_t last_old_revision_ = 0;
  int64_t last_old_unix_seconds_ = 0;
};

}  // namespace

StatusOr<std::vector<std::string>> SelectOldEntries(const TreeReader& reader, const Manifest& head,
                                                    const TreePath& directory_path,
                                                    const std::vector<Entry>& entries,
                                                    const RetentionPolicy& policy) {
  const bool needs_history = policy.order == AgeOrder::kPublished;
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records,
                          index.ListRevisions(needs_history ? UINT64_MAX : 1));
  if (records.empty()) return DataLossError("the revision index lacks revision {}", head.revision);
  std::vector<RevisionRange> ranges(entries.size());
  if (needs_history) {
    ZENITH_ASSIGN_OR_RETURN(ranges,
                            FindPublishRevisions(reader, index, records, directory_path, entries));
  }
  std::vector<DatedEntry> sorted;
  sorted.reserve(entries.size());
  for (const Entry& entry : entries) {
    sorted.push_back({&entry, ranges[sorted.size()], entry.mtime});
    if (policy.order != AgeOrder::kMtime) continue;
    ZENITH_ASSIGN_OR_RETURN(sorted.back().mtime, FindSourceMtime(reader, entry));
  }
  std::ranges::stable_sort(sorted, HasLowerName);
  if (policy.order != AgeOrder::kName) {
    std::ranges::stable_sort(sorted, {}, [](const DatedEntry& dated) {
      return std::pair(dated.published.last, dated.mtime);
    });
  }
  ZENITH_ASSIGN_OR_RETURN(const auto kept,
                          SelectNewestEntries(reader, sorted, policy.kept_count.value_or(0)));
  uint64_t min_kept_revision = UINT64_MAX;
  for (const DatedEntry& dated : kept) {
    min_kept_revision = std::min(min_kept_revision, dated.published.first);
  }
  const AgeLimit age_limit(policy, records);
  std::vector<std::string> names;
  for (const DatedEntry& dated : std::span(sorted).first(sorted.size() - kept.size())) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_recent, age_limit.KeepsEntry(dated));
    if (is_recent) continue;
    for (const DatedEntry& newer : kept) {
      ZENITH_RETURN_IF_ERROR(CheckOrder(dated, newer, policy.order));
      if (!needs_history || dated.published.last < min_kept_revision) break;
    }
    names.push_back(dated.entry->name);
  }
  return names;
}

}  // namespace zenith
