#include "gateway/executor/plan_executor.h"

#include <set>

#include "security/crypto.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kHiddenKeySize = 16;

class PlanRunner : PlanExecution {
 public:
  PlanRunner(const PlanExecution& execution, SlotValues slots)
      : PlanExecution(execution), slots_(std::move(slots)), pipeline_(plan, slots_, sink) {}

  std::uint64_t run_statement() {
    if (!plan.table) {
      run_without_table();
    } else if (plan.kind == StatementKind::kInsert) {
      add_insertions();
    } else if (pipeline_.is_complete()) {
      return 0;  // LIMIT 0.
    } else if (plan.key_kind == KeyKind::kScan) {
      run_scan();
    } else {
      add_keyed_steps(0);
    }
    return finish_statement();
  }

  std::uint64_t run_insertions(SlotSource read_slots) {
    while (std::optional<SlotValues> slots = read_slots()) {
      slots_ = std::move(*slots);
      add_insertions();
    }
    return finish_statement();
  }

 private:
  using Mode = SqlTransaction::Mode;

  std::uint64_t finish_statement() {
    // Sorting and aggregation can fail, which must not happen after earlier writes have committed.
    const bool commits =
        ends_transaction && (plan.kind != StatementKind::kSelect || transaction.is_empty());
    flush_steps(commits ? Mode::kCommit : Mode::kDryRun);
    return pipeline_.finish_rows();
  }

  // Without a table, the filter and each returned value are single slots.
  void run_without_table() {
    const auto read_slot = [&](const Expression& expression) -> ValueView {
      return slots_[plan.operation->slots[expression.get_nodes().front().index]];
    };
    const Operation& operation = plan.operation->operation;
    if (operation.conditions.empty() ||
        read_slot(operation.conditions[0].predicate) == ValueView(true)) {
      std::vector<ValueView> row(operation.returned_values.size());
      std::transform(operation.returned_values.begin(), operation.returned_values.end(),
                     row.begin(), read_slot);
      pipeline_.add_row(row);
    }
  }

  void run_scan() {
    if (!ends_transaction || !transaction.is_empty()) {
      throw_unsupported("a SELECT without a key in a transaction of several statements",
                        "Run it alone in autocommit mode, or compare all columns of the partition "
                        "key or of a unique key with = or IN.");
    }
    std::vector<ScanQuery> queries(1);
    plan.operation->append_to_program(queries[0].program, 0);
    queries[0].parameters = plan.operation->gather_values(slots_);
    cluster.refresh_schema(task);
    cluster.schema.check_current(*plan.table);
    const auto cursor =
        cluster.call_client<ScanCursor>(task, &AsyncClient::open_scan_async, queries);
    for (ScanPage page; !page.is_last && !pipeline_.is_complete();) {
      page = cluster.call_client<ScanPage>(task, &AsyncClient::read_scan_page_async, cursor);
      pipeline_.add_result(page.rows);
    }
  }

  // Adds a step for each distinct combination of the key values from `position` on.
  void add_keyed_steps(std::size_t position) {
    const bool is_unique_key = plan.key_kind == KeyKind::kUnique;
    if (position == plan.key_values.size()) {
      return is_unique_key ? add_unique_key_steps() : add_step(plan.operation);
    }
    const ColumnConstraint& constraint = plan.key_values[position];
    const SlotIndex first_slot = is_unique_key ? plan.row_slots : plan.key_slots;
    std::set<std::string> seen_values;
    for (const SlotIndex slot : constraint.values) {
      slots_[first_slot + constraint.column_index] = slots_[slot];
      if (constraint.values.size() == 1 ||
          seen_values
              .insert(encode_key(slots_, first_slot, {&constraint.column_index, 1}).value_or(""))
              .second) {
        add_keyed_steps(position + 1);
      }
    }
  }

  void add_unique_key_steps() {
    // The pending steps of this statement do not count: it selects its rows before it writes any.
    const bool has_several_keys = std::any_of(
        plan.key_values.begin(), plan.key_values.end(),
        [](const ColumnConstraint& constraint) { return constraint.values.size() > 1; });
    if (!transaction.get_steps().has_added_unique_entries(*plan.table) &&
        !(plan.adds_unique_entries && has_several_keys)) {
      return add_step(plan.operation);
    }
    for (const PrimaryKey& key : list_candidates(plan.finders[0])) {
      if (selected_keys_.insert(set_primary_key(key)).second) {
        add_step(plan.operation_by_primary_key);
      }
    }
  }

  // Returns rows among which is the one, if any, that has the unique key value in the row slots.
  std::vector<PrimaryKey> list_candidates(const UniqueKeyFinder& finder) {
    Step lookup(plan, finder.lookup, slots_);
    lookup.precedes_writes = true;
    lookup.needed.clear();
    std::vector<PrimaryKey> keys = transaction.get_steps().list_written_keys(
        get_unique_value_footprints(plan, finder.unique_key_index, slots_));
    if (std::optional<PrimaryKey> key = read_primary_key({std::move(lookup)})) {
      keys.push_back(std::move(*key));
    }
    return keys;
  }

