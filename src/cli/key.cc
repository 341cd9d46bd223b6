#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/browse_options.h"
#include "cli/client_options.h"
#include "cli/key_list_change.h"
#include "cli/record_output.h"
#include "fetch/latest_manifest.h"
#include "origin/initialize.h"
#include "origin/key_list_edits.h"

namespace zenith {
namespace {

struct KeyOptions {
  CommitOptions commit;
  std::string key;
  std::string new_key;
  std::string publisher_name;
  std::vector<std::string> prefixes;
  bool is_signing_key = false;
  std::optional<uint64_t> last_valid_revision;
};

using KeyEdit = Status (*)(const KeyOptions& options, KeyListChange& change);

// `text` is a key in hexadecimal, the name of a publisher with one key, or a key file.
StatusOr<PublicKey> ResolveKey(const KeyList& list, const std::string& text) {
  if (StatusOr<PublicKey> key = PublicKey::FromHex(text); key.ok()) return key;
  const auto name_count = std::ranges::count(list.publisher_keys, text, &PublisherKey::name);
  if (name_count == 1)
    return std::ranges::find(list.publisher_keys, text, &PublisherKey::name)->key;
  if (name_count > 1) {
    return InvalidArgumentError("publisher {} has {} keys; name one of them", Quote(text),
                                name_count);
  }
  if (const StatusOr<PrivateKey> key = PrivateKey::Load(text); key.ok()) return key->public_key();
  StatusOr<PublicKey> key = PublicKey::Load(text);
  if (!absl::IsNotFound(key.status())) return key;
  return NotFoundError("{} is neither a key file nor a publisher in `zenith key list`",
                       Quote(text));
}

Status ValidateAddOptions(const KeyOptions& options) {
  if (options.is_signing_key ? !options.publisher_name.empty() || !options.prefixes.empty()
                             : options.publisher_name.empty() || options.prefixes.empty()) {
    return InvalidArgumentError("give either --signing, or --publisher NAME and --prefix PATH");
  }
  return OkStatus();
}

Status EditForAdd(const KeyOptions& options, KeyListChange& change) {
  ZENITH_ASSIGN_OR_RETURN(const PublicKey key, ResolveKey(change.list, options.key));
  if (options.is_signing_key) return AddSigningKey(change.list, key);
  PublisherKey publisher{key, options.publisher_name, {}};
  for (const std::string& prefix : options.prefixes) {
    if (prefix.empty()) return InvalidArgumentError("--prefix is empty; the whole tree is /");
    ZENITH_ASSIGN_OR_RETURN(publisher.prefixes.emplace_back(), ParseTreePath(prefix));
  }
  return AddPublisherKey(change.list, std::move(publisher));
}

Status EditForRevoke(const KeyOptions& options, KeyListChange& change) {
  ZENITH_ASSIGN_OR_RETURN(const PublicKey key, ResolveKey(change.list, options.key));
  return RevokeKey(change.list, key, options.last_valid_revision.value_or(change.revision));
}

Status EditForRotate(const KeyOptions& options, KeyListChange& change) {
  ZENITH_ASSIGN_OR_RETURN(const PublicKey old_key, ResolveKey(change.list, options.key));
  if (old_key == change.list.root_key) {
    ZENITH_ASSIGN_OR_RETURN(const PrivateKey new_root_key, PrivateKey::Load(options.new_key));
    change.new_root_key = new_root_key;
    return ReplaceRootKey(change.list, new_root_key.public_key());
  }
  ZENITH_ASSIGN_OR_RETURN(const PublicKey new_key, ResolveKey(change.list, options.new_key));
  if (!change.list.HasSigningKey(old_key))
    return ReplacePublisherKey(change.list, old_key, new_key);
  ZENITH_RETURN_IF_ERROR(AddSigningKey(change.list, new_key));
  return RevokeKey(change.list, old_key, options.last_valid_revision.value_or(change.revision));
}

std::shared_ptr<KeyOptions> DefineKeyChange(Command& command, KeyEdit edit) {
  auto options = std::make_shared<KeyOptions>();
  AddCommitOptions(command, options->commit, "The private root key");
  command
      .AddOption("KEY_NAME", options->key,
                 "A key file, a key in hexadecimal, or a publisher's name")
      .SetRequired();
  if (edit != EditForAdd) {
    command.AddOption(
        "--after", options->last_valid_revision,
        "Void what a signing key signed after this revision (default: the last one issued)");
  }
  command.SetActionWithExitCode(
      [options, edit] { return ChangeKeyList(options->commit, std::bind_front(edit, *options)); });
  return options;
}

nlohmann::json DescribeKeys(const KeyList& list) {
  nlohmann::json keys = nlohmann::json::array();
  keys.push_back({{"role", "root"}, {"key", list.root_key.ToHex()}});
  for (const PublicKey& key : list.signing_keys) {
    keys.push_back({{"role", "signing"}, {"key", key.ToHex()}});
  }
  for (const RevokedSigningKey& revoked : list.revoked_signing_keys) {
    keys.push_back({{"role", "revoked"},
                    {"key", revoked.key.ToHex()},
                    {"after", revoked.last_valid_revision}});
  }
  for (const PublisherKey& publisher : list.publisher_keys) {
    std::vector<std::string> prefixes(publisher.prefixes.size());
    std::ranges::transform(publisher.prefixes, prefixes.begin(), FormatTreePath);
    keys.push_back({{"role", "publisher"},
                    {"key", publisher.key.ToHex()},
                    {"name", publisher.name},
                    {"prefixes", prefixes}});
  }
  return keys;
}

Status ListKeys(const BrowseOptions& options, bool json) {
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, CreateSourceFetcher(options));
  ZENITH_ASSIGN_OR_RETURN(
      const VerifiedManifest verified,
      FetchLatestManifest(*fetcher, options.trusted_root, {.bypass_cache = true}));
  RecordPrinter printer(json);
  for (const nlohmann::json& key : DescribeKeys(verified.key_list)) {
    std::string line = fmt::format("{:<9} {}", key.value("role", ""), key.value("key", ""));
    for (const char* member : {"after", "name", "prefixes"}) {
      if (key.contains(member)) line += fmt::format(" {}={}", member, SerializeJson(key[member]));
    }
    ZENITH_RETURN_IF_ERROR(json ? printer.PrintJson(key) : printer.PrintLine(line));
  }
  return printer.Finish();
}

void DefineLocalCommands(Command& command) {
  Command& generate = command.AddSubcommand("generate", "Create a key pair, NAME.key and NAME.pub");
  auto path = std::make_shared<std::string>();
  generate.AddOption("FILE", *path, "Path of the new private key").SetRequired();
  generate.AddExample("zenith key generate alice.key");
  generate.SetAction([path]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(const PrivateKey key, GenerateKeyFiles(*path));
    fmt::print("created {} and {}: {}\n", *path, MakePublicKeyPath(*path),
               key.public_key().ToHex());
    return OkStatus();
  });

