// The signed envelope of every request of the publish protocol. See docs/publish-protocol.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/signing.h"
#include "format/object_ref.h"

namespace zenith {

// Requests are POSTed to this path below the origin's URL.
inline constexpr std::string_view kPublishUrlPath = "/publish";
// On every response of the origin to such a request: the result of ComputeResponseChecksum.
inline constexpr std::string_view kResponseChecksumHeader = "Zenith-Checksum";
// Likewise, the result of SignResponse. Origins up to 0.3.0 omit it.
inline constexpr std::string_view kResponseSignatureHeader = "Zenith-Signature";
inline constexpr size_t kMaxResponseSignatureCount = 8;
// On a request: the origin's revision when the command began, which may precede the session. It can
// only add conflicts. Publishers up to 0.4.0 omit it.
inline constexpr std::string_view kStartRevisionHeader = "Zenith-Start-Revision";
// On a commit: a hash of the command's arguments that its recorded operations do not show. It can
// only add refusals of a repeated publish id. Publishers up to 0.5.0 omit it.
inline constexpr std::string_view kArgumentsHeader = "Zenith-Arguments";

// The origin answers with this code if it does not know the session, as after a restart. The client
// then begins another one with the same publish id.
inline constexpr StatusCode kUnknownSessionCode = StatusCode::kOutOfRange;

inline constexpr size_t kSessionIdBytes = 16;
inline constexpr size_t kMaxUploadObjectCount = 16384;
inline constexpr size_t kMaxUploadBytes = 64 << 20;  // Of the objects in one request.
inline constexpr size_t kMaxPublishMessageBytes = 8 << 20;
inline constexpr size_t kMaxPurgeMessageBytes = 24 << 20;  // Such a request has no objects.
inline constexpr size_t kMaxPublishRequestBytes =
    kMaxUploadBytes + kMaxPublishMessageBytes + (1 << 20);

struct UploadObject {
  // The origin starts to verify a catalog when it arrives, and other objects through the catalogs
  // that reference them.
  enum class Kind : uint8_t { kPack = 1, kCatalog = 2, kExtentPage = 3 };

  Kind kind = Kind::kPack;
  ObjectRef ref;
  std::string_view bytes;  // Not owned.

  bool operator==(const UploadObject&) const = default;
};

struct PublishRequest {
  enum class Type : uint8_t {
    kBegin = 1,           // BeginMessage, answered by BeginReply.
    kQuery = 2,           // QueryMessage, answered by QueryReply.
    kUpload = 3,          // No message and no reply.
    kCommit = 4,          // ChangeSet, answered by CommitReply.
    kAbort = 5,           // No message and no reply.
    kCollectGarbage = 6,  // The collector's parameters, answered by CollectReply.
    kDeleteTraces = 7,    // DeleteTracesMessage, answered by DeleteTracesReply.
    kPurge = 8,           // PurgeRequest, answered by CollectReply.
    kGetHeadAge = 9,      // A revision number, answered by milliseconds, both in decimal.
    kConfirmStart = 10,   // No message, answered by a CommitReply for the session's first revision.
    kFindLinks = 11,      // IncomingLinkQuery, answered by CollectReply.
  };

  Type type = Type::kBegin;
  // From BeginReply; in a kBegin request, random bytes. The origin accepts each pair of
  // `session_id` and `sequence_number` once, so every retry has a new number.
  std::string session_id;
  uint64_t sequence_number = 0;
  std::string message;
  std::vector<UploadObject> objects;  // Only with kUpload and kCommit.

  bool operator==(const PublishRequest&) const = default;
};

struct SignedPublishRequest {
  PublicKey signer;
  PublishRequest request;
};

// The signature covers the objects through their hashes, so their bytes are not hashed again.
std::string EncodePublishRequest(const PublishRequest& request, const PrivateKey& key);

// Verifies the signature, but neither who the signer is nor that the objects match their hashes.
// The objects of the result point into `bytes`.
StatusOr<SignedPublishRequest> DecodePublishRequest(std::string_view bytes);

// This many bytes at the start of an encoded request hold its signer, session and sequence number.
inline constexpr size_t kRequestIdentityBytes = 128;

// Ties a response to its request, so that a corrupt, cached or misrouted response, or one from a
// gateway, is never taken for the origin's answer. It is no signature.
std::string ComputeResponseChecksum(std::string_view request_bytes, StatusCode code,
                                    std::string_view response_body);

// Hashes the whole request, so that the refusal of an altered copy does not pass for its refusal.
// Of an upload, which changes no revision, it hashes only kRequestIdentityBytes.
Hash ComputeRequestHash(std::string_view request_bytes);

// Returns the signatures of the first kMaxResponseSignatureCount of `keys`.
std::string SignResponse(const Hash& request_hash, std::string_view checksum,
                         std::span<const PrivateKey> keys);

struct ResponseSignatures {
  bool IsSignedByAny(std::span<const PublicKey> keys) const;

  Hash request_hash;
  std::string checksum;
  std::string header;  // The value of kResponseSignatureHeader, or empty.
};

}  // namespace zenith
