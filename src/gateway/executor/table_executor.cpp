#include "gateway/executor/table_executor.h"

#include "engine/program/expression_rewriting.h"
#include "gateway/types/array_value.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

using Mode = SqlTransaction::Mode;

std::uint64_t TableExecutor::create_writer_id(const TableOperation& plan) {
  thread_local std::uint64_t last_id = 0;
  return plan.kind == StatementKind::kSelect ? 0 : ++last_id;
}

void TableExecutor::add_keyed_steps(std::size_t input_index) {
  input_index_ = input_index;
  row_.load_row(inputs_[input_index]);
  if (plan_.kind != StatementKind::kSelect) {
    // Only a write that has read its rows has a key here. A join may find a row again.
    const auto key = encode_key(row_, plan_.target.offset, table_.key_columns);
    if ((key && !selected_keys_.insert(*key).second) ||
        !row_.run_stages(plan_.stages, context_.evaluator)) {
      return;
    }
  }
  // A row is not compared with a null bound.
  for (const KeyBound& bound : {plan_.access.lower_bound, plan_.access.upper_bound}) {
    if (bound.value && context_.evaluator.evaluate_expression(*bound.value, row_).is_null()) {
      return;
    }
  }
  std::vector<std::vector<Value>> values;
  for (const KeyColumn& column : plan_.access.key_columns) {
    if (values.emplace_back(list_key_values(column)).empty()) {
      return;
    }
  }
  if (steps_.empty() && !values.empty() && slices_ == nullptr) {
    steps_.reserve(std::min(values.back().size(), kMaxOperationCount));
  }
  add_key_combinations(values);
}

void TableExecutor::add_insertion(RowView input, const ExpressionList& values) {
  row_.load_row(input);
  for (std::size_t index = 0; index < values.size(); ++index) {
    row_.set_entry(plan_.variable_offset + index,
                   context_.evaluator.evaluate_expression(*values[index], row_));
  }
  if (!row_.run_stages(plan_.stages, context_.evaluator)) {
    return;
  }
  evaluate_checks(plan_.proposed_row_checks, row_);
  PrimaryKey key;
  for (const std::uint16_t column_index : table_.key_columns) {
    key.emplace_back(row_[plan_.variable_offset + column_index]);
  }
  if (plan_.conflict) {
    return add_conflict_handling_step(key);
  }
  set_primary_key(key);
  add_step(plan_.operation);
}

bool TableExecutor::has_pending_dependency(const Step& step) {
  for (; indexed_step_count_ < steps_.size(); ++indexed_step_count_) {
    provided_keys_.insert(steps_[indexed_step_count_].provided.begin(),
                          steps_[indexed_step_count_].provided.end());
  }
  return std::ranges::any_of(step.needed,
                             [&](ConflictKey key) { return provided_keys_.contains(key); });
}

void TableExecutor::flush_batch() {
  if (const std::optional<SlicedTables::Batch> batch = std::exchange(batch_, std::nullopt)) {
    if (requires_order_) {
      batch->operations->require_order();
    }
    context_.transaction.execute_batch(*batch,
                                       [&](std::size_t index, const OperationResult& result) {
                                         if (index < pending_keys_.size() && result.has_row()) {
                                           affected_keys_.insert(pending_keys_[index]);
                                         }
                                         consume_result(step_inputs_[index], result);
                                         return true;
                                       });
  }
}

void TableExecutor::flush_steps(Mode mode) {
  flush_batch();
  SqlTransaction& transaction = context_.transaction;
  if (locks_rows_) {
    transaction.lock_written_rows({});
  }
  if (locks_rows_ && plan_.access.is_in_one_partition()) {
    std::vector<ConflictKey> keys(steps_.size());
    std::ranges::transform(steps_, keys.begin(), &Step::lock_key);
    const bool has_new_lock = transaction.lock_rows(*plan_.target.table, std::move(keys));
    if (has_new_lock && plan_.access.kind == KeyKind::kPrimary) {
      lease_selected_rows();
    }
  }
  std::size_t index = 0;
  const bool has_results = transaction.execute_steps(
      std::exchange(steps_, {}), mode, [&](const OperationResult& result) {
        consume_result(step_inputs_[index], result);
        if (index < pending_keys_.size() && result.has_row()) {
          affected_keys_.insert(pending_keys_[index]);
        }
        ++index;
      });
  if (!has_results) {
    // Only the result of a plain INSERT follows from its commit.
    if (plan_.kind != StatementKind::kInsert || plan_.conflict || !plan_.result_indexes.empty()) {
      transaction.throw_results_discarded();
    }
    for (const std::size_t input_index : step_inputs_) {
      consume_(input_index, inputs_[input_index]);
    }
  }
  step_inputs_.clear();
  pending_keys_.clear();
  pending_conflict_keys_.clear();
  provided_keys_.clear();
  indexed_step_count_ = 0;
  if (transaction.lock_rows(*plan_.target.table, std::exchange(read_rows_, {}))) {
    transaction.lease_rows(plan_.target.table, std::move(read_keys_));
    throw StatementConflict("a row may have changed before it was locked");
  }
  read_keys_.clear();
}

