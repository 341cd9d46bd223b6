#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "format/publish_messages.h"
#include "format/publish_request.h"

namespace zenith {
namespace {

const PrivateKey& GetKey() {
  static const PrivateKey kKey = PrivateKey::FromSeed(std::string(kKeySize, 'p'));
  return kKey;
}

ChangeSet MakeChangeSet() {
  return {41,
          {Operation::MakePut({"gcc", "14\n\xff"}, MakeObjectRef("root catalog")),
           Operation::MakeOverlay({}, MakeObjectRef("overlay")), Operation::MakeRemove({"old"}),
           Operation::MakeCopy({"a"}, {"b", "c"}, std::nullopt, false),
           Operation::MakeCopy({"a"}, {"a"}, 0, true), Operation::MakeSetTag("v1", 7, false),
           Operation::MakeSetTag("v2", std::nullopt, true), Operation::MakeRemoveTag("v0"),
           Operation::MakeSetKeyList("key list"), Operation::MakeExpireRevisions({1, 300})}};
}

QueryReply MakeQueryReply() {
  const BlockRef first{MakeObjectRef("a pack of two blocks"), 0, 10, 300, ComputeHash("first")};
  const BlockRef second{first.pack, 10, 10, 10, ComputeHash("second")};
  return {{{{first, 0, 200}, {second, 1, 9}}, {}, {{first, 200, 100}}}, {true, false}};
}

PublishRequest MakeRequest() {
  return {PublishRequest::Type::kCommit,
          std::string(kSessionIdBytes, 's'),
          300,
          EncodeChangeSet(MakeChangeSet()),
          {{UploadObject::Kind::kPack, MakeObjectRef("pack"), "pack"},
           {UploadObject::Kind::kCatalog, MakeObjectRef("catalog"), "catalog"}}};
}

// Checks the golden file, and that no truncation or extension of it decodes.
template <typename Message>
void ExpectStableFormat(const std::string& name, const Message& message, const std::string& encoded,
                        StatusOr<Message> (*decode)(std::string_view)) {
  SCOPED_TRACE(name);
  const std::string golden = LoadGoldenFile(name, encoded);
  EXPECT_EQ(golden, encoded);
  ASSERT_OK_AND_ASSIGN(const Message decoded, decode(golden));
  EXPECT_EQ(decoded, message);
  for (size_t size = 0; size < golden.size(); ++size) {
    EXPECT_FALSE(decode(golden.substr(0, size)).ok()) << size;
  }
  EXPECT_FALSE(decode(golden + '\0').ok());
}

template <typename Message>
void ExpectStableMessage(const std::string& name, const Message& message,
                         StatusOr<Message> (*decode)(std::string_view)) {
  ExpectStableFormat(name, message, EncodeMessage(message), decode);
}

TEST(PublishProtocolTest, MessagesMatchTheirGoldenFiles) {
  const ChangeSet merge{41,
                        {Operation::MakeMerge({"app"}, MakeObjectRef("edited")),
                         Operation::MakeSetMessage("Fix a crash")}};
  ExpectStableFormat("change-set-merge-v1", merge, EncodeChangeSet(merge), DecodeChangeSet);
  ExpectStableFormat("change-set-v1", MakeChangeSet(), EncodeChangeSet(MakeChangeSet()),
                     DecodeChangeSet);
  ExpectStableMessage("publish-begin-v1", BeginMessage{"id-1", true, {{}, {"a", "b"}}},
                      DecodeBeginMessage);
  ExpectStableMessage("publish-begin-reply-v1",
                      BeginReply{std::string(kSessionIdBytes, 's'), "manifest"}, DecodeBeginReply);
  ExpectStableMessage("publish-query-v1", QueryMessage{{ComputeHash("a")}, {MakeObjectRef("b")}},
                      DecodeQueryMessage);
  ExpectStableMessage("publish-query-reply-v1", MakeQueryReply(), DecodeQueryReply);
  ExpectStableMessage("publish-commit-reply-v1",
                      CommitReply{CommitReply::State::kConfirmed, 42, true, false},
                      DecodeCommitReply);
  ExpectStableMessage("publish-collect-reply-v1", CollectReply{true, "report"}, DecodeCollectReply);
  ExpectStableMessage("publish-delete-traces-v1", DeleteTracesMessage{{"app"}, "0123456789abcdef"},
                      DecodeDeleteTracesMessage);
  ExpectStableMessage("publish-delete-traces-reply-v1", DeleteTracesReply{2},
                      DecodeDeleteTracesReply);
}

TEST(PublishProtocolTest, RequestMatchesItsGoldenFile) {
  const std::string encoded = EncodePublishRequest(MakeRequest(), GetKey());
  const std::string golden = LoadGoldenFile("publish-request-v1", encoded);
  EXPECT_EQ(golden, encoded);
  ASSERT_OK_AND_ASSIGN(const SignedPublishRequest decoded, DecodePublishRequest(golden));
  EXPECT_EQ(decoded.signer, GetKey().public_key());
  EXPECT_EQ(decoded.request, MakeRequest());
}

TEST(PublishProtocolTest, EveryChangedByteFailsTheSignatureOrAnObjectHash) {
  const std::string encoded = EncodePublishRequest(MakeRequest(), GetKey());
  for (size_t i = 0; i < encoded.size(); ++i) {
    std::string changed = encoded;
    changed[i] ^= 1;
    const StatusOr<SignedPublishRequest> decoded = DecodePublishRequest(changed);
    if (!decoded.ok()) continue;
    EXPECT_TRUE(std::ranges::any_of(decoded->request.objects, [](const UploadObject& object) {
      return !VerifyObject(object.ref, object.bytes).ok();
    })) << i;
  }
}

TEST(PublishProtocolTest, ChangeSetRejectsInvalidNamesAndNoOperations) {
  using namespace std::string_literals;
  for (const std::string& name : {""s, "."s, ".."s, "a/b"s, "a\0b"s, std::string(256, 'x')}) {
    EXPECT_FALSE(DecodeChangeSet(EncodeChangeSet({0, {Operation::MakeRemove({"a", name})}})).ok());
  }
  EXPECT_FALSE(DecodeChangeSet(EncodeChangeSet({})).ok());
}

TEST(PublishProtocolTest, QueryReplyRejectsAnExtentOutsideItsBlock) {
  QueryReply reply = MakeQueryReply();
  reply.copies[0][0].length = 301;
  EXPECT_FALSE(DecodeQueryReply(EncodeMessage(reply)).ok());
}

TEST(PublishProtocolTest, ResponseChecksumDependsOnRequestCodeAndBody) {
  PublishRequest request = MakeRequest();
  const std::string first = EncodePublishRequest(request, GetKey());
  ++request.sequence_number;
  const std::string second = EncodePublishRequest(request, GetKey());
  const std::string checksum = ComputeResponseChecksum(first, StatusCode::kOk, "body");
  EXPECT_NE(checksum, ComputeResponseChecksum(second, StatusCode::kOk, "body"));
  EXPECT_NE(checksum, ComputeResponseChecksum(first, StatusCode::kAborted, "body"));
  EXPECT_NE(checksum, ComputeResponseChecksum(first, StatusCode::kOk, "bodz"));
}

TEST(PublishProtocolTest, DescriptionNamesEveryOperationWithinItsLimit) {
  EXPECT_EQ(DescribeChangeSet(MakeChangeSet()),
            "publish /gcc/14\n\xff; overlay /; remove /old; copy /a to /b/c; roll back /a to "
            "revision 0; tag revision 7 as v1; tag v2; remove tag v0; change keys; expire 2 "
            "revisions");
  const ChangeSet long_change{0, std::vector(1000, Operation::MakeRemove({"name"}))};
  EXPECT_EQ(DescribeChangeSet(long_change).size(), 800);
}

}  // namespace
}  // namespace zenith