  Command& list = command.AddSubcommand("list", "Print the verified key list");
  auto options = std::make_shared<std::pair<BrowseOptions, bool>>();
  AddSourceOptions(list, options->first.fetch, options->first.trusted_root);
  list.AddFlag("--json", options->second, "Print a JSON array of keys");
  list.AddExample("zenith key list http://replica:8000 --trust root.pub");
  list.SetAction([options] { return ListKeys(options->first, options->second); });
}

void DefineKeyCommand(Command& command) {
  DefineLocalCommands(command);

  Command& add =
      command.AddSubcommand("add", "Add a signing key, or add or change a publisher key");
  const std::shared_ptr<KeyOptions> added = DefineKeyChange(add, EditForAdd);
  add.AddOption("--publisher", added->publisher_name, "Name of the publisher in the log")
      .SetValueName("NAME");
  add.AddOption("--prefix", added->prefixes,
                "Path that the publisher may write; / is the whole tree")
      .SetValueName("PATH");
  add.AddFlag("--signing", added->is_signing_key, "The key signs manifests");
  add.SetValidator([added] { return ValidateAddOptions(*added); });
  add.AddExample(
      "zenith key add http://origin:8000 alice.pub --publisher alice --prefix /gcc --key root.key");

  Command& revoke = command.AddSubcommand("revoke", "Revoke a publisher key or a signing key");
  DefineKeyChange(revoke, EditForRevoke);
  revoke.AddExample("zenith key revoke http://origin:8000 alice --key root.key");

  Command& rotate =
      command.AddSubcommand("rotate", "Replace a publisher key, a signing key or the root key");
  const std::shared_ptr<KeyOptions> rotated = DefineKeyChange(rotate, EditForRotate);
  rotate
      .AddOption("NEW_KEY", rotated->new_key,
                 "Its replacement; for the root key, a private key file")
      .SetRequired();
  rotate.AddExample("zenith key rotate http://origin:8000 signing.pub next.pub --key root.key");
  rotate.AddExample("zenith key rotate http://origin:8000 root.pub root2.key --key root.key");
}

const CommandRegistration kRegistration("key", "Create, list, add, rotate and revoke keys",
                                        DefineKeyCommand);

}  // namespace
}  // namespace zenith
