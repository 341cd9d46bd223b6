#include "format/signed_timestamp.h"

#include <algorithm>

#include "format/signed_text.h"

namespace zenith {
namespace {

using std::chrono::seconds;

constexpr std::string_view kKind = "zenith-timestamp";
constexpr uint64_t kFormatVersion = 1;
// A timestamp passes up to three tiers, and may then stay in an HTTP cache for half a lifetime.
constexpr int kIntervalsPerLifetime = 6;
constexpr seconds kMaxInterval{10};
constexpr seconds kReplacementDelay = 3 * kMaxInterval;

}  // namespace

std::string EncodeTimestamp(std::string_view manifest_bytes, int64_t issue_unix_seconds,
                            const PrivateKey& signing_key) {
  SignedTextWriter writer(kKind, kFormatVersion);
  writer.AddObjectRef("manifest", MakeObjectRef(manifest_bytes));
  writer.AddLine("issued {}", issue_unix_seconds);
  return writer.Sign({&signing_key});
}

StatusOr<SignedTimestamp> VerifyTimestamp(std::string_view bytes, std::string_view manifest_bytes,
                                          const KeyList& key_list) {
  ZENITH_ASSIGN_OR_RETURN(
      auto reader, SignedTextReader::Parse(bytes, kKind, kFormatVersion, kMaxTimestampBytes));
  SignedTimestamp timestamp{.manifest = reader.GetObjectRef("manifest"),
                            .issue_unix_seconds = static_cast<int64_t>(reader.GetNumber("issued")),
                            .bytes = std::string(bytes)};
  ZENITH_RETURN_IF_ERROR(reader.status());
  if (timestamp.manifest != MakeObjectRef(manifest_bytes)) {
    return FailedPreconditionError("the timestamp names another manifest");
  }
  if (!key_list.HasSigningKey(reader.signers().front())) {
    return UnauthenticatedError("the timestamp is signed by {}, which key list {} does not permit",
                                reader.signers().front().ToHex(), key_list.number);
  }
  return timestamp;
}

seconds GetTimestampInterval(seconds lifetime) {
  return std::clamp(lifetime / kIntervalsPerLifetime, seconds(1), kMaxInterval);
}

bool TimestampSelector::OfferTimestamp(SignedTimestamp timestamp, MonotonicTime now) {
  const bool was_offered = offered_times_.Contains(timestamp.issue_unix_seconds);
  offered_times_.InsertOrAssign(timestamp.issue_unix_seconds, {});
  if (newest_ && newest_->manifest == timestamp.manifest) {
    const bool is_later = timestamp.issue_unix_seconds > newest_->issue_unix_seconds;
    if (was_offered || (!is_later && now - receive_time_ < kReplacementDelay)) return false;
  }
  newest_ = std::move(timestamp);
  receive_time_ = now;
  return true;
}

}  // namespace zenith
