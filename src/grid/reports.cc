#include "grid/reports.h"

#include <algorithm>
#include <numeric>

#include "base/compression.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

constexpr std::string_view kWorkerReportMagic = "ZGW1";
constexpr std::string_view kSiteReportMagic = "ZGS1";
// Ends a site's report, after the bundle of each push. An origin of 0.5.0 ignores both.
constexpr std::string_view kBundleListMagic = "ZGB1";
constexpr std::string_view kGridStateMagic = "ZGG1";
// No sum over all proxies overflows.
constexpr uint64_t kMaxCount = uint64_t{1} << 44;
constexpr int64_t kMaxAgeSeconds = int64_t{1} << 32;

std::string WrapMessage(std::string_view magic, const ByteWriter& writer) {
  return std::string(magic) + Compress(writer.bytes(), /*level=*/1);
}

StatusOr<std::string> UnwrapMessage(std::string_view magic, std::string_view bytes,
                                    uint64_t max_bytes) {
  if (!bytes.starts_with(magic)) return InvalidArgumentError("the message is not a {}", magic);
  return DecompressFirstFrame(bytes.substr(magic.size()), max_bytes);
}

void WriteCount(ByteWriter& writer, uint64_t count) {
  writer.WriteVarint(std::min(count, kMaxCount));
}

void WriteText(ByteWriter& writer, std::string_view text) {
  writer.WriteString(text.substr(0, kMaxTextBytesInReport));
}

std::string ReadText(ByteReader& reader) {
  return std::string(reader.ReadString(kMaxTextBytesInReport));
}

// U+202A to U+202E and U+2066 to U+2069, with which one name can look like another.
bool HasDirectionControl(std::string_view text) {
  for (; text.size() >= 3; text.remove_prefix(1)) {
    const auto last_byte = static_cast<uint8_t>(text[2]);
    if ((text.starts_with("\xe2\x80") && last_byte >= 0xaa && last_byte <= 0xae) ||
        (text.starts_with("\xe2\x81") && last_byte >= 0xa6 && last_byte <= 0xa9)) {
      return true;
    }
  }
  return false;
}

std::string ReadName(ByteReader& reader) {
  const std::string_view name = reader.ReadString();
  if (!ValidateSiteName(name).ok()) reader.Fail();
  return std::string(name);
}

void WriteTime(ByteWriter& writer, int64_t unix_seconds, int64_t now) {
  writer.WriteVarint(std::clamp<int64_t>(now - unix_seconds, 0, kMaxAgeSeconds));
}

int64_t ReadTime(ByteReader& reader, int64_t now) {
  return std::max<int64_t>(0, now - static_cast<int64_t>(reader.ReadVarint(kMaxAgeSeconds)));
}

void WriteJobCounts(ByteWriter& writer, const JobCounts& counts) {
  WriteCount(writer, counts.io_error_count);
  WriteCount(writer, counts.failed_request_count);
  for (const uint64_t count : counts.start_counts) WriteCount(writer, count);
}

JobCounts ReadJobCounts(ByteReader& reader) {
  JobCounts counts{reader.ReadVarint(kMaxCount), reader.ReadVarint(kMaxCount)};
  for (uint64_t& count : counts.start_counts) count = reader.ReadVarint(kMaxCount);
  return counts;
}

void WriteProxyStatus(ByteWriter& writer, const ProxyStatus& status) {
  writer.WriteString(status.name);
  WriteText(writer, status.version);
  writer.WriteVarint(status.interval_ms);
  writer.WriteVarint(status.revision);
  WriteText(writer, status.problem);
  WriteCount(writer, status.worker_count);
  WriteCount(writer, status.unhealthy_worker_count);
  writer.WriteVarint(status.min_job_revision);
  WriteText(writer, status.worker_problem);
  WriteJobCounts(writer, status.counts);
  WriteCount(writer, status.unreporting_address_count);
  writer.WriteVarint(status.pushes.size());
  for (const PushReport& push : status.pushes) {
    WriteText(writer, push.release);
    writer.WriteVarint(static_cast<uint64_t>(push.state));
    WriteCount(writer, push.cached_bytes);
    WriteCount(writer, push.total_bytes);
  }
}

PushReport ReadPush(ByteReader& reader) {
  return {ReadText(reader), ReadEnum(reader, PushState::kFailed), reader.ReadVarint(kMaxCount),
          reader.ReadVarint(kMaxCount)};
}

