#pragma once

#include "io/socket.h"

namespace tessdb {

// Tries the addresses of one peer's host name in turn, starting with the one at which the peer was
// last found. Not thread-safe.
class AddressSelector {
 public:
  // Returns the address for the next attempt. Precondition: `addresses` is not empty.
  SocketAddress select_address(const AddressList& addresses);

  // These record the result for the selected address.
  void record_success();
  // Returns std::nullopt if another address must be tried first. Otherwise returns the error to
  // report: that of the address at which the peer was last found, or else a refusal (kNotFound)
  // only if every address has refused.
  std::optional<Status> record_failure(const Status& status);
  // Makes the next attempt start with the first address again.
  void forget_failures() { failed_addresses_.clear(); }

 private:
  AddressList addresses_;
  SocketAddress selected_address_;
  std::optional<SocketAddress> connected_address_;
  // Of the current pass through the addresses.
  AddressList failed_addresses_;
  Status error_;
};

}  // namespace tessdb
