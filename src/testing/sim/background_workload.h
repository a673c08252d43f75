#pragma once

#include <functional>

#include "testing/sim/load_client.h"
#include "testing/sim_kernel/scheduler.h"

namespace tessdb::sim {

// The base of the workloads that check their own invariants, beside the recorded history.
class BackgroundWorkload {
 public:
  using ClientSelector = std::function<LoadClient&(Random&)>;

  // Must outlive every run of `scheduler` and the clients' unfinished calls.
  BackgroundWorkload(Scheduler& scheduler, std::uint64_t seed, ClientSelector draw_client)
      : scheduler_(scheduler), random_(seed), draw_client_(std::move(draw_client)) {}

  void stop_transactions() { is_stopped_ = true; }

 protected:
  LoadClient& draw_client() { return draw_client_(random_); }
  AsyncClient& draw_library() { return draw_client().get_library(); }

  Scheduler& scheduler_;
  Random random_;
  bool is_stopped_ = false;

 private:
  ClientSelector draw_client_;
};

}  // namespace tessdb::sim
