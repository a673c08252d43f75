#include "io/address_selector.h"

#include <algorithm>

namespace tessdb {
namespace {

bool contains_host(const AddressList& addresses, const SocketAddress& address) {
  return std::ranges::any_of(
      addresses, [&](const SocketAddress& other) { return other.has_same_host(address); });
}

const SocketAddress* find_other_host(const AddressList& addresses, const AddressList& excluded) {
  const auto found = std::ranges::find_if(
      addresses, [&](const SocketAddress& address) { return !contains_host(excluded, address); });
  return found == addresses.end() ? nullptr : &*found;
}

}  // namespace

SocketAddress AddressSelector::select_address(const AddressList& addresses) {
  addresses_ = addresses;
  if (connected_address_ && !contains_host(addresses, *connected_address_)) {
    connected_address_.reset();
  }
  const SocketAddress* untried = find_other_host(addresses, failed_addresses_);
  if (untried == nullptr) {
    failed_addresses_.clear();
    untried = &addresses.front();
  }
  selected_address_ = connected_address_ && !contains_host(failed_addresses_, *connected_address_)
                          ? *connected_address_
                          : *untried;
  return selected_address_;
}

void AddressSelector::record_success() {
  connected_address_ = selected_address_;
  failed_addresses_.clear();
}

std::optional<Status> AddressSelector::record_failure(const Status& status) {
  if (failed_addresses_.empty() ||
      (error_.get_code() == ErrorCode::kNotFound && status.get_code() != ErrorCode::kNotFound)) {
    error_ = status;
  }
  failed_addresses_.push_back(selected_address_);
  if (connected_address_) {
    return connected_address_->has_same_host(selected_address_) ? std::optional(status)
                                                                : std::nullopt;
  }
  return find_other_host(addresses_, failed_addresses_) == nullptr ? std::optional(error_)
                                                                   : std::nullopt;
}

}  // namespace tessdb
