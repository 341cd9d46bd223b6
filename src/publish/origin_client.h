// The publisher's side of the publish protocol: signing, sessions and retries.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/hash.h"
#include "base/signing.h"
#include "format/manifest.h"
#include "format/publish_messages.h"
#include "format/publish_request.h"
#include "publish/origin_authenticator.h"

namespace zenith {

// What a command records once, for all its clients. They begin one after the other.
struct CommandState {
  // The origin's revision when the first client began. Later changes of the paths and tags that the
  // command writes are conflicts.
  std::optional<uint64_t> start_revision;
  // The same, unless the command has since checked its content against the purges itself. After a
  // later purge, a new session sends no content: the origin cannot tell that it predates the purge.
  std::optional<uint64_t> content_revision;
  std::string publish_id;    // Of the latest client.
  uint64_t origin_rank = 0;  // See OriginSelector::GetHighestRank.
};

struct OriginClientOptions {
  std::string url;  // Or several, separated by commas: an origin and its standbys.
  // Names this change. The origin applies each id once. Empty: a random one.
  std::string publish_id;
  // Describes the arguments from which a command has selected its operations. The origin refuses
  // the same publish id with others.
  std::string arguments;
  // The paths that will be written, so that an out-of-scope path fails before any work.
  std::vector<TreePath> paths;
  // The origin refuses uploads, and checks a commit without applying it.
  bool dry_run = false;
  // How long a request is retried while the origin is unreachable, busy or recovering.
  Duration retry_timeout = std::chrono::seconds(30);
  // How long Commit waits for the replicas once the revision is durable at the origin. Unset: 30
  // seconds plus the time since Begin, because a large publish also takes long to replicate.
  std::optional<Duration> confirm_timeout;
  std::shared_ptr<CommandState> command;  // Null if this is the command's only client.
  // Makes every call return Cancelled soon.
  std::stop_token stop_token;
  OriginTrustOptions trust;
};

// One publish. Every object that it uploads or learns of is protected from garbage collection until
// it commits or is destroyed. Calls block, retry transient errors, and continue across a restart of
// the origin or a takeover. Thread-safe.
class OriginClient {
 public:
  // Takes one round trip, and one for each key list that is not recorded. Fails with
  // Unauthenticated if `key` is not in the key list or the root key is not trusted, and with
  // PermissionDenied if a path is outside its prefixes.
  static StatusOr<std::unique_ptr<OriginClient>> Begin(OriginClientOptions options,
                                                       const PrivateKey& key);

  // Ends the session at the origin, unless it has committed.
  virtual ~OriginClient() = default;

  virtual const std::string& publish_id() const = 0;
  virtual PublicKey GetSigner() const = 0;

  // The origin's manifest at the time of Begin.
  virtual const Manifest& base_manifest() const = 0;
  // See CommandState.
  virtual uint64_t GetStartRevision() const = 0;
  virtual uint64_t GetContentRevision() const = 0;

  // Replaces the session by a new one, and returns the origin's manifest at that time.
  virtual StatusOr<Manifest> FetchCurrentManifest() = 0;
  // Likewise through a second session, so that this one keeps its uploads.
  virtual StatusOr<Manifest> PeekCurrentManifest() = 0;

  // Downloads an object, such as a catalog of the base revision, and verifies it.
  virtual StatusOr<std::string> GetObject(const ObjectRef& object) = 0;

  // Downloads `size` bytes at `offset` in an object. The caller must verify them.
  virtual StatusOr<std::string> GetObjectRange(const ObjectRef& object, uint64_t offset,
                                               uint64_t size) = 0;

  // Makes one attempt to download the encoded TraceIndex.
  virtual StatusOr<std::string> GetTraceIndex() = 0;
  // Likewise for the JSON object of /status, which is not authenticated.
  virtual StatusOr<std::string> GetServerStatus() = 0;

  // Returns for each of `content_hashes`, the SHA-256 of the content of one extent, up to
  // kMaxCopyCount stored copies, the newest first. One round trip per kMaxQueryCount hashes.
  virtual StatusOr<std::vector<std::vector<Extent>>> FindContent(
      std::span<const Hash> content_hashes) = 0;

  // Returns those of `objects` that the origin lacks, in order.
  virtual StatusOr<std::vector<ObjectRef>> FindMissingObjects(
      std::span<const ObjectRef> objects) = 0;

  // Uploads packs, catalogs and extent pages, in any order, in as few requests as the limits allow.
  // The origin verifies a catalog as soon as it has what the catalog references, so upload early.
  virtual Status Upload(std::span<const UploadObject> objects) = 0;

  // Uploads `last_objects` and applies `operations` as one revision. Never returns kPending.
  // Aborted means that a change since `base_revision` (by default, that of base_manifest)
  // conflicts, and InvalidArgument that the content is malformed.
  // After Unknown, the change may or may not be committed: retry with the same publish id. After
  // any other error, nothing has changed.
  virtual StatusOr<CommitReply> Commit(std::vector<Operation> operations,
                                       std::span<const UploadObject> last_objects = {},
                                       std::optional<uint64_t> base_revision = std::nullopt) = 0;

  // For a command that has nothing to commit. Waits for up to `confirm_timeout`, and returns
  // whether base_manifest is confirmed, and was the newest confirmed revision or later at the time
  // of Begin.
  virtual StatusOr<bool> ConfirmBaseRevision() = 0;

  // Runs the origin's garbage collector with `parameters`, waits for it, and returns its report.
  // Needs a key for the whole tree.
  virtual StatusOr<std::string> CollectGarbage(std::string_view parameters) = 0;
  // Likewise for an encoded PurgeRequest.
  virtual StatusOr<std::string> Purge(std::string_view request) = 0;

  // Returns the encoded answer to an encoded IncomingLinkQuery. An origin up to 0.5.0 answers with
  // InvalidArgument.
  virtual StatusOr<std::string> FindIncomingLinks(std::string_view query) = 0;

  // Returns how long the origin has run since it committed base_manifest, or 0 after a later
  // commit. An origin up to 0.4.0 answers with InvalidArgument.
  virtual StatusOr<uint64_t> FetchHeadAgeMilliseconds() = 0;

  // Deletes learned traces, and returns their number. Needs a key that may write `message.path`.
  virtual StatusOr<DeleteTracesReply> DeleteTraces(const DeleteTracesMessage& message) = 0;
};

// Whether the client has refused or lost a change because it had to begin another session, whose
// origin has another revision, as after a takeover. What the command has decided on base_manifest
// may then be wrong, so it must decide again with a new client and the same publish id, or fail.
bool IsDecisionOutdated(const Status& error);

// Returns the kUnknown error of a commit with `publish_id` whose outcome `cause` has hidden.
Status MakeUnknownOutcomeError(const Status& cause, std::string_view publish_id);

}  // namespace zenith
