#include "protocol/placement_messages.h"

#include <algorithm>

namespace tessdb {

void add_rates(const std::vector<NamedRate>& rates, std::map<std::string, double>& rate_by_name) {
  for (const NamedRate& rate : rates) {
    rate_by_name[rate.name] += rate.request_rate;
  }
}

std::vector<NamedRate> select_highest_rates(const std::map<std::string, double>& rate_by_name,
                                            std::size_t count) {
  std::vector<NamedRate> rates;
  for (const auto& [name, rate] : rate_by_name) {
    if (rate > 0) {
      rates.push_back({name, rate});
    }
  }
  std::ranges::stable_sort(rates, std::greater(), &NamedRate::request_rate);
  rates.resize(std::min(count, rates.size()));
  return rates;
}

}  // namespace tessdb
