#include "fetch/published_replica_store.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/byte_stream.h"
#include "base/logging.h"
#include "http/url.h"

namespace zenith {
namespace {

// A file holds a trust record, a key list, the lines of the removed URLs and their hash, each after
// its length. In a file of 0.3.0, arbitrary bytes may follow the key list.
constexpr std::string_view kFileSuffix = ".replicas";
constexpr uint64_t kMaxFileBytes = 128 * kMiB;

// Omits a URL that only a later release can use.
std::vector<std::string> NormalizeValidUrls(const std::vector<std::string>& texts) {
  std::vector<std::string> urls;
  for (const std::string& text : texts) {
    if (StatusOr<std::string> url = NormalizeUrl(text); url.ok()) urls.push_back(*std::move(url));
  }
  return urls;
}

std::vector<std::string> ReadRemovedUrls(ByteReader& reader) {
  const std::string_view text = reader.ReadString();
  if (reader.ReadString() != ComputeHash(text).ToHex()) return {};
  const auto lines = SplitText(text, '\n');
  return NormalizeValidUrls({lines.begin(), lines.end()});
}

}  // namespace

std::vector<std::string> SelectReplicaUrls(std::vector<std::string> configured_urls,
                                           const PublishedReplicas& published) {
  std::vector<std::string> urls = std::move(configured_urls);
  if (published.urls.empty()) return urls;
  for (const std::string& url : published.removed_urls) std::erase(urls, url);
  for (const std::string& url : published.urls) {
    if (std::ranges::count(urls, url) == 0) urls.push_back(url);
  }
  return urls;
}

void PublishedReplicaStore::OfferKeyList(std::string_view bytes,
                                         const std::vector<std::string>& earlier_urls) {
  const StatusOr<KeyList> list = DecodeKeyList(bytes);
  if (!list.ok() || list->replicas.serial < replicas_.serial) return;
  key_list_ = bytes;
  std::set<std::string> removed_urls(earlier_urls.begin(), earlier_urls.end());
  // Keep each earlier URL that `list` lacks in `removed_urls`. A restored origin may omit a URL
  // that is the only one of some workers.
  for (const auto& urls :
       {NormalizeValidUrls(list->replicas.removed_urls), replicas_.urls, replicas_.removed_urls}) {
    removed_urls.insert(urls.begin(), urls.end());
  }
  replicas_ = {list->replicas.serial, NormalizeValidUrls(list->replicas.urls), {}};
  for (const std::string& url : replicas_.urls) removed_urls.erase(url);
  replicas_.removed_urls.assign(removed_urls.begin(), removed_urls.end());
}

void PublishedReplicaStore::Load() {
  // After a rotation of the root key, the file may be named after the previous key.
  for (const std::string& name :
       file_system_.ListDirectory(directory_).value_or(std::vector<std::string>())) {
    if (!name.ends_with(kFileSuffix)) continue;
    const std::string content =
        ReadFile(file_system_, directory_ + "/" + name, kMaxFileBytes).value_or("");
    ByteReader reader(content);
    StatusOr<VerifiedManifest> record = DecodeTrustRecord(reader.ReadString(), trusted_root_);
    if (!record.ok()) continue;
    if (!manifest_ || record->manifest.revision > manifest_->manifest.revision) {
      manifest_ = *std::move(record);
    }
    const std::string_view key_list = reader.ReadString();
    OfferKeyList(key_list, ReadRemovedUrls(reader));
  }
}

void PublishedReplicaStore::OfferManifest(const VerifiedManifest& verified) {
  const std::function<Status()> write = OfferManifestAndPrepareWrite(verified);
  if (write == nullptr) return;
  const Status status = write();
  needs_write_ = !status.ok();
  if (needs_write_) LogWarning("cannot record the published replicas: {}", status);
}

std::function<Status()> PublishedReplicaStore::OfferManifestAndPrepareWrite(
    const VerifiedManifest& verified) {
  if (!manifest_ || manifest_->manifest.key_list != verified.manifest.key_list) {
    manifest_ = verified;
    OfferKeyList(verified.key_list_chain.front());
    needs_write_ = replicas_.serial > 0;
  }
  if (!std::exchange(needs_write_, false)) return nullptr;
  return [this, content = EncodeFile(verified)] { return WriteFiles(content); };
}

std::string PublishedReplicaStore::EncodeFile(const VerifiedManifest& verified) const {
  ByteWriter writer;
  writer.WriteString(EncodeTrustRecord(verified));
  writer.WriteString(key_list_);
  const std::string removed_urls = fmt::format("{}", fmt::join(replicas_.removed_urls, "\n"));
  writer.WriteString(removed_urls);
  writer.WriteString(ComputeHash(removed_urls).ToHex());
  return writer.TakeBytes();
}

// A mount daemon may not rename files. So two copies are overwritten in turn, and a crash can
// corrupt only one.
Status PublishedReplicaStore::WriteFiles(const std::string& content) const {
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  for (const int copy_index : {0, 1}) {
    const std::string path = fmt::format(
        "{}/{}-{}{}", directory_, trusted_root_.ToHex().substr(0, 16), copy_index, kFileSuffix);
    ZENITH_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kReadWrite));
    ZENITH_RETURN_IF_ERROR(file->WriteAt(0, content));
    ZENITH_RETURN_IF_ERROR(file->Sync());
  }
  return file_system_.SyncDirectory(directory_);
}

}  // namespace zenith
