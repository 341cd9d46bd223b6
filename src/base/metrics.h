// The process's Prometheus metrics. Thread-safe. Names start with "zenith_".
//
// A lookup takes a lock, so keep the returned reference, which stays valid until the process ends:
//   static Counter& requests = GetCounter("zenith_proxy_requests_total", "Requests served.");
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <string>

namespace zenith {

using prometheus::Counter;
using prometheus::Gauge;
using prometheus::Histogram;
using MetricLabels = std::map<std::string, std::string>;

Counter& GetCounter(const std::string& name, const std::string& help,
                    const MetricLabels& labels = {});
Gauge& GetGauge(const std::string& name, const std::string& help, const MetricLabels& labels = {});
// Observations are in seconds; the buckets span 100 microseconds to 100 seconds.
Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                               const MetricLabels& labels = {});

// Returns every metric in the Prometheus text format.
std::string SerializeMetrics();

}  // namespace zenith
