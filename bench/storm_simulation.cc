// zenith-storm-simulation: prints the result of one simulated release storm as a line of JSON.
#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>
#include <map>

#include "base/json.h"
#include "proxy/testing/storm_model.h"

namespace zenith::simulation {
namespace {

void AddOptions(CLI::App& app, StormOptions& options) {
  const auto add_positive = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_positive("--workers", options.worker_count, "");
  add_positive("--rack-size", options.rack_size, "Workers per rack");
  app.add_flag("!--no-racks", options.names_racks, "The tracker does not know the racks");
  add_positive("--proxies", options.proxy_count, "");
  app.add_option("--peer-threshold", options.peer_threshold, "As for zenith proxy");
  app.add_option("--window", options.arrival_window_s, "Seconds in which the workers arrive")
      ->check(CLI::NonNegativeNumber);
  add_positive("--proxy-mbit", options.proxy_mbit, "Of each proxy");
  app.add_option("--proxy-loss", options.proxy_loss_fraction,
                 "The fraction of packets that a busy proxy's link loses")
      ->check(CLI::Range(0.0, 0.45));
  add_positive("--start-kb", options.start_kb, "What each worker gets only from a proxy");
  add_positive("--worker-mbit", options.worker_mbit, "");
  add_positive("--oversubscription", options.rack_oversubscription, "Of a rack's uplink");
  add_positive("--lan-rtt-ms", options.round_trip_ms, "");
  add_positive("--event-delay-ms", options.event_delay_ms, "Until a worker reacts to a message");
  add_positive("--job-mb", options.job_mb, "Compressed");
  add_positive("--job-mb-per-s", options.job_mb_per_s, "How fast a job consumes blocks");
  add_positive("--lookahead-mb", options.lookahead_mb, "");
  add_positive("--run-blocks", options.mean_run_blocks, "The mean number of blocks of a fetch");
  add_positive("--variants", options.variant_count, "");
  app.add_option("--miss-fraction", options.miss_fraction, "Packs that begin with a demand miss");
  app.add_option("--fault", options.fault, "For every fifth worker, or the first proxy")
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, Fault>{{"none", Fault::kNone},
                                       {"kill-workers", Fault::kKillWorkers},
                                       {"pause-workers", Fault::kPauseWorkers},
                                       {"kill-proxy", Fault::kKillProxy},
                                       {"pause-proxy", Fault::kPauseProxy},
                                       {"block-peer-ports", Fault::kBlockPeerPorts}}));
  app.add_option("--fault-time", options.fault_time_s, "Seconds")->check(CLI::NonNegativeNumber);
  app.add_option("--design", options.design, "See journal/block-claims.md")
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, Design>{{"claims", Design::kClaims},
                                        {"no-claims", Design::kNoClaims},
                                        {"held-requests", Design::kHeldRequests}}));
  app.add_option("--seed", options.seed);
}

nlohmann::json DescribeResult(const StormResult& result) {
  const auto round = [](double value) { return std::round(value * 100) / 100; };
  const auto worker_count = static_cast<double>(result.start_times_s.size());
  const auto get_percentile = [&](double fraction) {
    if (result.start_times_s.empty()) return 0.0;
    return round(result.start_times_s[static_cast<size_t>(std::ceil(fraction * worker_count)) - 1]);
  };
  const auto divide = [&](uint64_t count) {
    return std::round(static_cast<double>(count) / worker_count);
  };
  return {
      {"p50_s", get_percentile(0.5)},
      {"p99_s", get_percentile(0.99)},
      {"max_s", get_percentile(1)},
      {"proxy_copies", round((result.proxy_bytes + result.message_bytes) / result.distinct_bytes)},
      {"message_copies", round(result.message_bytes / result.distinct_bytes)},
      {"download_ratio", round((result.proxy_bytes + result.peer_bytes) / result.needed_bytes)},
      {"far_fraction", round(result.far_peer_bytes / std::max(result.peer_bytes, 1.0))},
      {"mean_claims", divide(result.claim_count)},
      {"mean_inventories", divide(result.inventory_count)},
      {"mean_peer_requests", divide(result.peer_request_count)},
      {"mean_incomplete_responses", divide(result.incomplete_response_count)},
      {"max_worker_requests", result.max_worker_request_count},
      {"max_proxy_requests", result.max_proxy_request_count}};
}

}  // namespace
}  // namespace zenith::simulation

int main(int argc, char** argv) {
  CLI::App app("Simulates a release storm with the production scheduler and tracker");
  app.option_defaults()->always_capture_default();
  zenith::simulation::StormOptions options;
  zenith::simulation::AddOptions(app, options);
  CLI11_PARSE(app, argc, argv);
  std::cout << zenith::simulation::DescribeResult(SimulateStorm(options)) << '\n';
  return 0;
}
