#pragma once

#include <vector>

#include "cluster/guard/guard_messages.h"

namespace tessdb {

// Translates the progress of a prober's rounds into that of one worker's requests.
class RequestCoverage {
 public:
  [[nodiscard]] GuardNumber get_last_request() const { return last_request_; }
  [[nodiscard]] const GuardProgress& get_progress() const { return progress_; }

  // Precondition: `request` exceeds get_last_request(), and `round` has not started.
  void bind_request(GuardNumber request, GuardNumber round) {
    last_request_ = request;
    add_binding(connected_bindings_, {request, round});
    add_binding(live_bindings_, {request, round});
  }

  // Returns true if the progress has changed.
  bool apply_rounds(const GuardProgress& rounds) {
    const GuardProgress previous = progress_;
    apply_round(connected_bindings_, rounds.connected, progress_.connected);
    apply_round(live_bindings_, rounds.live, progress_.live);
    return progress_ != previous;
  }

 private:
  struct Binding {
    GuardNumber request = 0;
    GuardNumber round = 0;
  };

  // Beyond it, the newest requests wait for a later round than they need.
  static constexpr std::size_t kMaxBindingCount = 64;

  static void add_binding(std::vector<Binding>& bindings, Binding binding) {
    if (!bindings.empty() &&
        (bindings.back().round == binding.round || bindings.size() == kMaxBindingCount)) {
      bindings.pop_back();
    }
    bindings.push_back(binding);
  }

  static void apply_round(std::vector<Binding>& bindings, GuardNumber round, GuardNumber& request) {
    auto binding = bindings.begin();
    for (; binding != bindings.end() && binding->round <= round; ++binding) {
      request = binding->request;
    }
    bindings.erase(bindings.begin(), binding);
  }

  GuardNumber last_request_ = 0;
  GuardProgress progress_;
  // Apart, because either condition may stall while the other one advances.
  std::vector<Binding> connected_bindings_;
  std::vector<Binding> live_bindings_;
};

}  // namespace tessdb