void TableExecutor::lease_selected_rows() {
  if (steps_.size() == 1 && context_.transaction.is_empty()) {
    steps_[0].lease_mode = LeaseMode::kExclusive;
    return;
  }
  std::vector<PrimaryKey> keys;
  keys.reserve(steps_.size());
  for (const Step& step : steps_) {
    keys.emplace_back(step.values.begin(), step.values.begin() + std::ssize(table_.key_columns));
  }
  context_.transaction.lease_rows(plan_.target.table, std::move(keys));
}

void TableExecutor::scan_snapshot() {
  ClusterContext& cluster = context_.cluster;
  std::vector<ScanQuery> queries(1);
  Step step(plan_, plan_.operation, context_.evaluator, inputs_[0], false);
  step.operation->append_to_program(queries[0].program, 0);
  Operation& scan = queries[0].program.operations[0];
  scan.key.kind = KeyKind::kScan;
  scan.row_limit = {};
  scan.is_descending = false;
  queries[0].parameters = std::move(step.values);
  // The row limit may have been the last parameter.
  std::uint32_t parameter_count = 0;
  rewrite_nodes(scan, [&](const ExpressionNode& node) {
    if (node.opcode == Opcode::kParameter) {
      parameter_count = std::max(parameter_count, node.index + 1);
    }
  });
  queries[0].parameters.resize(parameter_count);
  queries[0].expected_columns = table_.schema.columns;
  context_.transaction.confirm_tables();
  const auto cursor =
      cluster.call_client<ScanCursor>(context_.task, &AsyncClient::open_scan_async, queries);
  ScanPage page;
  do {
    try {
      page =
          cluster.call_client<ScanPage>(context_.task, &AsyncClient::read_scan_page_async, cursor);
    } catch (const SqlError& error) {
      throw SqlError(step.deferred_error && error.code == sqlstate::kDivisionByZero
                         ? step.deferred_error->error
                         : error);
    }
    // The client library keeps a page of each partition while the session waits for its client.
    check_free_memory(page.rows.get_fingerprint().data.size() * cluster.partition_count);
  } while (consume_result(0, page.rows) && !page.is_last);
}

std::string TableExecutor::set_primary_key(const PrimaryKey& key) {
  for (std::size_t index = 0; index < key.size(); ++index) {
    row_.set_entry(plan_.target.offset + table_.key_columns[index], key[index]);
  }
  return encode_key(row_, plan_.target.offset, table_.key_columns).value_or("");
}

void TableExecutor::add_step(const TemplatePointer& operation) {
  context_.task.yield_periodically();
  const bool finds_unique_conflicts = plan_.conflict && !plan_.finders.empty();
  Step step(plan_, operation, context_.evaluator, row_,
            slices_ != nullptr ? finds_unique_conflicts : is_tracked_);
  if (finds_unique_conflicts) {
    pending_conflict_keys_.insert(step.provided.begin(), step.provided.end());
  }
  byte_count_ += step.get_byte_count();
  step_inputs_.push_back(input_index_);
  if (slices_ != nullptr) {
    return slices_->add_step(batch_ ? *batch_ : batch_.emplace(slices_->create_batch()), step);
  }
  step.writer_id = writer_id_;
  steps_.push_back(std::move(step));
  if (avoids_leases_) {
    steps_.back().lease_mode = LeaseMode::kNone;
  }
  context_.transaction.check_statement_size(++step_count_, byte_count_);
  check_transaction_size(steps_.size(), byte_count_);
}

bool TableExecutor::consume_result(std::size_t input_index, const OperationResult& result) {
  if (!result.has_row()) {
    return true;
  }
  result.read_values(result_values_);
  result_row_.assign(inputs_[input_index].begin(), inputs_[input_index].end());
  for (std::size_t row_index = 0; row_index < result.get_row_count(); ++row_index) {
    for (std::size_t index = 0; index < plan_.result_indexes.size(); ++index) {
      result_row_[plan_.result_indexes[index]] =
          result_values_[row_index * result.get_value_count() + index];
    }
    evaluate_checks(plan_.time_zone_checks, result_row_);
    if (locks_rows_ && plan_.access.kind != KeyKind::kPrimary) {
      read_rows_.push_back(get_target_row_key(plan_, result_row_));
      PrimaryKey& key = read_keys_.emplace_back();
      for (const std::uint16_t column_index : table_.key_columns) {
        key.emplace_back(result_row_[plan_.target.offset + column_index]);
      }
    }
    if (!consume_(input_index, result_row_)) {
      return false;
    }
  }
  return true;
}

