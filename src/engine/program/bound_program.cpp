#include "engine/program/bound_program.h"

#include "engine/program/program_errors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// Returns false unless `encoded` is exactly values.size() values.
[[gnu::flatten]] bool decode_values(ByteView encoded, std::span<ValueView> values) {
  Decoder decoder(encoded);
  for (auto value = values.begin(); value != values.end() && decoder.is_ok(); ++value) {
    decoder.read_into(*value);
  }
  return decoder.is_complete();
}

[[gnu::cold]] Status describe_parameter_error(ByteView parameters, std::size_t expected_count) {
  std::size_t count = 0;
  return visit_encoded<ValueView>(parameters, [&](ValueView) { ++count; })
             ? make_error(ErrorCode::kInvalidArgument, "the request has {} parameters; expected {}",
                          count, expected_count)
             : make_error(ErrorCode::kInvalidArgument, "parameter {} is malformed", count);
}

[[gnu::cold]] Status describe_unroutable_program(const CompiledProgram& program) {
  return {ErrorCode::kInvalidArgument, program.is_scan
                                           ? "a scan cannot be executed as a transaction"
                                           : "an insert has no value for a computed default"};
}

}  // namespace

inline std::span<OperationRoute> BoundProgram::resize_routes() {
  route_count_ = program_->route_plans.size();
  if (routes_.size() < route_count_) [[unlikely]] {
    routes_.resize(route_count_);
  }
  return {routes_.data(), route_count_};
}

inline bool BoundProgram::append_parameter_key(const RoutePlan& plan, Buffer& key) const {
  // No encoding is four times as long as its value, apart from a few bytes.
  constexpr std::size_t kMaxStringSize = kMaxKeySize / 8;
  if (plan.key_type == ValueType::kNull) {
    return false;
  }
  const ValueView value = parameters_[plan.parameter_index];
  if (value.get_type() != plan.key_type || value.get_string_size() > kMaxStringSize) {
    return false;
  }
  append_key_value(key, value);
  return true;
}

inline bool BoundProgram::hash_routing_key(std::size_t operation_index) {
  const RoutePlan& plan = program_->route_plans[operation_index];
  std::uint64_t& key_hash = routes_[operation_index].key_hash;
  const std::uint32_t offset = retained_keys_.size();
  KeyLocation location{offset};
  bool is_valid = true;
  if (plan.same_key_operation && routes_[*plan.same_key_operation].is_known) {
    key_hash = routes_[*plan.same_key_operation].key_hash;
    location = key_locations_[*plan.same_key_operation];
  } else if (append_parameter_key(plan, retained_keys_)) {
    location.size = retained_keys_.size() - offset;
    key_hash = hash_partition_key({retained_keys_.data() + offset, location.size});
  } else {
    const ByteView key = encode_routing_key(operation_index);
    key_hash = program_->operations[operation_index].table->hash_routing_key(key);
    retained_keys_.append(key);
    location.size = key.size();
    // A dependent execution needs no partition for a null key, but has lower limits than a plan.
    constexpr std::size_t kMaxSmallOperationCount = 64;
    is_valid = !has_key_error() && (is_key_complete_ || route_count_ > kMaxSmallOperationCount);
  }
  if (operation_index < kRetainedKeyCount) {
    key_locations_[operation_index] = location;
  } else {
    retained_keys_.truncate(offset);
  }
  return is_valid;
}

Status BoundProgram::bind(const CompiledProgram& program, ByteView parameters, ByteView hints,
                          const Topology& topology) {
  TESSDB_RETURN_IF_ERROR(set_parameters(program, parameters));
  return route_operations(hints, topology);
}

Status BoundProgram::bind_without_routes(const CompiledProgram& program, ByteView parameters) {
  TESSDB_CHECK(program.unique_key_operations.empty());
  program_ = &program;
  for (OperationRoute& route : resize_routes()) {
    route = {.is_known = false};
  }
  return set_parameters(program, parameters);
}

Status BoundProgram::set_parameters(const CompiledProgram& program, ByteView parameters) {
  program_ = &program;
  encoded_parameters_ = parameters;
  is_evaluator_bound_ = false;
  if (parameters_.size() < program.parameter_count) [[unlikely]] {
    parameters_.resize(program.parameter_count);
  }
  if (!decode_values(parameters, {parameters_.data(), program.parameter_count})) [[unlikely]] {
    return describe_parameter_error(parameters, program.parameter_count);
  }
  return {};
}

Result<IndexKey> BoundProgram::get_index_key(std::uint32_t operation_index) {
  key_.clear();
  const ByteView key = append_parameter_key(program_->route_plans[operation_index], key_)
                           ? key_.get_view()
                           : encode_routing_key(operation_index);
  if (has_key_error()) {
    return get_operation_error(operation_index);
  }
  return IndexKey{program_->operations[operation_index].unique_key->index->id, key};
}