  std::optional<PrimaryKey> read_primary_key(std::vector<Step> steps) {
    std::optional<PrimaryKey> key;
    transaction.execute_steps(std::move(steps), Mode::kDryRun, [&](const OperationResult& result) {
      for (const ResultRow& row : result.get_rows()) {
        key.emplace(row.begin(), row.end());
      }
    });
    return key;
  }

  // Returns the encoding of `key`.
  std::string set_primary_key(const PrimaryKey& key) {
    const std::vector<std::uint16_t>& columns = plan.table->definition->key_columns;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      slots_[plan.key_slots + columns[index]] = key[index];
    }
    return encode_key(slots_, plan.key_slots, columns).value_or("");
  }

  void add_insertions() {
    for (const std::vector<SlotIndex>& row : plan.inserted_rows) {
      for (std::size_t index = 0; index < row.size(); ++index) {
        slots_[plan.row_slots + index] = slots_[row[index]];
      }
      PrimaryKey key;
      for (const std::uint16_t column_index : plan.table->definition->key_columns) {
        const bool is_hidden = plan.table->columns[column_index].name == kRowIdColumn;
        key.push_back(is_hidden ? Value(Bytes{generate_random_bytes(kHiddenKeySize)})
                                : slots_[plan.row_slots + column_index]);
      }
      if (plan.conflict_operation) {
        add_conflict_handling_step(key);
      } else {
        set_primary_key(key);
        add_step(plan.operation);
      }
    }
  }

  // The cluster handles a conflict on the primary key. For one on a unique key, the operation is
  // directed at the conflicting row, which turns it into a conflict on the primary key.
  void add_conflict_handling_step(const PrimaryKey& proposed_key) {
    const std::optional<PrimaryKey> conflicting_key = find_unique_conflict();
    const std::string key = set_primary_key(conflicting_key.value_or(proposed_key));
    const bool handles_conflict = conflicting_key || plan.handles_primary_key_conflict;
    if (!selected_keys_.insert(key).second && handles_conflict &&
        plan.conflict_operation->operation.kind == OperationKind::kUpsert) {
      flush_steps(Mode::kDryRun);
      if (affected_keys_.contains(key)) {
        throw SqlError(sqlstate::kCardinalityViolation,
                       "ON CONFLICT DO UPDATE command cannot affect row a second time");
      }
    }
    add_step(handles_conflict ? plan.conflict_operation : plan.operation);
    pending_keys_.push_back(key);
    pending_footprints_.insert(steps_.back().provided.begin(), steps_.back().provided.end());
  }

  std::optional<PrimaryKey> find_unique_conflict() {
    for (const UniqueKeyFinder& finder : plan.finders) {
      for (const Footprint footprint :
           get_unique_value_footprints(plan, finder.unique_key_index, slots_)) {
        if (pending_footprints_.contains(footprint)) {
          flush_steps(Mode::kDryRun);
        }
      }
      std::vector<Step> verifications;
      for (const PrimaryKey& key : list_candidates(finder)) {
        set_primary_key(key);
        verifications.emplace_back(plan, finder.verification, slots_);
      }
      if (std::optional<PrimaryKey> key = read_primary_key(std::move(verifications))) {
        return key;
      }
    }
    return std::nullopt;
  }

  void add_step(const TemplatePointer& operation) {
    byte_count_ += steps_.emplace_back(plan, operation, slots_).get_byte_count();
    SqlTransaction::check_size(steps_.size(), byte_count_);
  }

  void flush_steps(Mode mode) {
    auto key = pending_keys_.begin();
    transaction.execute_steps(std::exchange(steps_, {}), mode, [&](const OperationResult& result) {
      pipeline_.add_result(result);
      if (key != pending_keys_.end()) {
        if (result.has_row()) {
          affected_keys_.insert(*key);
        }
        ++key;
      }
    });
    pending_keys_.clear();
    pending_footprints_.clear();
  }

  SlotValues slots_;
  RowPipeline pipeline_;
  std::vector<Step> steps_;  // Not executed yet.
  std::size_t byte_count_ = 0;
  std::set<std::string> selected_keys_;

  // For ON CONFLICT.
  std::vector<std::string> pending_keys_;  // Parallel to `steps_`.
  std::set<Footprint> pending_footprints_;
  std::set<std::string> affected_keys_;
};

}  // namespace

std::uint64_t execute_plan(const PlanExecution& execution, SlotValues slots) {
  return PlanRunner(execution, std::move(slots)).run_statement();
}

std::uint64_t execute_insertions(const PlanExecution& execution, SlotSource read_slots) {
  return PlanRunner(execution, {}).run_insertions(read_slots);
}

}  // namespace tessdb::gateway
