#include "common/metrics.h"

namespace tessdb {

Metric& MetricRegistry::get_metric(MetricKind kind, std::string_view name, std::string_view help) {
  const std::lock_guard lock(mutex_);
  auto iterator = entries_.find(name);
  if (iterator == entries_.end()) {
    iterator = entries_.try_emplace(std::string(name)).first;
    iterator->second.kind = kind;
    iterator->second.help = help;
  }
  return iterator->second.metric;
}

void MetricRegistry::visit_metrics(
    const std::function<void(const std::string&, const Entry&)>& visitor) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, entry] : entries_) {
    visitor(name, entry);
  }
}

}  // namespace tessdb
