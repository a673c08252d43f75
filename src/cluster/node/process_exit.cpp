#include "cluster/node/process_exit.h"

#include <spdlog/spdlog.h>

#include "cluster/replication/witness_store_messages.h"

namespace tessdb {

void ProcessExit::start_exit(bool is_cluster_stop) {
  if (std::exchange(is_started_, true)) {
    return;
  }
  for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
    context_.transport.send(get_worker_endpoint(context_.self.node, index),
                            CloseWitnessLogs{is_cluster_stop});
  }
}

bool ProcessExit::handle_message(const Message& message) {
  return dispatch_message<CloseWitnessLogs>(message, [&](const auto&) { ++closed_worker_count_; });
}

TimePoint ProcessExit::poll(bool is_saving_voter_state, TimePoint now) {
  if (!is_started_ || is_requested_) {
    return kNever;
  }
  deadline_ = std::min(deadline_, now + context_.config.durability.disk_timeout);
  if (is_saving_voter_state && now < deadline_) {
    return deadline_;
  }
  if (closed_worker_count_ < context_.get_worker_count()) {
    if (now < deadline_) {
      return deadline_;
    }
    spdlog::warn("exiting although the witness logs have not reached the disk within disk_timeout");
  }
  is_requested_ = true;
  context_.process.request_exit({});
  return kNever;
}

}  // namespace tessdb
