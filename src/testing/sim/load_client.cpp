#include "testing/sim/load_client.h"

#include "client/view_tracker.h"
#include "testing/sim_kernel/network.h"

namespace tessdb::sim {

LoadClient::LoadClient(const ActorContext& context, const ClientOptions& client_options,
                       const history::WorkloadOptions& workload_options,
                       std::function<history::Timestamp()> read_clock,
                       history::OperationCallback record)
    : random_(context.random_seed),
      core_({context.transport, context.metrics, random_.draw_bits(),
             context.config.topology.list_members()},
            client_options),
      recording_client_(core_, context.self.node.value - kFirstClientHost.value,
                        std::move(read_clock), std::move(record)),
      workload_(recording_client_, workload_options, random_.draw_bits()) {}

void LoadClient::start_operations(std::size_t count) {
  for (; count > 0; --count) {
    workload_.start_random_operation();
  }
}

TimePoint LoadClient::poll(TimePoint now) {
  if (mean_interval_ == Duration{}) {
    return core_.poll(now);
  }
  if (now >= next_start_time_) {
    start_operations(1);
    next_start_time_ = now + random_.draw_duration({{}, 2 * mean_interval_});
  }
  return std::min(core_.poll(now), next_start_time_);
}

}  // namespace tessdb::sim
