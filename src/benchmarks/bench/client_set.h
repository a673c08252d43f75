#pragma once

#include <sys/epoll.h>

#include <memory>
#include <vector>

#include "common/file_descriptor.h"
#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb::bench {

// The caller-driven clients of one thread.
class ClientSet {
 public:
  ClientSet() = default;
  // A set of only `client`, which needs no descriptor.
  explicit ClientSet(std::unique_ptr<Client> client) : poll_times_(1) {
    clients_.push_back(std::move(client));
  }

  Status add_client(const std::string& config_path, const ClientOptions& options);

  // The next poll sends the calls that are made on the returned client.
  Client& get_client(std::size_t index) {
    if (used_indexes_.empty() || used_indexes_.back() != index) {
      used_indexes_.push_back(index);
    }
    return *clients_[index];
  }
  // Returns the clients in rotation.
  Client& choose_client() {
    next_index_ = next_index_ + 1 < clients_.size() ? next_index_ + 1 : 0;
    return get_client(next_index_);
  }
  [[nodiscard]] GroupId find_group(ValueView partition_key) const {
    return clients_.front()->locate_key({partition_key}).group;
  }

  // Sends calls and runs callbacks. Returns at `deadline` or earlier.
  void poll(TimePoint deadline);

  // Destroys the clients, which completes their unfinished calls.
  void close_clients() { clients_.clear(); }

 private:
  void flush_used_clients();
  void poll_due_clients();
  void wait_for_input(TimePoint deadline);

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<TimePoint> poll_times_;
  std::vector<std::size_t> used_indexes_;  // Since the last poll; may have duplicates.
  std::vector<epoll_event> events_;
  std::size_t next_index_ = 0;
};

}  // namespace tessdb::bench
