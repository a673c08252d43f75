#include "cluster/durability/durable_lag_meter.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr const char* kDelayHelp = "Time from the opening of an epoch until it is reported durable";
// During a long disk outage, later epochs are not measured.
constexpr std::size_t kMaxPendingEpochCount = 1024;

}  // namespace

DurableLagMeter::DurableLagMeter(MetricRegistry& metrics)
    : lag_(metrics.get_gauge("durable_epoch_lag_milliseconds",
                             "Age of the oldest epoch that is not reported durable")),
      delay_sum_(metrics.get_counter("durable_delay_milliseconds_sum", kDelayHelp)) {
  for (std::size_t index = 0; index < delay_buckets_.size(); ++index) {
    const std::string bound =
        index < kBucketBoundsMs.size() ? std::to_string(kBucketBoundsMs[index]) : "+Inf";
    delay_buckets_[index] = &metrics.get_counter(
        fmt::format(R"(durable_delay_milliseconds_bucket{{le="{}"}})", bound), kDelayHelp);
  }
}

void DurableLagMeter::record_epochs(Epoch announced, Epoch durable, TimePoint now) {
  if (!pending_epochs_.empty() && pending_epochs_.back().epoch.generation != announced.generation) {
    pending_epochs_.clear();
  }
  while (!pending_epochs_.empty() && pending_epochs_.front().epoch <= durable) {
    const std::int64_t delay_ms = (now - pending_epochs_.front().time) / 1ms;
    const auto* bound = std::lower_bound(kBucketBoundsMs.begin(), kBucketBoundsMs.end(), delay_ms);
    delay_buckets_[bound - kBucketBoundsMs.begin()]->add();
    delay_sum_.add(delay_ms);
    pending_epochs_.pop_front();
  }
  if (pending_epochs_.empty() || (pending_epochs_.back().epoch < announced &&
                                  pending_epochs_.size() < kMaxPendingEpochCount)) {
    pending_epochs_.push_back({announced, now});
  }
  lag_.set((now - pending_epochs_.front().time) / 1ms);
}

}  // namespace tessdb
