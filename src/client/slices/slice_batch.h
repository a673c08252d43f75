#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "engine/program/bound_program.h"
#include "protocol/slice_messages.h"
#include "tessdb/transaction.h"

namespace tessdb {

// A program of one operation, for a table that is not a reference table.
struct SliceProgram {
  static Result<std::shared_ptr<const SliceProgram>> compile(const Program& program,
                                                             const Catalog& catalog);

  [[nodiscard]] const CompiledOperation& get_operation() const {
    return compiled->operations.front();
  }

  std::string encoding;
  std::shared_ptr<const CompiledProgram> compiled;
};

// Operations for a SlicedTransaction, and then their results. Those of one row run in the order in
// which they were added, and at most one of them may change its unique keys. The keys are checked
// after all operations.
class SliceBatch {
 public:
  using ProgramPointer = std::shared_ptr<const SliceProgram>;
  // Returns false to end the iteration.
  using ResultVisitor =
      absl::FunctionRef<bool(std::size_t operation_index, const OperationResult&)>;

  explicit SliceBatch(Topology topology)
      : topology_(std::move(topology)), queues_(topology_.get_partition_count()) {}

  Status add_operation(const ProgramPointer& program, Parameters parameters);
  // The rows of a range arrive in its order. That is the default only with a row limit.
  void require_order() { requires_order_ = true; }
  // Visits the results in the order of the operations. A range may have several, or none.
  void visit_results(ResultVisitor visit) const;

  [[nodiscard]] std::size_t get_operation_count() const { return results_.size(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Returns the operation that has failed, unless that is unknown.
  [[nodiscard]] std::optional<std::size_t> get_failed_operation() const {
    return failed_operation_;
  }

 private:
  friend class SlicedTransaction;

  struct QueuedOperation {
    std::uint32_t operation_index = 0;
    std::uint32_t program_index = 0;
    std::size_t end_offset = 0;
  };

  // The operations of one partition.
  struct Queue {
    [[nodiscard]] std::size_t get_offset(std::size_t index) const {
      return index == 0 ? 0 : operations[index - 1].end_offset;
    }

    std::vector<QueuedOperation> operations;
    Buffer encoded;  // SliceOperations.
    std::size_t done_count = 0;
    // Encoded IndexChanges. The insertions follow all erasures.
    Buffer erasures;
    Buffer insertions;
    std::size_t sent_change_bytes = 0;
  };

  struct RangeRow {
    ByteView entry;
    ByteView result;
  };

  struct Range {
    ProgramPointer program;
    std::string parameters;
    std::optional<PartitionId> partition{};  // Absent for all.
    std::uint64_t row_count = 0;
    std::vector<RangeRow> rows{};  // If the operation returns values.
  };

  void queue_operation(std::uint32_t operation_index, std::uint32_t program_index,
                       PartitionId partition, const SliceOperation& operation);
  // Both return the fields of the next request of `partition`, or false if it needs none.
  bool describe_operations(PartitionId partition, SliceRequest& request) const;
  bool describe_index_changes(PartitionId partition, SliceRequest& request);
  // These three return false if `reply` is malformed.
  bool record_operations(PartitionId partition, const SliceReply& reply);
  bool record_rows(Range& range, const SliceReply& reply);
  bool record_index_changes(PartitionId partition, const SliceReply& reply);
  bool queue_index_changes(ByteView changes);
  void record_failure(PartitionId partition, const SliceReply& reply);
  [[nodiscard]] bool needs_order(const Range& range) const;
  // Sorts the rows and applies the row limit.
  void finish_range(Range& range);
  ByteView retain_bytes(ByteView bytes);

  Topology topology_;
  std::vector<ProgramPointer> programs_;
  std::vector<Queue> queues_;
  std::map<std::size_t, Range> ranges_;  // By operation index.
  std::vector<ByteView> results_;        // Empty for a range, and for a null key.
  std::deque<std::string> retained_;
  std::size_t byte_count_ = 0;
  std::optional<std::size_t> failed_operation_;
  bool requires_order_ = false;
  BoundProgram bound_;
  Buffer parameters_;
};

}  // namespace tessdb