ProxyStatus ReadProxyStatus(ByteReader& reader) {
  return {.name = ReadName(reader),
          .version = ReadText(reader),
          .interval_ms = reader.ReadVarint(kMaxReportInterval.count()),
          .revision = reader.ReadVarint(),
          .problem = ReadText(reader),
          .worker_count = reader.ReadVarint(kMaxCount),
          .unhealthy_worker_count = reader.ReadVarint(kMaxCount),
          .min_job_revision = reader.ReadVarint(),
          .worker_problem = ReadText(reader),
          .counts = ReadJobCounts(reader),
          .unreporting_address_count = reader.ReadVarint(kMaxCount),
          .pushes = ReadList(reader, kMaxPushesPerReport, ReadPush)};
}

SiteRecord ReadSiteRecord(ByteReader& reader, int64_t now) {
  SiteRecord site{{}, ReadTime(reader, now), ReadTime(reader, now)};
  for (uint64_t count = reader.ReadVarint(kMaxProxiesPerSite); count > 0; --count) {
    const ProxyRecord proxy{ReadProxyStatus(reader), ReadTime(reader, now)};
    site.proxies.emplace(proxy.status.name, proxy);
  }
  if (site.proxies.empty()) reader.Fail();
  return site;
}

}  // namespace

void WriteUses(ByteWriter& writer, const UsageTable::UseMap& uses, int64_t now) {
  writer.WriteVarint(uses.size());
  for (const auto& [key, use] : uses) {
    writer.WriteString(key);
    WriteTime(writer, use.unix_seconds, now);
    writer.WriteString(use.site_name);
  }
}

UsageTable::UseMap ReadUses(ByteReader& reader, size_t max_count, int64_t now) {
  UsageTable::UseMap uses;
  for (uint64_t count = reader.ReadVarint(max_count); count > 0 && !reader.failed(); --count) {
    const std::string_view key = reader.ReadString(kMaxUsageKeyBytes);
    if (!IsValidUsageKey(key)) reader.Fail();
    LastUse use{ReadTime(reader, now), std::string(reader.ReadString(kMaxNameBytesInReport))};
    uses.emplace_hint(uses.end(), key, std::move(use));
  }
  return uses;
}

Status ValidateSiteName(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytesInReport) {
    return InvalidArgumentError("a name needs from 1 to {} bytes, not {}", kMaxNameBytesInReport,
                                name.size());
  }
  const size_t escape_count = std::ranges::count(name, '"') + std::ranges::count(name, '\\');
  if (HasDirectionControl(name))
    return InvalidArgumentError("a name may not change the direction of the text");
  if (Quote(name).size() == name.size() + escape_count + 2) return OkStatus();
  return InvalidArgumentError("{} is not printable UTF-8", Quote(name));
}

void JobCounts::AddStart(Duration wait_time) {
  ++start_counts.at(std::ranges::upper_bound(kStartBucketSeconds, ToSeconds(wait_time)) -
                    kStartBucketSeconds.begin());
}

uint64_t JobCounts::CountStarts() const {
  return std::accumulate(start_counts.begin(), start_counts.end(), uint64_t{0});
}

std::optional<size_t> JobCounts::FindStartBucket(double fraction) const {
  const double rank = fraction * static_cast<double>(CountStarts());
  uint64_t count = 0;
  for (size_t index = 0; index < start_counts.size(); ++index) {
    count += start_counts[index];
    if (count > 0 && static_cast<double>(count) >= rank) return index;
  }
  return std::nullopt;
}

JobCounts& JobCounts::operator+=(const JobCounts& other) {
  io_error_count += other.io_error_count;
  failed_request_count += other.failed_request_count;
  std::ranges::transform(start_counts, other.start_counts, start_counts.begin(), std::plus());
  return *this;
}

std::string EncodeWorkerReport(const WorkerReport& report, int64_t now) {
  ByteWriter writer;
  writer.WriteVarint(report.worker_id);
  writer.WriteVarint(report.is_final ? 1 : 0);
  writer.WriteVarint(report.job_revision);
  WriteText(writer, report.problem);
  WriteJobCounts(writer, report.counts);
  WriteUses(writer, report.uses, now);
  return WrapMessage(kWorkerReportMagic, writer);
}

