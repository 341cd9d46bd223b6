// Which statuses the origin accepts as those of its replicas.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

// Returns the cause of a failed verification, and its remedy.
std::string_view DescribeUnsignedStatus(const OriginConfig& config) {
  if (!config.has_replica_key) {
    return "the origin has no key to verify the replica's status; put replica.pub beside the "
           "origin's --key and restart it (`zenith key generate replica.key` creates the pair)";
  }
  return "the status is not signed with the key of the origin's replica.pub; put replica.key "
         "beside the replica's --trust and restart it with a version after 0.4.0";
}

Status CheckName(const NodeRecord& record, const std::string& url, const NodeStatus& status) {
  const auto bound = record.replica_names.find(url);
  if (!status.is_signed || status.name == url || bound == record.replica_names.end() ||
      bound->second == status.name) {
    return OkStatus();
  }
  return UnauthenticatedError(
      "the status is from {}, but {} confirms at this URL; if that replica was replaced, restart "
      "its successor with --url {}",
      Quote(status.name), Quote(bound->second), url);
}

// A URL that has left the list may be bound to another replica later, so the latest epoch decides.
void LearnNames(NodeRecord& record, const NodeStatus& status) {
  const uint64_t limit = status.epoch.value_or(Epoch()).limit;
  const bool is_latest =
      limit >= record.replica_names_limit && limit > record.epoch.value_or(Epoch()).limit;
  if (is_latest) record.replica_names_limit = limit;
  for (const auto& [url, name] : status.replica_names) {
    if (is_latest || !record.replica_names.contains(url)) record.replica_names[url] = name;
  }
}

}  // namespace

// Signatures are optional only in a repository that predates them, until every confirming replica
// has signed. Only the origin's own directory, or its backup, can show that.
bool RequiresSignatures(const OriginState& state) {
  const NodeRecord& record = state.core.record;
  return (record.requires_signatures || record.role != Role::kOrigin) &&
         !state.config.allows_unverified_replicas;
}

Status CheckStatusSource(const OriginState& state, const NodeStatus& status) {
  if (status.role != kReplicaRole) return FailedPreconditionError("the node is no replica");
  if (!status.is_signed && RequiresSignatures(state)) {
    return UnauthenticatedError("{}, or else give the origin --allow-unverified-replicas",
                                DescribeUnsignedStatus(state.config));
  }
  return OkStatus();
}

void RejectImpostors(NodeRecord& record, StatusQueryResult& query) {
  for (const NodeResponse& response : query.responses) {
    if (response.status.is_signed) LearnNames(record, response.status);
  }
  for (NodeResponse& response : std::exchange(query.responses, {})) {
    std::vector<std::string>& urls = response.other_urls;
    urls.push_back(response.url);
    std::erase_if(urls, [&](const std::string& url) {
      const Status status = CheckName(record, url, response.status);
      if (!status.ok()) query.AddResult(url, status);
      return !status.ok();
    });
    if (urls.empty()) continue;
    response.url = urls.back();
    urls.pop_back();
    query.responses.push_back(std::move(response));
  }
}

Status AuthenticateReplica(OriginState& state, Transition& transition, const std::string& url,
                           const NodeStatus& status) {
  NodeRecord& record = transition.record();
  ZENITH_RETURN_IF_ERROR(CheckName(record, url, status));
  if (status.is_signed) record.replica_names[url] = status.name;
  bool& is_signed = state.is_signed_by_url.try_emplace(url, true).first->second;
  if (std::exchange(is_signed, status.is_signed) && !status.is_signed) {
    transition.Log(LogLevel::kWarning, GetSignatureWarning(state));
  }
  const size_t signed_count =
      std::ranges::count_if(state.is_signed_by_url, [](const auto& entry) { return entry.second; });
  if (signed_count == state.config.replica_urls.size() &&
      !std::exchange(record.requires_signatures, true)) {
    transition.Log(LogLevel::kInfo, "the replicas must sign their statuses from now on");
  }
  return OkStatus();
}

std::string GetSignatureWarning(const OriginState& state) {
  std::vector<std::string_view> urls;
  for (const auto& [url, is_signed] : state.is_signed_by_url) {
    if (!is_signed) urls.push_back(url);
  }
  if (urls.empty() || RequiresSignatures(state)) return "";
  return fmt::format("the confirmations of {} can be forged: {}", fmt::join(urls, ", "),
                     DescribeUnsignedStatus(state.config));
}

}  // namespace zenith::replication