Status BoundProgram::route_operations(ByteView hints, const Topology& topology) {
  if (program_->is_scan || program_->omits_computed_defaults) [[unlikely]] {
    return describe_unroutable_program(*program_);
  }
  Decoder hint_decoder(hints);
  const std::span<OperationRoute> routes = resize_routes();
  retained_keys_.clear();
  bool has_one_key = true;
  bool has_invalid_key = false;
  for (std::size_t index = 0; index < routes.size(); ++index) {
    const RoutePlan& plan = program_->route_plans[index];
    OperationRoute& route = routes[index];
    route = {
        .is_write = plan.is_write, .is_reference = plan.is_reference, .is_known = plan.is_known};
    if (plan.has_hint && hint_decoder.read<bool>()) {
      route.key_hash = program_->operations[index].table->hash_key(
          route.hint.emplace(hint_decoder.read<ByteView>()));
    } else if (plan.is_known && !hash_routing_key(index)) [[unlikely]] {
      evaluator_.clear_error();  // The operation may be skipped, or an earlier one may fail.
      has_invalid_key = true;
      route.is_known = false;
    }
    route.partition = topology.get_partition(route.key_hash);
    has_one_key &= route.is_known && !route.is_reference && route.key_hash == routes[0].key_hash;
  }
  if (!hint_decoder.is_complete()) [[unlikely]] {
    return make_error(ErrorCode::kInvalidArgument,
                      "the unique key hints are malformed; expected {}",
                      program_->unique_key_operations.size());
  }
  is_dependent_ = program_->is_dependent || has_invalid_key || (!has_one_key && exports_results());
  is_dependence_required_ = false;
  home_ = has_one_key ? routes[0].partition : choose_home(topology);
  partitions_.resize(1);
  partitions_[0] = home_;
  if (!has_one_key) {
    collect_partitions(topology);
  }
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
  for (OperationRoute& route : std::span(routes_).first(route_count_)) {
    route.partition = home;
  }
  return true;
}

bool BoundProgram::route_broadcast_operations(PartitionId local, const Topology& topology) {
  const std::vector<std::uint32_t>& indexes = program_->broadcast_operations;
  if (indexes.empty() || is_dependence_required_ ||
      indexes.size() * topology.get_partition_count() > kMaxRangePageCount ||
      std::ranges::count(get_routes(), false, &OperationRoute::is_known) > std::ssize(indexes)) {
    return false;
  }
  for (const std::uint32_t index : indexes) {
    routes_[index] = {.partition = local, .is_known = false};  // Its execution yields its locks.
  }
  partitions_.clear();
  for (PartitionId partition; partition.value < topology.get_partition_count(); ++partition.value) {
    partitions_.push_back(partition);
  }
  is_dependent_ = false;
  return true;
}

PartitionId BoundProgram::choose_home(const Topology& topology) const {
  const OperationRoute& home_route = routes_[program_->home_operation];
  if (home_route.is_known) [[likely]] {
    return home_route.partition;
  }
  const std::span<const OperationRoute> routes = get_routes();
  const auto first = std::ranges::find_if(
      routes, [](const OperationRoute& route) { return route.is_known && !route.is_reference; });
  return first != routes.end() ? first->partition
                               : topology.get_partition(hash_partition_key(encoded_parameters_));
}

void BoundProgram::bind_evaluator() {
  if (!std::exchange(is_evaluator_bound_, true)) {
    evaluator_.reset(&program_->expressions, get_parameters());
  }
}

bool BoundProgram::needs_partition(PartitionId partition) const {
  return !program_->can_skip_operations() &&
         (program_->writes_reference_table ||
          std::ranges::any_of(get_routes(), [&](const OperationRoute& route) {
            return route.is_known && !route.is_reference && route.partition == partition;
          }));
}

// A key with a null value is cut short. It matches no row, so any deterministic route is right.
ByteView BoundProgram::encode_routing_key(std::size_t operation_index) {
  bind_evaluator();
  const CompiledOperation& operation = program_->operations[operation_index];
  const Table& table =
      operation.unique_key != nullptr ? *operation.unique_key->index : *operation.table;
  key_.clear();
  is_key_complete_ = evaluator_.evaluate_key(
      std::span(operation.key).first(table.partition_key_length), table.key_types, key_);
  return key_.get_view();
}

Status BoundProgram::get_operation_error(std::size_t operation_index) const {
  return add_operation_context(evaluator_.get_error(), operation_index,
                               program_->operations[operation_index].table->schema.name);
}

// Compares keys instead of partitions, so that the choice does not depend on the cluster's size.
bool BoundProgram::exports_results() const {
  const std::uint64_t home_hash = routes_[program_->home_operation].key_hash;
  for (std::size_t index = 1; index < route_count_; ++index) {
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
  for (OperationRoute& route : std::span(routes_).first(route_count_)) {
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
