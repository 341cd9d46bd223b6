// Decodes the input as every message of the publish protocol. What decodes must survive a round
// trip.
#include <algorithm>

#include "format/publish_messages.h"
#include "format/publish_request.h"
#include "origin/purge/purge_messages.h"

namespace zenith {
namespace {

template <typename Message>
void CheckMessage(StatusOr<Message> (*decode)(std::string_view), std::string_view input) {
  const StatusOr<Message> message = decode(input);
  if (message.ok()) ZENITH_CHECK(decode(EncodeMessage(*message)).value() == *message);
}

void CheckInput(std::string_view input) {
  // The whole envelope is parsed before its signature is checked.
  DecodePublishRequest(input).IgnoreError();
  if (const StatusOr<ChangeSet> change_set = DecodeChangeSet(input); change_set.ok()) {
    ZENITH_CHECK(DecodeChangeSet(EncodeChangeSet(*change_set)).value() == *change_set);
    const bool has_only_messages =
        std::ranges::count(change_set->operations, Operation::Type::kSetMessage,
                           &Operation::type) == std::ssize(change_set->operations);
    ZENITH_CHECK(DescribeChangeSet(*change_set).empty() == has_only_messages);
  }
  DecodePurgeReport(input).IgnoreError();
  if (const StatusOr<PurgeRequest> request = DecodePurgeRequest(input); request.ok()) {
    ContainsFingerprint(input, request->fingerprints);
    ZENITH_CHECK(DecodePurgeRequest(EncodePurgeRequest(*request)).value().fingerprints.hashes() ==
                 request->fingerprints.hashes());
  }
  CheckMessage(DecodeBeginMessage, input);
  CheckMessage(DecodeBeginReply, input);
  CheckMessage(DecodeQueryMessage, input);
  CheckMessage(DecodeQueryReply, input);
  CheckMessage(DecodeCommitReply, input);
  CheckMessage(DecodeCollectReply, input);
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  zenith::CheckInput({data, size});
  return 0;
}
