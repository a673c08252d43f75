#pragma once

#include "client/client_core.h"
#include "testing/history/workload.h"

namespace tessdb::sim {

// An application: the client library's core, and a workload that starts operations at random times.
class LoadClient final : public Actor {
 public:
  LoadClient(const ActorContext& context, const ClientOptions& client_options,
             const history::WorkloadOptions& workload_options,
             std::function<history::Timestamp()> read_clock, history::OperationCallback record);

  AsyncClient& get_library() { return core_; }
  history::RecordingClient& get_recording_client() { return recording_client_; }

  // Sets the mean time between the starts of operations; zero starts none.
  void set_mean_interval(Duration interval) { mean_interval_ = interval; }
  void start_operations(std::size_t count);
  [[nodiscard]] bool is_idle() const { return workload_.get_unfinished_count() == 0; }

  void handle_message(const Message& message, TimePoint now) override {
    core_.handle_message(message, now);
  }
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override {
    core_.handle_link_failure(peer, failure, reason, now);
  }
  TimePoint poll(TimePoint now) override;

 private:
  Random random_;
  ClientCore core_;
  history::RecordingClient recording_client_;
  history::Workload workload_;
  Duration mean_interval_{};
  TimePoint next_start_time_;
};

}  // namespace tessdb::sim
