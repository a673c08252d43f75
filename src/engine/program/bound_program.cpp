#include "engine/program/bound_program.h"

#include "engine/program/program_errors.h"

namespace tessdb {

Status BoundProgram::bind(const CompiledProgram& program, ByteView parameters, ByteView hints,
                          const Topology& topology) {
  TESSDB_RETURN_IF_ERROR(set_parameters(program, parameters));
  return route_operations(hints, topology);
}

Status BoundProgram::bind_without_routes(const CompiledProgram& program, ByteView parameters) {
  TESSDB_CHECK(program.unique_key_operations.empty());
  routes_.assign(program.operations.size(), {.is_known = false});
  return set_parameters(program, parameters);
}

Status BoundProgram::set_parameters(const CompiledProgram& program, ByteView parameters) {
  program_ = &program;
  encoded_parameters_ = parameters;
  parameters_.resize(program.parameter_count);
  Decoder decoder(parameters);
  std::size_t count = 0;
  for (ValueView excess; !decoder.get_remainder().empty(); ++count) {
    decoder.read_into(count < parameters_.size() ? parameters_[count] : excess);
  }
  if (!decoder.is_ok()) {
    return make_error(ErrorCode::kInvalidArgument, "parameter {} is malformed", count - 1);
  }
  if (count != parameters_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} parameters; expected {}",
                      count, parameters_.size());
  }
  evaluator_.reset(&program.expressions, parameters_);
  return {};
}

Result<IndexKey> BoundProgram::get_index_key(std::uint32_t operation_index) {
  const CompiledOperation& operation = program_->operations[operation_index];
  const ByteView key = encode_routing_key(operation);
  if (evaluator_.has_failed()) {
    return get_operation_error(operation_index);
  }
  return IndexKey{operation.unique_key->index->id, key};
}

Status BoundProgram::route_operations(ByteView hints, const Topology& topology) {
  if (program_->is_scan) {
    return {ErrorCode::kInvalidArgument, "a scan cannot be executed as a transaction"};
  }
  if (program_->omits_computed_defaults) [[unlikely]] {
    return {ErrorCode::kInvalidArgument, "an insert has no value for a computed default"};
  }
  Decoder hint_decoder(hints);
  routes_.resize(program_->operations.size());
  retained_keys_.clear();
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    const CompiledOperation& operation = program_->operations[index];
    OperationRoute& route = routes_[index];
    route.hint.reset();
    if (operation.has_hint) {
      hint_decoder.read_into(route.hint);
    }
    TESSDB_RETURN_IF_ERROR(route_operation(index, topology));
  }
  if (!hint_decoder.is_complete()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the unique key hints are malformed; expected {}",
                      program_->unique_key_operations.size());
  }
  is_dependent_ = program_->is_dependent || exports_results();
  home_ = choose_home(topology);
  collect_partitions(topology);
  return {};
}

bool BoundProgram::move_reference_reads(PartitionId home) {
  const auto is_reference_read = [&](const CompiledOperation& operation) {
    return !operation.has_table() ||
           (operation.table->schema.is_reference && !operation.is_write());
  };
  if (!std::ranges::all_of(program_->operations, is_reference_read)) {
    return false;
  }
  home_ = home;
  partitions_.assign(1, home);
  for (OperationRoute& route : routes_) {
    route.partition = home;
  }
  return true;
}

Status BoundProgram::route_operation(std::size_t operation_index, const Topology& topology) {
  const CompiledOperation& operation = program_->operations[operation_index];
  OperationRoute& route = routes_[operation_index];
  route.is_known =
      !operation.has_derived_key && operation.has_table() && !operation.spans_partitions;
  route.is_write = operation.is_write();
  route.is_reference = operation.table->schema.is_reference;
  key_.clear();
  route.key_hash = !route.is_known ? 0
                   : route.hint    ? operation.table->hash_key(*route.hint)
                                : operation.table->hash_routing_key(encode_routing_key(operation));
  route.partition = topology.get_partition(route.key_hash);
  if (evaluator_.has_failed()) [[unlikely]] {
    if (!program_->is_dependent) {
      return get_operation_error(operation_index);
    }
    evaluator_.clear_error();  // The operation may be skipped.
    route.is_known = false;
  }
  if (operation_index < kRetainedKeyCount) {
    retained_keys_.append(key_.get_view());
    key_offsets_[operation_index + 1] = retained_keys_.size();
  }
  return {};
}

PartitionId BoundProgram::choose_home(const Topology& topology) const {
  const OperationRoute& home_route = routes_[program_->home_operation];
  if (home_route.is_known) [[likely]] {
    return home_route.partition;
  }
  const auto first = std::ranges::find_if(
      routes_, [](const OperationRoute& route) { return route.is_known && !route.is_reference; });
  return first != routes_.end() ? first->partition
                                : topology.get_partition(hash_partition_key(encoded_parameters_));
}

// A key with a null value is cut short. It matches no row, so any deterministic route is right.
ByteView BoundProgram::encode_routing_key(const CompiledOperation& operation) {
  const Table& table =
      operation.unique_key != nullptr ? *operation.unique_key->index : *operation.table;
  key_.clear();
  evaluator_.evaluate_key(std::span(operation.key).first(table.partition_key_length),
                          table.key_types, key_);
  return key_.get_view();
}

Status BoundProgram::get_operation_error(std::size_t operation_index) const {
  return add_operation_context(evaluator_.get_error(), operation_index,
                               program_->operations[operation_index].table->schema.name);
}

// Compares keys instead of partitions, so that the choice does not depend on the cluster's size.
bool BoundProgram::exports_results() const {
  const std::uint64_t home_hash = routes_[program_->home_operation].key_hash;
  for (std::size_t index = 1; index < routes_.size(); ++index) {
    const OperationRoute& route = routes_[index];
    if (route.key_hash == home_hash && !route.is_reference) {
      continue;
    }
    for (const std::uint32_t dependency : program_->operations[index].dependencies) {
      const OperationRoute& source = routes_[dependency];
      if (!source.is_reference && (route.is_reference || source.key_hash != route.key_hash)) {
        return true;
      }
    }
  }
  return false;
}

void BoundProgram::collect_partitions(const Topology& topology) {
  const PartitionId home = home_;
  partitions_.clear();
  partitions_.push_back(home);
  for (OperationRoute& route : routes_) {
    if (route.is_reference || !route.is_known) {
      route.partition = home;
    } else if (route.partition != home) {
      partitions_.push_back(route.partition);
    }
  }
  if (program_->writes_reference_table) {
    for (std::uint32_t index = 0; index < topology.get_partition_count(); ++index) {
      partitions_.push_back({static_cast<std::uint16_t>(index)});
    }
  }
  if (partitions_.size() > 1) {
    std::sort(partitions_.begin(), partitions_.end());
    partitions_.erase(std::unique(partitions_.begin(), partitions_.end()), partitions_.end());
  }
}

}  // namespace tessdb
