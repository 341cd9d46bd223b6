#include "cli/key_list_change.h"

#include "origin/key_list_edits.h"

namespace zenith {
namespace {

// A revocation names the current revision, so a concurrent commit makes it start over.
constexpr int kMaxAttemptCount = 20;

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
  ZENITH_RETURN_IF_ERROR(edit(change));
  return change.new_root_key ? EncodeKeyList(change.list, *change.new_root_key, &root_key)
                             : EncodeKeyList(change.list, root_key);
}

StatusOr<int> TryToChangeKeyList(const CommitOptions& options, const KeyListEdit& edit) {
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey root_key, PrivateKey::Load(options.key_path));
  ZENITH_ASSIGN_OR_RETURN(const auto origin, OriginClient::Begin(options.client, root_key));
  const Manifest& manifest = origin->base_manifest();
  ZENITH_ASSIGN_OR_RETURN(const std::string current_list, origin->GetObject(manifest.key_list));
  const StatusOr<std::string> next_list =
      SignNextKeyList(options, edit, root_key, manifest, current_list);
  if (!next_list.ok() && options.client.publish_id.empty()) return next_list.status();
  // If the command is repeated with its `publish_id`, the edit may fail because it was applied.
  // Then send `current_list`, which the origin refuses as a conflict unless it has applied that id.
  StatusOr<int> exit_code = CommitAndPrint(
      *origin, {Operation::MakeSetKeyList(next_list.value_or(current_list))}, options.json);
  if (!next_list.ok() && absl::IsAborted(exit_code.status())) return next_list.status();
  return exit_code;
}

}  // namespace

StatusOr<int> ChangeKeyList(const CommitOptions& options, const KeyListEdit& edit) {
  for (int attempt = 1;; ++attempt) {
    StatusOr<int> exit_code = TryToChangeKeyList(options, edit);
    if (!absl::IsAborted(exit_code.status()) || attempt == kMaxAttemptCount) return exit_code;
  }
}

}  // namespace zenith
