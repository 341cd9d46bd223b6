#include "proxy/traces/site_usage.h"

#include "format/wire_fields.h"
#include "proxy/tuning.h"
#include "trace/name_matcher.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kMagic = "ZTU1";

// Returns the nearest of the predecessors of `entry` that is in `used`. A build for another
// architecture inherits traces too, but a site that runs the one need not run the other.
template <typename Map>
typename Map::const_iterator FindUsedAncestor(const Map& used, const ReleaseMap& releases,
                                              const TraceIndexEntry* entry) {
  const std::string& release = entry->release;
  for (int count = 0; count < proxy_tuning::kMaxGenerationCount && entry->predecessor; ++count) {
    const auto found = used.find(*entry->predecessor);
    if (found != used.end() && MayShareArchitecture(release, *entry->predecessor)) return found;
    const auto next = releases.find(*entry->predecessor);
    if (next == releases.end()) break;
    entry = &next->second;
  }
  return used.end();
}

}  // namespace

std::string EncodeSiteUsage(const SiteUsage& usage) {
  ByteWriter writer;
  writer.WriteString(usage.shard);
  writer.WriteSignedVarint(usage.pushed.day);
  writer.WriteVarint(usage.pushed.byte_count);
  writer.WriteVarint(usage.releases.size());
  for (const auto& [path, release] : usage.releases) {
    writer.WriteString(path);
    writer.WriteSignedVarint(release.last_job_unix_seconds);
    writer.WriteString(release.upstream_url);
  }
  return EncodeStateFile(kMagic, writer.bytes());
}

StatusOr<SiteUsage> DecodeSiteUsage(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kMagic, bytes));
  ByteReader reader(content);
  SiteUsage usage{.shard = std::string(reader.ReadString()),
                  .pushed = {reader.ReadSignedVarint(), reader.ReadVarint()}};
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) {
    const std::string path(reader.ReadString());
    usage.releases.insert({path, {reader.ReadSignedVarint(), std::string(reader.ReadString())}});
  }
  return FinishDecoding(reader, std::move(usage), "record of the site's releases");
}

std::vector<PushRequest> SelectReleasesToPush(const SiteUsage& usage, const ReleaseMap& previous,
                                              const ReleaseMap& current) {
  std::vector<PushRequest> requests;
  // `related` adds the predecessors of the used releases, since a new release may inherit from such
  // a predecessor instead of from the used release.
  auto related = usage.releases;
  for (const auto& [release, used] : usage.releases) {
    const auto found = current.find(release);
    if (found == current.end()) continue;
    requests.push_back({found->second, used.upstream_url});
    const auto& predecessor = found->second.predecessor;
    if (predecessor && !related.contains(*predecessor) &&
        FindArchitecture(*predecessor) == FindArchitecture(release))
      related.emplace(*predecessor, used);
  }

  std::vector<std::pair<const TraceIndexEntry*, decltype(related)::const_iterator>> successors;
  for (const auto& [release, entry] : current) {
    if (!entry.predecessor || usage.releases.contains(release)) continue;
    const auto old_entry = previous.find(release);
    const bool is_new = !previous.empty() && (old_entry == previous.end() ||
                                              old_entry->second.predecessor != entry.predecessor);
    const auto& used = is_new ? related : usage.releases;
    const auto ancestor = FindUsedAncestor(used, current, &entry);
    if (ancestor == used.end()) continue;
    if (is_new) {
      requests.push_back({entry, ancestor->second.upstream_url});
    } else {
      successors.emplace_back(&entry, ancestor);
    }
  }
  std::ranges::sort(successors, [](const auto& left, const auto& right) {
    return IsLaterVersion(left.first->release, right.first->release);
  });
  std::map<std::string_view, int> successor_counts;
  for (const auto& [entry, ancestor] : successors) {
    if (++successor_counts[ancestor->first] <= proxy_tuning::kMaxSuccessorsPerRelease) {
      requests.push_back({*entry, ancestor->second.upstream_url});
    }
  }
  return requests;
}

}  // namespace zenith
