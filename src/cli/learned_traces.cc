#include "cli/learned_traces.h"

#include <future>
#include <set>

#include "cli/browse_options.h"
#include "cli/commit_output.h"
#include "cli/record_output.h"
#include "trace/path_lookup.h"
#include "trace/release_map.h"
#include "trace/stored_trace.h"
#include "worker/job/mounted_path.h"

namespace zenith {
namespace {

struct TraceOptions {
  BrowseOptions browse;
  std::string path;
  std::optional<uint64_t> trace_number;
  bool json = false;
};

struct DeleteOptions {
  CommitOptions commit;
  std::string path;
  std::string digest;
  bool deletes_all = false;
};

struct TraceSelection {
  std::unique_ptr<RepositoryBrowser> browser;
  std::string path;
  TraceIndex releases;  // Those above, at and below `path`, outermost first.
};

StatusOr<TraceIndex> FetchIndex(Fetcher& fetcher) {
  const auto result = std::make_shared<std::promise<StatusOr<HttpClientResponse>>>();
  fetcher.SendRequest(
      {.url = std::string(kTracesUrlPath), .max_response_bytes = kMaxTraceMessageBytes},
      [result](StatusOr<HttpClientResponse> response) { result->set_value(std::move(response)); });
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response, result->get_future().get());
  ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), "the server offers no traces"));
  return DecodeTraceIndex(response.body);
}

StatusOr<TraceSelection> SelectReleases(TraceOptions options) {
  ZENITH_ASSIGN_OR_RETURN(TreePath path, ParseTreePath(options.path));
  std::string& target = options.browse.fetch.replica_urls.front();
  if (IsLocalTarget(target, options.browse.trusted_root != PublicKey())) {
    ZENITH_ASSIGN_OR_RETURN(const MountedPath mounted, LocateInMount(target));
    target = mounted.mount_point;
    path = JoinTreePaths(mounted.path, path);
  }
  TraceSelection selection{.path = FormatTreePath(path).substr(1)};
  ZENITH_ASSIGN_OR_RETURN(selection.browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const TraceIndex index, FetchIndex(selection.browser->fetcher()));
  for (const auto& [release, entry] : BuildReleaseMap(index)) {
    if (IsAtOrBelow(release, selection.path) || IsAtOrBelow(selection.path, release)) {
      selection.releases.push_back(entry);
    }
  }
  return selection;
}

StatusOr<TraceBundle> FetchBundle(const TraceSelection& selection, const TraceIndexEntry& entry) {
  const StatusOr<std::string> bytes = selection.browser->fetcher().GetObject(entry.bundle);
  ZENITH_RETURN_IF_ERROR(
      AddContext(bytes.status(), "cannot load the traces of " + Quote("/" + entry.release)));
  return DecodeTraceBundle(*bytes);
}

nlohmann::json DescribeTrace(const TraceSet& set, size_t trace_index) {
  const TraceSet::Member& trace = set.traces[trace_index];
  std::set<uint32_t> files;
  uint64_t byte_count = 0;
  std::string first_file;
  for (const TraceSet::Step& step : trace.steps) {
    if (step.kind != StepKind::kRead) continue;
    if (files.empty()) first_file = set.paths.GetPath(step.path_index);
    files.insert(step.path_index);
    byte_count += step.length;
  }
  return {{"id", ComputeTraceDigest(set, trace_index)},
          {"reports", trace.attributes.report_count},
          {"last_report", FormatUnixTime(trace.attributes.last_report_unix_seconds)},
          {"exact", trace.attributes.is_exact},
          {"page_exact", trace.attributes.is_page_exact},
          {"sampled", trace.attributes.is_sampled},
          {"truncated", trace.attributes.is_truncated},
          {"steps", trace.steps.size()},
          {"files", files.size()},
          {"bytes", byte_count},
          {"first_file", first_file}};
}

