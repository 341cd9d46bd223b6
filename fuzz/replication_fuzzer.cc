// Decodes node records, statuses and copy requests. A record also gets a valid checksum, so that
// mutations reach the code behind it.
#include "replication/copy_request.h"
#include "replication/node_record.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace zenith;
  using namespace zenith::replication;
  const std::string_view input(data, size);
  DecodeNodeStatus(input, "").IgnoreError();
  DecodeCopyRequest(input).IgnoreError();
  DecodeNodeRecord(input).IgnoreError();
  const std::string_view body = input.substr(input.find('\n') + 1);
  const auto decoded =
      DecodeNodeRecord(fmt::format("zenith-epoch-record 1 {}\n{}", ComputeHash(body), body));
  if (decoded.ok()) {
    ZENITH_CHECK(DecodeNodeRecord(EncodeNodeRecord(decoded->record))->record == decoded->record);
  }
  return 0;
}
