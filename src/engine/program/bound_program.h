#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "common/topology.h"
#include "engine/program/evaluator.h"

namespace tessdb {

// An entry of a unique key's hidden table.
struct IndexKey {
  [[nodiscard]] std::uint64_t get_hash() const { return hash_partition_key(key); }

  TableId index;
  ByteView key;
};

// The encoded primary key of the row that has a unique key's value, or std::nullopt if none has it.
// The hints of a request are encode(output, hint) for each of unique_key_operations.
using UniqueKeyHint = std::optional<ByteView>;

struct OperationRoute {
  // The hash of the partition key, which is the unit of locking. All reference tables share one.
  std::uint64_t key_hash = 0;
  PartitionId partition;
  bool is_write = false;      // The operation needs an exclusive lock.
  bool is_reference = false;  // It runs in every participant; `partition` is the home.
  // False if only execution can find the row of a dependent program. `partition` is then the home.
  bool is_known = true;
  UniqueKeyHint hint;
};

// A program with the parameters of one execution, and the partition of each operation. Client and
// server compute the same routes. It refers to the program, the parameters and the hints, and it
// allocates nothing when it is reused. After an error, only bind and set_parameters may be called.
class BoundProgram {
 public:
  static constexpr std::size_t kRetainedKeyCount = kSharedKeyCount;

  // set_parameters, then route_operations.
  Status bind(const CompiledProgram& program, ByteView parameters, ByteView hints,
              const Topology& topology);

  // For a dependent execution, which finds the rows itself. Only get_program, get_parameters and
  // get_routes may follow. Precondition: the program needs no hint.
  Status bind_without_routes(const CompiledProgram& program, ByteView parameters);

  // `parameters` is the output of encode_parameters.
  Status set_parameters(const CompiledProgram& program, ByteView parameters);
  // Returns the entry to look up for one of unique_key_operations, valid until the next call on
  // this object. Precondition: set_parameters succeeded.
  Result<IndexKey> get_index_key(std::uint32_t operation_index);
  // An operation by unique key goes to the partition of the hinted row, or to that of the index
  // entry if the hint is std::nullopt. Precondition: set_parameters succeeded.
  Status route_operations(ByteView hints, const Topology& topology);

  // Makes `home` the only partition, if the program only reads reference tables. Returns false, and
  // changes nothing, for any other program. Precondition: route_operations succeeded.
  bool move_reference_reads(PartitionId home);
  // Makes the program dependent, also if it could be broadcast. Precondition: route_operations
  // succeeded.
  void require_dependent_execution() { is_dependent_ = is_dependence_required_ = true; }
  // Routes the broadcast operations to `local`, and makes all partitions participants of a program
  // that is no longer dependent. Returns false, and changes nothing, if it would stay dependent.
  // Precondition: route_operations succeeded.
  bool route_broadcast_operations(PartitionId local, const Topology& topology);

  [[nodiscard]] const CompiledProgram& get_program() const { return *program_; }
  [[nodiscard]] std::span<const ValueView> get_parameters() const {
    return {parameters_.data(), program_->parameter_count};
  }
  // One route for each operation.
  [[nodiscard]] std::span<const OperationRoute> get_routes() const {
    return {routes_.data(), route_count_};
  }
  // Returns the hint of an operation, or else its encoded partition key or unique key.
  // Precondition: `operation_index` < kRetainedKeyCount.
  [[nodiscard]] ByteView get_routing_key(std::size_t operation_index) const {
    const auto [offset, size] = key_locations_[operation_index];
    return routes_[operation_index].hint.value_or(ByteView(retained_keys_.data() + offset, size));
  }
  // Returns the partition of the home operation or, if that is not known, of the first known one.
  [[nodiscard]] PartitionId get_home() const { return home_; }
  // Returns true if the participants cannot evaluate their operations by themselves: the program
  // is dependent, a key has an error, or an operation outside the home's key uses a result from
  // another key.
  [[nodiscard]] bool is_dependent() const { return is_dependent_; }
  // Returns the partitions that execute operations, in ascending order and with the home. Index
  // changes can add further participants.
  [[nodiscard]] std::span<const PartitionId> get_partitions() const { return partitions_; }
  // Returns false if an execution may succeed without `partition`.
  [[nodiscard]] bool needs_partition(PartitionId partition) const;

 private:
  struct KeyLocation {
    std::uint32_t offset = 0;  // In `retained_keys_`.
    std::uint32_t size = 0;
  };

  std::span<OperationRoute> resize_routes();
  void bind_evaluator();
  ByteView encode_routing_key(std::size_t operation_index);
  // Appends the routing key to `key`. Returns false unless it is a parameter of the right type.
  bool append_parameter_key(const RoutePlan& plan, Buffer& key) const;
  [[nodiscard]] bool has_key_error() const {
    return is_evaluator_bound_ && evaluator_.has_failed();
  }
  Status get_operation_error(std::size_t operation_index) const;
  // Sets the key_hash of a route without a hint. Returns false after an error in `evaluator_`.
  bool hash_routing_key(std::size_t operation_index);
  [[nodiscard]] bool exports_results() const;
  [[nodiscard]] PartitionId choose_home(const Topology& topology) const;
  void collect_partitions(const Topology& topology);

  const CompiledProgram* program_ = nullptr;
  ByteView encoded_parameters_;
  PartitionId home_;
  bool is_dependent_ = false;
  bool is_dependence_required_ = false;
  bool is_evaluator_bound_ = false;  // Most keys need no evaluation.
  bool is_key_complete_ = false;     // The last result of encode_routing_key has no null value.
  std::uint32_t route_count_ = 0;
  // These two never shrink, so that programs of different sizes can alternate at no cost.
  std::vector<ValueView> parameters_;
  std::vector<OperationRoute> routes_;
  absl::InlinedVector<PartitionId, 8> partitions_;
  Buffer retained_keys_;
  std::array<KeyLocation, kRetainedKeyCount> key_locations_{};
  Buffer key_;
  Evaluator evaluator_;
};

}  // namespace tessdb
