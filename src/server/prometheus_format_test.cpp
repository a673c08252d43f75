#include "server/prometheus_format.h"

#include <gmock/gmock.h>

namespace tessdb {
namespace {

TEST(PrometheusFormatTest, GroupsThreadsAndLabelsIntoFamilies) {
  MetricRegistry first;
  MetricRegistry second;
  first.get_counter(R"(requests_total{result="ok",kind="read"})", "Requests").add(3);
  second.get_counter(R"(requests_total{result="ok",kind="read"})", "Requests").add(4);
  second.get_gauge("serving", "Serving").set(1);
  EXPECT_EQ(format_prometheus_metrics({{"a", &first}, {"b", &second}}),
            R"(# HELP tessdb_requests_total Requests
# TYPE tessdb_requests_total counter
tessdb_requests_total{thread="a",result="ok",kind="read"} 3
tessdb_requests_total{thread="b",result="ok",kind="read"} 4
# HELP tessdb_serving Serving
# TYPE tessdb_serving gauge
tessdb_serving{thread="b"} 1
)");
}

TEST(PrometheusFormatTest, AccumulatesBucketsInNumericOrder) {
  MetricRegistry registry;
  registry.get_counter(R"(latency_bucket{le="50"})", "Latency").add(1);
  registry.get_counter(R"(latency_bucket{le="100"})", "Latency").add(2);
  registry.get_counter(R"(latency_bucket{le="+Inf"})", "Latency").add(4);
  registry.get_counter("latency_sum", "Latency").add(900);
  EXPECT_EQ(format_prometheus_metrics({{"a", &registry}}), R"(# HELP tessdb_latency Latency
# TYPE tessdb_latency histogram
tessdb_latency_count{thread="a"} 7
tessdb_latency_sum{thread="a"} 900
tessdb_latency_bucket{thread="a",le="50"} 1
tessdb_latency_bucket{thread="a",le="100"} 3
tessdb_latency_bucket{thread="a",le="+Inf"} 7
)");
}

}  // namespace
}  // namespace tessdb
