#include "io/read_scheduler.h"

#include <algorithm>

namespace tessdb {
namespace {

struct ReadLimits {
  std::size_t total_size;
  std::size_t min_size;
  std::size_t max_size;

  [[nodiscard]] std::size_t get_quota(std::size_t connection_count) const {
    return std::clamp(total_size / connection_count, min_size, max_size);
  }
};

constexpr ReadLimits kNodeLimits{3 * kMiB, 32 * kKiB, 256 * kKiB};
constexpr ReadLimits kClientLimits{128 * kKiB, kKiB, kClientReadTarget};

// Returns how many of the first `clients` reach the target, if each has as much input as last time.
std::size_t count_within_target(std::span<Connection*> clients) {
  std::size_t count = 0;
  for (std::size_t size = 0; count < clients.size() && size < kClientReadTarget;) {
    size += clients[count++]->get_last_read_size();
  }
  return count;
}

}  // namespace

std::size_t ReadScheduler::start_reads(SocketBatch& batch, InputArena& arena) {
  for (Connection* node : nodes_) {
    node->start_read(batch, arena, kNodeLimits.get_quota(nodes_.size()));
  }
  const std::span<Connection*> selected = select_clients();
  for (Connection* client : selected) {
    client->set_read_sequence(++client_read_count_);
    client->start_read(batch, arena, kClientLimits.get_quota(selected.size()));
  }
  const std::size_t postponed_count = clients_.size() - selected.size();
  nodes_.clear();
  clients_.clear();
  return postponed_count;
}

// Reading a little from every client instead would shrink each batch of replies as clients are
// added.
std::span<Connection*> ReadScheduler::select_clients() {
  if (are_clients_paused_) {
    return {};
  }
  if (count_within_target(clients_) == clients_.size()) {
    return clients_;
  }
  std::ranges::sort(clients_, {}, &Connection::get_read_sequence);
  return {clients_.data(), count_within_target(clients_)};
}

}  // namespace tessdb