nlohmann::json DescribeRelease(const TraceIndexEntry& entry, const TraceBundle& bundle) {
  uint64_t object_bytes = 0;
  for (const ObjectRef& catalog : bundle.catalogs) object_bytes += catalog.size;
  for (const ObjectRef& pack : bundle.packs) object_bytes += pack.size;
  nlohmann::json release = {{"bundle", entry.bundle.hash.ToHex()},
                            {"predecessor", nullptr},
                            {"object_bytes", object_bytes},
                            {"traces", nlohmann::json::array()}};
  SetBytesMember(release, "release", "/" + entry.release);
  if (entry.predecessor) SetBytesMember(release, "predecessor", "/" + *entry.predecessor);
  for (size_t index = 0; index < bundle.set.traces.size(); ++index) {
    release["traces"].push_back(DescribeTrace(bundle.set, index));
  }
  return release;
}

std::string FormatRelease(const TraceIndexEntry& entry, const nlohmann::json& release) {
  const size_t trace_count = release["traces"].size();
  std::string line = fmt::format(
      "{}: {} trace{} in {} of packs and catalogs", QuoteIfNeeded("/" + entry.release), trace_count,
      trace_count == 1 ? "" : "s", FormatByteSize(release["object_bytes"]));
  if (entry.predecessor == entry.release) return line + ", changed in place";
  if (entry.predecessor) line += ", successor of " + QuoteIfNeeded("/" + *entry.predecessor);
  return line;
}

Status ListReleases(const TraceOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const TraceSelection selection, SelectReleases(options));
  RecordPrinter printer(options.json);
  for (const TraceIndexEntry& entry : selection.releases) {
    ZENITH_ASSIGN_OR_RETURN(const TraceBundle bundle, FetchBundle(selection, entry));
    const nlohmann::json release = DescribeRelease(entry, bundle);
    ZENITH_RETURN_IF_ERROR(options.json ? printer.PrintJson(release)
                                        : printer.PrintLine(FormatRelease(entry, release)));
  }
  return printer.Finish();
}

Status ShowRelease(const TraceOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(TraceSelection selection, SelectReleases(options));
  const size_t below_count = std::erase_if(selection.releases, [&](const TraceIndexEntry& entry) {
    return !IsAtOrBelow(selection.path, entry.release);
  });
  if (selection.releases.empty()) {
    return NotFoundError("{} is in no release that has traces{}", Quote("/" + selection.path),
                         below_count > 0 ? "; `zenith profile list` shows those below it" : "");
  }
  const TraceIndexEntry& entry = selection.releases.back();
  ZENITH_ASSIGN_OR_RETURN(const TraceBundle bundle, FetchBundle(selection, entry));
  const nlohmann::json release = DescribeRelease(entry, bundle);
  std::string text = SerializeJson(release) + "\n";
  if (const std::optional<uint64_t> number = options.trace_number) {
    if (*number == 0 || *number > bundle.set.traces.size()) {
      return InvalidArgumentError("--trace is {}, but must be from 1 to {}", *number,
                                  bundle.set.traces.size());
    }
    text = EncodeProfile(ExpandTrace(bundle.set, *number - 1).steps);
    const size_t step_count = bundle.set.traces[*number - 1].steps.size();
    if (const size_t printed_count = std::ranges::count(text, '\n') - 1;
        printed_count < step_count) {
      fmt::print(stderr, "warning: a profile holds only the first {} of the trace's {} steps\n",
                 printed_count, step_count);
    }
  } else if (!options.json) {
    constexpr std::string_view kRow = "{:>5}  {:<16}  {:>7}  {:<20}  {:<5}  {:>6}  {:>10}  {}\n";
    text = FormatRelease(entry, release) + "\n" +
           fmt::format(kRow, "TRACE", "ID", "REPORTS", "LAST REPORT", "EXACT", "FILES", "READ",
                       "FIRST FILE");
    for (int row_number = 0; const nlohmann::json& trace : release["traces"]) {
      text += fmt::format(
          kRow, ++row_number, trace["id"].get<std::string>(), trace["reports"].get<uint64_t>(),
          trace["last_report"].get<std::string>(), trace["exact"] ? "yes" : "no",
          trace["files"].get<uint64_t>(), FormatByteSize(trace["bytes"]),
          QuoteIfNeeded(trace["first_file"].get<std::string>()) +
              (trace["sampled"] ? " (sampled)" : "") + (trace["truncated"] ? " (truncated)" : ""));
    }
  }
  ZENITH_RETURN_IF_ERROR(WriteOutput(text));
  return FlushOutput();
}

