#include "benchmarks/bench/client_set.h"

namespace tessdb::bench {
namespace {

Duration get_time_until(TimePoint deadline) {
  const TimePoint now = std::chrono::steady_clock::now();
  return std::max(deadline, now) - now;
}

}  // namespace

Status ClientSet::add_client(const std::string& config_path, const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(client, Client::connect(config_path, options));
  TESSDB_RETURN_IF_ERROR(client->warm_up());
  epoll_event event{.events = EPOLLIN, .data = {.u64 = clients_.size()}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, client->get_descriptor(), &event) != 0) {
    return make_system_error("watch", "a client's descriptor");
  }
  clients_.push_back(std::move(client));
  poll_times_.push_back(TimePoint::min());
  events_.push_back(event);
  return {};
}

void ClientSet::poll(TimePoint deadline) {
  flush_used_clients();
  if (clients_.size() == 1) {
    clients_.front()->poll(get_time_until(deadline));
    return;
  }
  wait_for_input(std::min(deadline, *std::min_element(poll_times_.begin(), poll_times_.end())));
  poll_due_clients();
}

void ClientSet::flush_used_clients() {
  // A callback can append an index.
  for (std::size_t position = 0; position < used_indexes_.size(); ++position) {
    const std::size_t index = used_indexes_[position];
    clients_[index]->flush();
    poll_times_[index] = clients_[index]->get_next_poll_time();
  }
  used_indexes_.clear();
}

void ClientSet::poll_due_clients() {
  const TimePoint now = std::chrono::steady_clock::now();
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    if (poll_times_[index] <= now) {
      clients_[index]->poll();
      poll_times_[index] = clients_[index]->get_next_poll_time();
    }
  }
}

void ClientSet::wait_for_input(TimePoint deadline) {
  const Duration wait = get_time_until(deadline);
  const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
  const int count = epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &timeout, nullptr);
  for (int index = 0; index < count; ++index) {
    poll_times_[events_[index].data.u64] = TimePoint::min();
  }
}

}  // namespace tessdb::bench
