#include "server/prometheus_format.h"

#include <absl/strings/str_split.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <optional>

namespace tessdb {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using FamilyMap = std::map<std::string, MetricFamily>;

struct Sample {
  std::string name;
  std::vector<ClientMetric::Label> labels;
  std::optional<double> bucket_bound;
};

Sample parse_sample_name(const std::string& name, const std::string& thread) {
  const std::vector<std::string> tokens =
      absl::StrSplit(name, absl::ByAnyChar("{}=,\""), absl::SkipEmpty());
  Sample sample{tokens.at(0), {{"thread", thread}}};
  for (std::size_t index = 1; index + 1 < tokens.size(); index += 2) {
    if (tokens[index] == "le") {
      sample.bucket_bound = std::stod(tokens[index + 1]);
    } else {
      sample.labels.push_back({tokens[index], tokens[index + 1]});
    }
  }
  return sample;
}

ClientMetric& get_series(MetricFamily& family, const Sample& sample) {
  const auto series = std::find_if(family.metric.begin(), family.metric.end(),
                                   [&](const auto& other) { return other.label == sample.labels; });
  return series != family.metric.end() ? *series
                                       : family.metric.emplace_back(ClientMetric{sample.labels});
}

// Samples arrive in name order, so the buckets of a histogram precede its sum.
void add_sample(const Sample& sample, const MetricRegistry::Entry& entry, FamilyMap& families) {
  const std::string stem = sample.name.substr(0, sample.name.rfind('_'));
  const bool is_sum = sample.name.ends_with("_sum") && families.contains(stem);
  MetricFamily& family = families[sample.bucket_bound || is_sum ? stem : sample.name];
  ClientMetric& series = get_series(family, sample);
  const std::int64_t value = entry.metric.get();
  if (is_sum) {
    series.histogram.sample_sum = value;
    return;
  }
  family.help = entry.help;
  if (sample.bucket_bound) {
    family.type = MetricType::Histogram;
    series.histogram.bucket.push_back({static_cast<std::uint64_t>(value), *sample.bucket_bound});
  } else if (entry.kind == MetricKind::kCounter) {
    family.type = MetricType::Counter;
    series.counter.value = value;
  } else {
    family.type = MetricType::Gauge;
    series.gauge.value = value;
  }
}

void accumulate_buckets(ClientMetric::Histogram& histogram) {
  std::sort(
      histogram.bucket.begin(), histogram.bucket.end(),
      [](const auto& left, const auto& right) { return left.upper_bound < right.upper_bound; });
  for (ClientMetric::Bucket& bucket : histogram.bucket) {
    histogram.sample_count += bucket.cumulative_count;
    bucket.cumulative_count = histogram.sample_count;
  }
}

}  // namespace

std::string format_prometheus_metrics(
    const std::map<std::string, const MetricRegistry*>& registry_by_thread) {
  FamilyMap families;
  for (const auto& source : registry_by_thread) {
    source.second->visit_metrics([&](const std::string& name, const MetricRegistry::Entry& entry) {
      add_sample(parse_sample_name(name, source.first), entry, families);
    });
  }
  std::vector<MetricFamily> output;
  for (auto& [name, family] : families) {
    family.name = "tessdb_" + name;
    for (ClientMetric& series : family.metric) {
      accumulate_buckets(series.histogram);
    }
    output.push_back(std::move(family));
  }
  return prometheus::TextSerializer().Serialize(output);
}

void report_certificate_expiry(std::optional<std::time_t> time, MetricRegistry& metrics) {
  if (time) {
    metrics
        .get_gauge("certificate_expiry_timestamp_seconds",
                   "When the first of the process's certificates expires")
        .set(*time);
  }
}

}  // namespace tessdb