StatusOr<WorkerReport> DecodeWorkerReport(std::string_view bytes, int64_t now) {
  ZENITH_ASSIGN_OR_RETURN(const std::string content,
                          UnwrapMessage(kWorkerReportMagic, bytes, kMaxReportBytes));
  ByteReader reader(content);
  WorkerReport report{.worker_id = reader.ReadVarint(),
                      .is_final = ReadBool(reader),
                      .job_revision = reader.ReadVarint(),
                      .problem = ReadText(reader),
                      .counts = ReadJobCounts(reader),
                      .uses = ReadUses(reader, kMaxUsesPerReport, now)};
  return FinishDecoding(reader, std::move(report), "worker's report");
}

std::string EncodeSiteReport(const SiteReport& report, int64_t now) {
  ByteWriter writer;
  writer.WriteString(report.site_name);
  WriteProxyStatus(writer, report.status);
  writer.WriteVarint(report.record_id);
  WriteTime(writer, report.usage_begin_unix_seconds, now);
  writer.WriteVarint(report.has_more_uses ? 1 : 0);
  WriteUses(writer, report.uses, now);
  if (report.status.pushes.empty() || !report.status.pushes.front().bundle)
    return WrapMessage(kSiteReportMagic, writer);
  ByteWriter bundles;
  for (const PushReport& push : report.status.pushes)
    bundles.WriteHash(push.bundle.value_or(Hash()));
  return WrapMessage(kSiteReportMagic, writer).append(bundles.bytes()).append(kBundleListMagic);
}

StatusOr<SiteReport> DecodeSiteReport(std::string_view bytes, int64_t now) {
  ZENITH_ASSIGN_OR_RETURN(const std::string content,
                          UnwrapMessage(kSiteReportMagic, bytes, kMaxReportBytes));
  ByteReader reader(content);
  SiteReport report{.site_name = ReadName(reader),
                    .status = ReadProxyStatus(reader),
                    .record_id = reader.ReadVarint(),
                    .usage_begin_unix_seconds = ReadTime(reader, now),
                    .has_more_uses = ReadBool(reader),
                    .uses = ReadUses(reader, kMaxUsesPerReport, now)};
  const size_t list_size = report.status.pushes.size() * Hash::kSize + kBundleListMagic.size();
  if (bytes.ends_with(kBundleListMagic) && bytes.size() > list_size) {
    ByteReader bundles(bytes.substr(bytes.size() - list_size));
    for (PushReport& push : report.status.pushes) push.bundle = bundles.ReadHash();
  }
  return FinishDecoding(reader, std::move(report), "site's report");
}

std::string EncodeGridState(const GridState& state, bool includes_usage) {
  const int64_t now = state.unix_seconds;
  ByteWriter writer;
  writer.WriteVarint(now);
  writer.WriteVarint(state.revision);
  writer.WriteVarint(state.may_lack_sites ? 1 : 0);
  writer.WriteVarint(state.sites.size());
  for (const auto& [name, site] : state.sites) {
    writer.WriteString(name);
    WriteTime(writer, site.usage_begin_unix_seconds, now);
    WriteTime(writer, site.usage_end_unix_seconds, now);
    writer.WriteVarint(site.proxies.size());
    for (const auto& [proxy_name, proxy] : site.proxies) {
      WriteProxyStatus(writer, proxy.status);
      WriteTime(writer, proxy.report_unix_seconds, now);
    }
  }
  const UsageTable::UseMap no_uses;
  WriteUses(writer, includes_usage ? state.usage.uses() : no_uses, now);
  return WrapMessage(kGridStateMagic, writer);
}

StatusOr<GridState> DecodeGridState(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string content,
                          UnwrapMessage(kGridStateMagic, bytes, kMaxGridStateBytes));
  ByteReader reader(content);
  GridState state{.unix_seconds = static_cast<int64_t>(reader.ReadVarint(kMaxAgeSeconds * 8)),
                  .revision = reader.ReadVarint(),
                  .may_lack_sites = ReadBool(reader)};
  size_t proxy_count = 0;
  for (uint64_t count = reader.ReadVarint(kMaxSiteCount); count > 0 && !reader.failed(); --count) {
    SiteRecord& site = state.sites[ReadName(reader)];
    site = ReadSiteRecord(reader, state.unix_seconds);
    proxy_count += site.proxies.size();
    if (proxy_count > kMaxProxyCount) reader.Fail();
  }
  for (const auto& [key, use] : ReadUses(reader, kMaxGridUsageKeys, state.unix_seconds))
    state.usage.RecordUse(key, use);
  return FinishDecoding(reader, std::move(state), "list of sites");
}

}  // namespace zenith
