#pragma once

#include <functional>
#include <memory>

#include "engine/partition/primary_log.h"
#include "engine/partition/replicated_state.h"
#include "engine/transaction/release_condition.h"
#include "protocol/actor.h"

namespace tessdb {

class ViewDependencies;
struct View;

// The transaction layer of one worker. It handles the families kClient, kTransaction and kLocal,
// and owns the state of the partitions that the worker stores.
//
// handle_message queues client requests, and poll executes them as a batch. Poll also releases the
// results whose barrier is confirmed, so the worker polls again if replication confirms a barrier
// in its own poll.
class TransactionService final : public Actor, public PrimaryObserver {
 public:
  explicit TransactionService(const ActorContext& context);
  ~TransactionService() override;

  // Creates the state on first use. It lives as long as the service; a partition that leaves the
  // node leaves it empty.
  ReplicatedState& get_state(PartitionId partition);
  // Returns true if the last poll has spent milliseconds on the evaluation of requests.
  [[nodiscard]] bool has_done_long_work() const;
  // These two are as in WriteAdmission.
  void set_backlog_refusal(Status status);
  void set_log_checks(std::function<bool()> has_log_backlog, std::function<bool()> is_log_full);
  // The results of writes wait for `condition`, which must outlive all later calls.
  void set_release_condition(ReleaseCondition& condition);
  // The worker's replication records its views in the same object.
  void set_view_dependencies(std::shared_ptr<ViewDependencies> dependencies);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Precondition: the service has received the InstallView that makes this worker the primary.
  void start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) override;
  void stop_primary(PartitionId partition, TimePoint now) override;

 private:
  struct Components;

  // For a message that starts with its partition and has no reply to a client.
  void handle_notification(const Message& message);
  void handle_local_message(const Message& message);
  void install_view(const View& view);
  // Polls each LargeRequestQueue. Returns the time of the next call.
  TimePoint resume_contended_writes();
  TimePoint start_large_requests();

  std::unique_ptr<Components> components_;
};

}  // namespace tessdb
