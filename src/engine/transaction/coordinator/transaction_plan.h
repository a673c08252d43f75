#pragma once

#include <absl/container/inlined_vector.h>

#include "engine/transaction/coordinator/request_splitter.h"
#include "engine/transaction/coordinator/transaction_request.h"
#include "engine/transaction/primary_partition.h"

namespace tessdb {

// The partitions that evaluate a request under the home's current catalog.
class TransactionPlan {
 public:
  // `request` has a program, and outlives the plan.
  explicit TransactionPlan(const TransactionRequest& request)
      : request_(request.get_fields()), program_(request.get_program()) {}

  // Validates the request and finds its partitions. It precedes all other functions.
  Status bind_request(const PrimaryPartition& home);

  // Returns the partitions that are sent their operations.
  [[nodiscard]] std::span<const PartitionId> get_participants() const {
    return {participants_.data(), participants_.size()};
  }

  // Returns true if the program has broadcast operations. The home is then a participant like the
  // others, because new rows in its part of a range would keep invalidating an unlocked evaluation.
  [[nodiscard]] bool is_broadcast() const {
    return compiled_program_ && !compiled_program_->broadcast_operations.empty();
  }
  [[nodiscard]] const BoundProgram& get_bound_program() const { return bound_program_; }

  // Returns the number of operations and read set entries.
  [[nodiscard]] std::size_t count_accesses() const;

  // Returns the locks of the participants of a write, without those of unique keys.
  [[nodiscard]] LockList list_remote_locks() const;
  // Returns the operations and validations that the coordinator evaluates itself.
  [[nodiscard]] LocalWork get_local_work() const;
  // Makes describe_step omit what only other partitions evaluate, until the next bind_request.
  void split_request();
  [[nodiscard]] bool is_split() const { return splitter_ != nullptr; }
  // Fills in what step.partition evaluates. If is_split(), that is valid until the next call.
  void describe_step(ParticipantRequest& step) const;

 private:
  Status bind_program(const PrimaryPartition& home);
  [[nodiscard]] bool has_operations(PartitionId partition) const;

  const ExecuteRequest& request_;
  InternedProgram& program_;

  PartitionId home_;
  std::shared_ptr<const CompiledProgram> compiled_program_;  // Null if there is no operation.
  BoundProgram bound_program_;
  absl::InlinedVector<PartitionId, 4> participants_;
  std::unique_ptr<RequestSplitter> splitter_;
};

// Returns true if a TransactionPlan can run `program` at `home`. Otherwise the transaction is
// dependent.
bool can_plan(const BoundProgram& program, PartitionId home);
// Returns true if a TransactionPlan can run the dependent `request` with broadcast operations.
bool can_broadcast(const TransactionRequest& request, const PrimaryPartition& home);
// Checks that the untrusted `read_set` is well-formed and names only existing partitions.
Status check_read_set(ByteView read_set, const Topology& topology);
// Checks that the request's mode allows `program`, and binds the request's parameters and hints.
Status bind_execute_request(const ExecuteRequest& request, const CompiledProgram& program,
                            const Topology& topology, BoundProgram& bound_program);

}  // namespace tessdb