StatusOr<int> DeleteTraces(const DeleteOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(options.path));
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit));
  ZENITH_ASSIGN_OR_RETURN(const auto reply, origin->DeleteTraces({path, options.digest}));
  if (reply.trace_count == 0) {
    return NotFoundError("no release at or below {} has {}; see `zenith profile list`",
                         Quote(FormatTreePath(path)),
                         options.deletes_all ? "traces" : "the trace " + Quote(options.digest));
  }
  ZENITH_RETURN_IF_ERROR(WriteOutput(
      fmt::format("deleted {} trace{}\n", reply.trace_count, reply.trace_count == 1 ? "" : "s")));
  ZENITH_RETURN_IF_ERROR(FlushOutput());
  ZENITH_ASSIGN_OR_RETURN(const bool is_current, origin->ConfirmBaseRevision());
  if (is_current) return 0;
  fmt::print(stderr, "warning: {}, and would keep its own traces\n", kUnconfirmedOriginMessage);
  return kExitUnconfirmed;
}

void DefineDeleteCommand(Command& command) {
  auto options = std::make_shared<DeleteOptions>();
  command
      .AddOption("ORIGIN_URL", options->commit.client.url,
                 "Base URL of the origin, and those of its standbys after commas")
      .SetRequired();
  command.AddOption("PATH", options->path, "A release, or a directory of releases").SetRequired();
  command.AddOption("--key", options->commit.key_path, "Private key of a publisher of PATH")
      .SetValueName("FILE")
      .SetRequired();
  AddOriginTrustOptions(command, options->commit.client.trust);
  command.AddOption("--id", options->digest, "The trace's ID, from `zenith profile show`");
  command.AddFlag("--all", options->deletes_all, "Delete every trace");
  command.SetValidator([options] {
    if (options->deletes_all == options->digest.empty()) return OkStatus();
    return InvalidArgumentError("give either --id or --all");
  });
  command.SetActionWithExitCode([options] { return DeleteTraces(*options); });
  command.AddExample("zenith profile delete http://origin:8000 /app --all --key publisher.key");
}

std::shared_ptr<TraceOptions> AddSelectionOptions(Command& command) {
  auto options = std::make_shared<TraceOptions>();
  AddBrowseSourceOptions(command, options->browse);
  command.AddOption("PATH", options->path,
                    "A path in the repository; a mounted path can stand for both URL and PATH");
  command.AddFlag("--json", options->json, "Print the result as JSON");
  return options;
}

}  // namespace

void AddLearnedTraceCommands(Command& profile) {
  Command& list = profile.AddSubcommand("list", "List the releases that have learned traces");
  list.SetAction([options = AddSelectionOptions(list)] { return ListReleases(*options); });
  list.AddExample("zenith profile list /sw/app");
  list.AddExample("zenith profile list http://replica:8000 --trust root.pub");

  Command& show = profile.AddSubcommand("show", "Show the learned traces of a release");
  const auto options = AddSelectionOptions(show);
  show.AddOption("--trace", options->trace_number, "Print the steps of this trace, as a profile");
  show.SetAction([options] { return ShowRelease(*options); });
  show.AddExample("zenith profile show /sw/app/2.1");
  show.AddExample("zenith profile show http://replica:8000 app/2.1 --trace 1 --trust root.pub");

  DefineDeleteCommand(profile.AddSubcommand("delete", "Delete learned traces at the origin"));
}

}  // namespace zenith
