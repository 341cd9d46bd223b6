#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/version.h"

namespace zenith {
namespace {

prometheus::Registry& GetRegistry() {
  static auto* const registry = new prometheus::Registry;
  return *registry;
}

}  // namespace

Counter& GetCounter(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

Gauge& GetGauge(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                               const MetricLabels& labels) {
  const Histogram::BucketBoundaries bounds_seconds = {0.0001, 0.001, 0.003, 0.01, 0.03, 0.1,
                                                      0.3,    1,     3,     10,   30,   100};
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(GetRegistry())
      .Add(labels, bounds_seconds);
}

std::string SerializeMetrics() {
  GetGauge("zenith_build_info", "1, with the release of the running program as a label.",
           {{"version", GetVersion()}})
      .Set(1);
  return prometheus::TextSerializer().Serialize(GetRegistry().Collect());
}

}  // namespace zenith
