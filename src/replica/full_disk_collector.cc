#include "replica/full_disk_collector.h"

#include "base/logging.h"
#include "http/protocol.h"
#include "replica/garbage_collector.h"

namespace zenith {

FullDiskCollector::FullDiskCollector(Repository* repository, Synchronizer* synchronizer,
                                     RepositoryService* service, HttpClient* http,
                                     std::stop_token stop_token)
    : repository_(*repository),
      synchronizer_(*synchronizer),
      service_(*service),
      http_(*http),
      stop_token_(std::move(stop_token)) {}

std::optional<StatusOr<CollectReport>> FullDiskCollector::CollectExpiredAt(const std::string& url) {
  const auto head = repository_.GetHead();
  const std::string text = http_
                               .FetchBody({.url = url + std::string(kManifestUrlPath),
                                           .max_response_bytes = kMaxManifestBytes},
                                          stop_token_)
                               .value_or("");
  const auto revisions = synchronizer_.ListExpiredRevisions(text, url);
  if (!revisions.ok() || revisions->empty()) return std::nullopt;
  const auto fetcher =
      Fetcher::Create(MakeBulkFetcherOptions({url}, synchronizer_.parallel_request_count()));
  if (!fetcher.ok()) return fetcher.status();
  const std::stop_callback on_stop(stop_token_, [&] { (*fetcher)->Stop(); });
  const auto load_object = [&](const ObjectRef& object) { return (*fetcher)->GetObject(object); };
  const auto withhold_head = [&] {
    LogWarning(
        "the disk is full: deleting {} expired revisions, and serving no manifest until the next "
        "one",
        revisions->size());
    service_.WithholdManifest(head->text);
    has_reduced_head_ = true;
    WriteFileDurably(repository_.file_system(), reduced_head_path_, "").IgnoreError();
  };
  StatusOr<CollectReport> report = CollectExpiredRevisions(
      &repository_,
      {head, *revisions, DecodeManifest(text).value_or(Manifest()), load_object, withhold_head},
      stop_token_);
  if (absl::IsAborted(report.status())) return std::nullopt;
  return report;
}

StatusOr<CollectReport> FullDiskCollector::CollectGarbage(
    const CollectOptions& options, std::span<const std::string> source_urls) {
  if (!options.dry_run && options.grace_period == Duration(0) && synchronizer_.IsDiskFull()) {
    for (const std::string& url : source_urls) {
      if (auto report = CollectExpiredAt(url)) return *std::move(report);
    }
  }
  return zenith::CollectGarbage(&repository_, options, stop_token_);
}

void FullDiskCollector::HandleNewHead() {
  // A collection could not mark from the incomplete manifest during its grace period.
  if (has_reduced_head_.exchange(false) &&
      repository_.retired_manifests().RemoveBefore(MonotonicTime::max()).ok()) {
    repository_.file_system().RemoveFile(reduced_head_path_).IgnoreError();
    repository_.file_system().SyncDirectory(repository_.state_directory()).IgnoreError();
  }
  service_.NotifyHeadChanged();
}

}  // namespace zenith