void TableExecutor::evaluate_checks(const std::vector<GatewayCheck>& checks, RowView row) {
  for (const auto& [name, condition] : checks) {
    if (context_.evaluator.evaluate_expression(*condition, row).get_view() == ValueView(false)) {
      throw SqlError(sqlstate::kCheckViolation,
                     R"(new row for relation "{}" violates check constraint "{}")",
                     table_.schema.name, name);
    }
  }
}

// Returns the distinct values other than null, in the order of their first occurrence.
std::vector<Value> TableExecutor::list_key_values(const KeyColumn& column) {
  std::vector<Value> values;
  std::size_t byte_count = 0;
  for (const ExpressionPointer& expression : column.values) {
    Value value = context_.evaluator.evaluate_expression(*expression, row_);
    byte_count += value.get_view().get_string_size();
    check_transaction_size(0, byte_count);
    if (expression->type.is_array) {
      std::ranges::move(list_elements(value), std::back_inserter(values));
    } else {
      values.push_back(std::move(value));
    }
  }
  boost::unordered_flat_set<std::string> seen_keys;
  Buffer key;
  const bool is_list = values.size() > 1;
  std::erase_if(values, [&](const Value& value) {
    if (value.is_null() || !is_list) {
      return value.is_null();
    }
    key.clear();
    append_grouping_key(key, value);
    return !seen_keys.emplace(key.get_view()).second;
  });
  return values;
}

// `values` has a list for each of the last key columns.
void TableExecutor::add_key_combinations(std::span<const std::vector<Value>> values) {
  const AccessPath& access = plan_.access;
  if (values.empty()) {
    return access.kind == KeyKind::kUnique ? add_unique_key_steps() : add_step(plan_.operation);
  }
  const std::size_t row_index =
      (access.kind == KeyKind::kUnique ? plan_.variable_offset : plan_.target.offset) +
      access.key_columns[access.key_columns.size() - values.size()].column_index;
  for (const Value& value : values.front()) {
    row_.set_view(row_index, value);
    add_key_combinations(values.subspan(1));
  }
}

void TableExecutor::add_unique_key_steps() {
  // The pending steps of this statement do not count: it selects its rows before it writes any.
  if (!context_.transaction.get_steps().has_added_unique_entries(*plan_.target.table) &&
      !(plan_.adds_unique_entries && plan_.access.has_several_keys())) {
    return add_step(plan_.operation);
  }
  // An earlier step of this statement may give a row this key, so the row is determined now.
  std::vector<Step> verifications;
  for (const PrimaryKey& key : list_candidates(plan_.finders[0])) {
    set_primary_key(key);
    verifications.emplace_back(plan_, plan_.finders[0].verification, context_.evaluator, row_);
  }
  if (const std::optional<PrimaryKey> key = read_row(std::move(verifications))) {
    set_primary_key(*key);
    add_step(plan_.operation_by_primary_key);
  }
}

// Returns rows among which is the one, if any, that has the unique key value of the variables.
std::vector<PrimaryKey> TableExecutor::list_candidates(const UniqueKeyFinder& finder) {
  Step lookup(plan_, finder.lookup, context_.evaluator, row_);
  lookup.precedes_writes = true;
  lookup.needs_lock = plan_.conflict.has_value();
  lookup.needed.clear();
  std::vector<PrimaryKey> keys = context_.transaction.get_steps().list_written_keys(
      get_variable_unique_key(plan_, finder.unique_key_index, row_));
  if (std::optional<PrimaryKey> key = read_row({std::move(lookup)})) {
    keys.push_back(std::move(*key));
  }
  std::set<std::string> encoded_keys;
  std::erase_if(keys, [&](const PrimaryKey& key) {
    return !encoded_keys.insert(set_primary_key(key)).second;
  });
  return keys;
}

std::optional<std::vector<Value>> TableExecutor::read_row(std::vector<Step> steps) {
  std::optional<std::vector<Value>> values;
  const auto read_values = [&](const OperationResult& result) {
    for (const ResultRow& row : result.get_rows()) {
      values.emplace(row.begin(), row.end());
    }
  };
  if (slices_ == nullptr) {
    for (Step& step : steps) {
      step.writer_id = writer_id_;
    }
    context_.transaction.execute_steps(std::move(steps), Mode::kDryRun, read_values);
    return values;
  }
  SlicedTables::Batch batch = slices_->create_batch();
  for (const Step& step : steps) {
    slices_->add_step(batch, step);
  }
  context_.transaction.execute_batch(batch,
                                     [&](std::size_t /*index*/, const OperationResult& result) {
                                       read_values(result);
                                       return true;
                                     });
  return values;
}

}  // namespace tessdb::gateway
