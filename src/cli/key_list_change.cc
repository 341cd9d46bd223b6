#include "cli/key_list_change.h"

#include <algorithm>

#include "http/url.h"
#include "origin/key_list_edits.h"
#include "publish/origin_selector.h"
#include "replica/status_query.h"

namespace zenith {
namespace {

// A revocation names the current revision, so a concurrent commit makes it start over.
constexpr int kMaxAttemptCount = 20;

// An origin that has recovered skips numbers which workers may have seen. It refuses a revocation
// after its next revision, so a forged status cannot spare later forgeries.
StatusOr<uint64_t> FetchLastIssuedRevision(const OriginClientOptions& options,
                                           const Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const std::string url, FindCurrentOrigin(options.url));
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  const StatusOr<NodeStatus> status = FetchNodeStatus(*http, url, {}, options.stop_token);
  ZENITH_RETURN_IF_ERROR(AddContext(status.status(), "cannot read the origin's next revision"));
  return std::max(manifest.revision + 1, status->epoch.value_or(Epoch()).first_revision) - 1;
}

// Returns the signed successor of `current_list`, the key list of `manifest`.
StatusOr<std::string> SignNextKeyList(const CommitOptions& options, const KeyListEdit& edit,
                                      const PrivateKey& root_key, const Manifest& manifest,
                                      std::string_view current_list) {
  ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(current_list));
  // This also proves that the list is genuine, since its root key has signed it.
  if (list.root_key != root_key.public_key()) {
    return PermissionDeniedError("{} is not the current root key of repository {}",
                                 Quote(options.key_path), list.repository_name);
  }
  KeyListChange change{MakeNextKeyList(list, manifest.key_list), manifest.revision, std::nullopt};
  KeyListChange repeated_change = change;
  ZENITH_RETURN_IF_ERROR(edit(change));
  const auto& revoked_keys = change.list.revoked_signing_keys;
  if (revoked_keys != list.revoked_signing_keys &&
      revoked_keys.back().last_valid_revision == manifest.revision) {
    ZENITH_ASSIGN_OR_RETURN(repeated_change.revision,
                            FetchLastIssuedRevision(options.client, manifest));
    ZENITH_RETURN_IF_ERROR(edit(repeated_change));
    change = std::move(repeated_change);
  }
  return change.new_root_key ? EncodeKeyList(change.list, *change.new_root_key, &root_key)
                             : EncodeKeyList(change.list, root_key);
}

// Returns `list` without what differs between two runs of the same edit.
KeyList NormalizeKeyList(KeyList list) {
  list = MakeNextKeyList(std::move(list), {});
  list.number = 0;
  list.replicas.serial = 0;
  std::ranges::sort(list.publisher_keys, {}, &PublisherKey::key);
  std::ranges::sort(list.replicas.removed_urls);
  return list;
}

// Returns whether `edit` turns `list` into `successor`, or nullopt if what it adds is already in
// `list`, or what it removes is absent.
std::optional<bool> DoesEditProduce(const KeyListEdit& edit, const KeyList& list,
                                    const KeyList& successor) {
  KeyListChange change{list};
  if (!successor.revoked_signing_keys.empty()) {
    change.revision = successor.revoked_signing_keys.back().last_valid_revision;
  }
  const Status status = edit(change);
  if (absl::IsNotFound(status) || absl::IsAlreadyExists(status)) return std::nullopt;
  return status.ok() && NormalizeKeyList(std::move(change.list)) == NormalizeKeyList(successor);
}

// Returns whether `current` still has the keys that `successor` has added to `list`.
bool HasAddedKeys(const KeyList& current, const KeyList& list, const KeyList& successor) {
  const auto is_signing_key_kept = [&](const PublicKey& key) {
    return list.HasSigningKey(key) || current.HasSigningKey(key);
  };
  const auto is_publisher_kept = [&](const PublisherKey& publisher) {
    return list.FindPublisher(publisher.key) != nullptr ||
           current.FindPublisher(publisher.key) != nullptr;
  };
  return (successor.root_key == list.root_key || successor.root_key == current.root_key) &&
         std::ranges::all_of(successor.signing_keys, is_signing_key_kept) &&
         std::ranges::all_of(successor.publisher_keys, is_publisher_kept);
}

// Returns whether `edit` has produced one of the repository's key lists, and is still in effect.
// The origin cannot tell: it describes all key changes alike, and a repeated one sends another
// list.
StatusOr<bool> IsEditInEffect(OriginClient& origin, const KeyListEdit& edit) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, origin.FetchCurrentManifest());
  KeyList current;
  std::optional<KeyList> successor;
  bool is_in_effect = false;
  const auto visit = [&](const KeyList& list) {
    if (!successor && DoesEditProduce(edit, list, list) == false) return false;
    if (!successor) current = list;
    is_in_effect = successor && DoesEditProduce(edit, list, *successor) == true &&
                   HasAddedKeys(current, list, *successor);
    successor = list;
    return !is_in_effect;
  };
  ZENITH_RETURN_IF_ERROR(
      VisitKeyLists(std::bind_front(&OriginClient::GetObject, &origin), manifest.key_list, visit));
  return is_in_effect;
}

Status CompareWithAppliedChange(OriginClient& origin, const KeyListEdit& edit,
                                const CommitReply& reply) {
  const StatusOr<bool> is_in_effect = IsEditInEffect(origin, edit);
  if (!is_in_effect.ok())
    return MakeUnknownOutcomeError(is_in_effect.status(), origin.publish_id());
  if (*is_in_effect) return OkStatus();
  return AlreadyExistsError(
      "publish id {} already names revision {}, but the key list does not have this change; "
      "nothing was changed; use a new --publish-id",
      origin.publish_id(), reply.revision);
}

StatusOr<int> TryToChangeKeyList(CommitOptions options, const KeyListEdit& edit) {
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey root_key, PrivateKey::Load(options.key_path));
  options.client.trust.list_next_signing_keys = [&edit](const KeyList& list) {
    KeyListChange change{list};
    return edit(change).ok() ? change.list.signing_keys : list.signing_keys;
  };
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options));
  const Manifest& manifest = origin->base_manifest();
  ZENITH_ASSIGN_OR_RETURN(const std::string current_list, origin->GetObject(manifest.key_list));
  const StatusOr<std::string> next_list =
      SignNextKeyList(options, edit, root_key, manifest, current_list);
  if (!next_list.ok() && options.client.publish_id.empty()) return next_list.status();
  // If the command is repeated with its `publish_id`, the edit may fail because it was applied.
  // Then send `current_list`, which the origin refuses as a conflict unless it has applied that id.
  const StatusOr<CommitReply> reply =
      origin->Commit({Operation::MakeSetKeyList(next_list.value_or(current_list))});
  if (!next_list.ok() && absl::IsAborted(reply.status())) return next_list.status();
  ZENITH_RETURN_IF_ERROR(reply.status());
  if (reply->needs_comparison) {
    ZENITH_RETURN_IF_ERROR(CompareWithAppliedChange(*origin, edit, *reply));
  }
  return PrintCommitResult(*reply, origin->publish_id(), options.json);
}

}  // namespace

StatusOr<int> ChangeKeyList(const CommitOptions& options, const KeyListEdit& edit) {
  CommitOptions repeated_options = options;
  return RunAttempts(repeated_options, [&] {
    for (int attempt = 1;; ++attempt) {
      StatusOr<int> exit_code = TryToChangeKeyList(repeated_options, edit);
      if (!absl::IsAborted(exit_code.status()) || attempt == kMaxAttemptCount) return exit_code;
    }
  });
}

}  // namespace zenith
