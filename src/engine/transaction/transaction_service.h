#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/replication/primary_log.h"
#include "engine/partition/replicated_state.h"
#include "engine/transaction/memory_share.h"
#include "protocol/actor.h"

namespace tessdb {

class LivenessGuard;
class PartitionServer;
class RequestBatch;
class RequestForwarder;
class RequestWindow;
class RowMemory;
class StepWindow;
struct Requester;
struct RequestHeader;
struct View;
struct WorkerEnvironment;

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
  // Large writes wait while `has_log_backlog` returns true, and retry while `is_log_full` does.
  void set_log_checks(std::function<bool()> has_log_backlog, std::function<bool()> is_log_full);
  // The results of writes wait for the rounds of `guard`, which must outlive the service.
  void set_liveness_guard(LivenessGuard& guard);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Precondition: the service has received the InstallView that makes this worker the primary.
  void start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) override;
  void stop_primary(PartitionId partition, TimePoint now) override;

 private:
  struct Replica;

  // Returns nullptr if this worker does not own `partition`.
  Replica* find_replica(PartitionId partition);
  template <typename Visitor>
  void visit_servers(Visitor&& visit);

  void handle_execute_request(const Message& message);
  void handle_other_request(const Message& message, Role required_role);
  // Returns true if the request may go on. Otherwise refuses it.
  bool admit_request(const Message& message, const Requester& requester,
                     const RequestHeader& header, Role required_role);
  // Counts a request for `partition`. Returns nullptr unless this worker is its primary.
  PartitionServer* find_server(PartitionId partition);
  // For a request whose primary is not this worker.
  void forward_request(const Requester& requester, const RequestHeader& header, MessageType type,
                       ByteView payload);
  void refuse_malformed_request(const Message& message, const Requester& requester);
  void handle_notification(const Message& message);
  void handle_local_message(const Message& message);
  void install_view(const View& view);
  // Returns true if work remains.
  bool manage_memory();
  void limit_retained_replies();
  void report_load();
  // Takes one step in building or freeing indexes. Returns the time of the next one.
  TimePoint update_indexes();
  // Polls each LargeRequestQueue. Returns the time of the next call.
  TimePoint start_large_requests();
  void update_gauges();

  std::unique_ptr<WorkerEnvironment> environment_;
  std::unique_ptr<RequestForwarder> forwarder_;
  std::unique_ptr<RequestWindow> window_;
  // It is emptied before any other event that its messages must precede.
  std::unique_ptr<StepWindow> step_window_;
  std::shared_ptr<RowMemory> row_memory_;
  MemoryShare memory_share_;
  std::uint64_t used_bytes_ = 0;   // Of all replicas, as it counts toward the memory limit.
  std::size_t replica_count_ = 1;  // The live nodes of the group.
  std::uint64_t retained_reply_bytes_ = 0;  // Of all replicas, for limit_retained_replies.
  std::vector<std::unique_ptr<Replica>> replicas_;
  std::vector<Replica*> replica_by_partition_;
  std::vector<PartitionServer*> servers_;
  std::vector<RequestBatch*> batches_;  // Of `servers_`.
  TimePoint load_start_time_ = kNever;
  TimePoint next_index_time_ = TimePoint::min();
  std::size_t index_turn_ = 0;
  TimePoint next_gauge_time_ = TimePoint::min();
};

}  // namespace tessdb
