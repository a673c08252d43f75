#pragma once

#include "cluster/membership/messages.h"
#include "protocol/actor.h"

namespace tessdb {

// The control thread's side of the membership messages to and from its process's workers.
class WorkerChannel {
 public:
  explicit WorkerChannel(const ActorContext& context);

  // Ignores messages that do not come from a worker or the witness actor of this process.
  void handle_message(const Message& message);

  void install_view(const View& view) { send_to_workers(InstallView{view}); }
  void inherit_logs(const ExitRecord& record) { send_to_workers(InheritLogs{record}); }
  void set_serving(const ServingUpdate& update) { send_to_workers(update); }
  void start_fence(ViewNumber view) { send_to_workers(WorkerFence{view}); }
  // Sends a message only if `hold` differs from the last call.
  void hold_learners(LearnerHold hold);

  // Returns true once every worker has stopped acknowledging in `view`.
  [[nodiscard]] bool is_fenced(ViewNumber view) const;
  // Adds the workers' suspicions to `report`, and sets its replication state.
  void fill_report(const View& view, NodeReport& report) const;
  // Returns the reported copies for the groups that `view` is sealing, and forgets the others.
  const std::vector<PartitionSeal>& collect_sealed_logs(const View& view);

 private:
  struct WorkerState {
    WorkerReport report;
    WorkerSuspicions links;
    ViewNumber fenced_view;
  };

  // Combines the reports for `term`. A worker that has not reported on it counts as restoring.
  [[nodiscard]] WorkerReport merge_reports(Term term) const;

  template <typename M>
  void send_to_workers(const M& message) {
    for (std::uint32_t index = 0; index < workers_.size(); ++index) {
      context_.transport.send(get_worker_endpoint(context_.self.node, index), message);
    }
  }

  ActorContext context_;
  std::vector<WorkerState> workers_;
  LearnerHold learner_hold_;
  WitnessSpace witness_space_;
  std::vector<PartitionSeal> sealed_logs_;
};

}  // namespace tessdb
