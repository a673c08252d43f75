#include "engine/transaction/coordinator/transaction_plan.h"

#include <algorithm>

#include "common/errors.h"

namespace tessdb {
namespace {

// Returns true if an operation uses a result from another partition.
bool imports_results(const BoundProgram& program) {
  const std::span<const OperationRoute> routes = program.get_routes();
  for (std::size_t index = 0; index < routes.size(); ++index) {
    for (const std::uint32_t dependency : program.get_program().operations[index].dependencies) {
      if (!routes[dependency].is_reference &&
          routes[dependency].partition != routes[index].partition) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Status TransactionPlan::bind_request(const PrimaryPartition& home) {
  home_ = home.id;
  participants_.clear();
  splitter_.reset();
  TESSDB_RETURN_IF_ERROR(bind_program(home));

  TESSDB_RETURN_IF_ERROR(check_read_set(request_.read_set, home.environment.topology));
  if (is_broadcast()) [[unlikely]] {
    return {};
  }
  visit_encoded<ReadSetEntry>(request_.read_set, [&](const ReadSetEntry& entry) {
    participants_.push_back(entry.partition);
  });
  std::sort(participants_.begin(), participants_.end());
  const auto unique_end = std::unique(participants_.begin(), participants_.end());
  participants_.erase(std::remove(participants_.begin(), unique_end, home_), participants_.end());
  return {};
}

std::size_t TransactionPlan::count_accesses() const {
  std::size_t count = compiled_program_ ? compiled_program_->operations.size() : 0;
  visit_encoded<ReadSetEntry>(request_.read_set, [&](const ReadSetEntry& /*entry*/) { ++count; });
  return count;
}

LockList TransactionPlan::list_remote_locks() const {
  LockList locks;
  for (const OperationRoute& route :
       compiled_program_ ? bound_program_.get_routes() : std::span<const OperationRoute>()) {
    if (route.is_known && (route.partition != home_ || route.is_reference)) {
      locks.push_back({route.key_hash, route.is_write});
    }
  }
  visit_encoded<ReadSetEntry>(request_.read_set, [&](const ReadSetEntry& entry) {
    if (entry.partition != home_) {
      locks.push_back({entry.read.key_hash, false});
    }
  });
  return locks;
}

LocalWork TransactionPlan::get_local_work() const {
  if (is_broadcast()) [[unlikely]] {
    return {home_};
  }
  return {home_, has_operations(home_) ? &bound_program_ : nullptr, request_.read_set};
}

void TransactionPlan::split_request() {
  splitter_ = std::make_unique<RequestSplitter>(compiled_program_ ? &bound_program_ : nullptr,
                                                program_.encoded, request_.read_set);
}

void TransactionPlan::describe_step(ParticipantRequest& step) const {
  if (is_split()) [[unlikely]] {
    return splitter_->describe_step(step);
  }
  step.read_set = request_.read_set;
  if (has_operations(step.partition)) {
    step.program = program_.encoded;
    step.hints = request_.hints;
    step.parameters = request_.parameters.bytes;
  }
}

Status TransactionPlan::bind_program(const PrimaryPartition& home) {
  if (program_.encoded.empty()) {
    return {};  // The request only validates its read set.
  }
  TESSDB_RETURN_IF_ERROR(home.environment.programs.compile(program_, home.state.get_catalog()));
  compiled_program_ = program_.compiled;
  TESSDB_RETURN_IF_ERROR(bind_execute_request(request_, *compiled_program_,
                                              home.environment.topology, bound_program_));
  if (bound_program_.is_dependent() &&
      !bound_program_.route_broadcast_operations(home_, home.environment.topology)) [[unlikely]] {
    return {ErrorCode::kInvalidArgument, "a dependent program has no plan"};
  }
  const std::span<const PartitionId> partitions = bound_program_.get_partitions();
  participants_.assign(partitions.begin(), partitions.end());
  return {};
}

bool TransactionPlan::has_operations(PartitionId partition) const {
  const std::span<const PartitionId> partitions = bound_program_.get_partitions();
  return std::binary_search(partitions.begin(), partitions.end(), partition);
}

bool can_plan(const BoundProgram& program, PartitionId home) {
  return !program.is_dependent() && (program.get_home() == home || !imports_results(program));
}

bool can_broadcast(const TransactionRequest& request, const PrimaryPartition& home) {
  const ExecuteRequest& fields = request.get_fields();
  TransactionPlan plan(request);
  // A read set would name each written row.
  return (fields.flags & kReturnReadSetFlag) == 0 &&
         fields.schema_version == home.state.get_catalog().get_version() &&
         plan.bind_request(home).is_ok() && plan.is_broadcast();
}

Status check_read_set(ByteView read_set, const Topology& topology) {
  bool is_valid = true;
  is_valid &= visit_encoded<ReadSetEntry>(read_set, [&](const ReadSetEntry& entry) {
    is_valid &= entry.partition.value < topology.get_partition_count();
  });
  return is_valid ? Status()
                  : make_error(ErrorCode::kInvalidArgument, "the read_set of {} bytes is malformed",
                               read_set.size());
}

Status bind_execute_request(const ExecuteRequest& request, const CompiledProgram& program,
                            const Topology& topology, BoundProgram& bound_program) {
  if (request.mode == ExecuteMode::kRead && !program.is_read_only) [[unlikely]] {
    return {ErrorCode::kInvalidArgument, "the mode is read, but the program has a write operation"};
  }
  if (program.requires_dry_run && request.mode != ExecuteMode::kDryRun) [[unlikely]] {
    return {ErrorCode::kInvalidArgument, "kDeferUniqueChecks and kOmitReads require a dry run"};
  }
  TESSDB_RETURN_IF_ERROR(
      bound_program.bind(program, request.parameters.bytes, request.hints, topology));
  // Only a gateway commits slices.
  if (program.needs_key_checks && request.mode == ExecuteMode::kWrite &&
      request.flags.slice_owner == 0) [[unlikely]] {
    bound_program.require_dependent_execution();
  }
  if (bound_program.get_home() != request.header.partition) [[unlikely]] {
    bound_program.move_reference_reads(request.header.partition);
  }
  return {};
}

}  // namespace tessdb
