#include "engine/transaction/slices/sweep.h"

#include "common/errors.h"
#include "engine/program/index_key.h"
#include "engine/storage/range_bounds.h"

namespace tessdb {
namespace {

constexpr std::size_t kListedKeyCount = 64;

// The parameters of the primary key follow those of `compiled`.
std::string make_keyed_program(ByteView encoded, const CompiledProgram& compiled) {
  Program program = decode<Program>(encoded).value();
  Operation& operation = program.operations.front();
  operation.key = {};
  while (operation.key.values.size() < compiled.operations.front().table->key_columns.size()) {
    operation.key.values.push_back(
        parameter(compiled.parameter_count + operation.key.values.size()));
  }
  operation.row_limit = {};
  operation.start_key = operation.end_key = {};
  operation.is_start_exclusive = operation.is_end_exclusive = operation.is_descending = false;
  return encode_to_string(program);
}

}  // namespace

bool reads_only_keys(const CompiledOperation& operation) {
  ColumnMask other_columns = operation.read_columns;
  const auto remove_columns = [&](std::span<const std::uint16_t> columns) {
    for (const std::uint16_t column_index : columns) {
      other_columns &=
          column_index < kDistinctColumnBitCount ? ~get_column_bit(column_index) : ~ColumnMask{0};
    }
  };
  remove_columns(operation.table->key_columns);
  if (operation.unique_key != nullptr) {
    remove_columns(operation.unique_key->columns);  // The lock of its entry protects them.
  }
  return other_columns == 0 && !operation.is_write() && !operation.reads_version &&
         is_key_order(operation.index);
}

Result<std::unique_ptr<Sweep>> Sweep::create(ByteView program, ByteView parameters,
                                             const Catalog& catalog, std::uint32_t first_index) {
  TESSDB_ASSIGN_OR_RETURN(compiled, compile_program(program, catalog));
  const CompiledOperation& operation = compiled->operations.front();
  if (compiled->operations.size() != 1 || operation.table->schema.is_reference ||
      (operation.key_kind != KeyKind::kRange && operation.key_kind != KeyKind::kPrefix) ||
      (operation.is_write() && operation.row_limit != kNoExpression)) {
    return Status(ErrorCode::kInvalidArgument,
                  "a sweep needs one range or prefix, without a reference table, and a write "
                  "cannot have a row limit");
  }
  BoundProgram bound;
  TESSDB_RETURN_IF_ERROR(bound.set_parameters(*compiled, parameters));
  Evaluator evaluator;
  evaluator.reset(&compiled->expressions, bound.get_parameters());
  Buffer key;
  auto sweep = std::make_unique<Sweep>();
  sweep->bounds_ = evaluate_bounds(operation, evaluator, key);
  if (evaluator.has_failed()) {
    return evaluator.get_error();
  }
  sweep->table_id_ = operation.table->id;
  sweep->index_id_ = operation.index != nullptr ? operation.index->id : TableId();
  sweep->keyed_program_ = make_keyed_program(program, *compiled);
  sweep->parameters_ = parameters;
  sweep->reads_only_keys_ = tessdb::reads_only_keys(operation);
  sweep->first_index_ = first_index;
  if (sweep->bounds_) {
    sweep->remaining_bounds_ = {sweep->bounds_->lower, sweep->bounds_->upper};
  } else {
    sweep->source_ = Source::kConcurrentWrites;
  }
  return sweep;
}

std::optional<ByteView> Sweep::peek_key(const TableStore& rows, const TableLocks* locks) {
  if (listed_keys_.empty() && source_ == Source::kOwnWrites) {
    list_own_keys(is_finished() ? nullptr : locks);
  } else if (listed_keys_.empty() && source_ == Source::kTable) {
    list_stored_keys(rows);
  }
  if (!listed_keys_.empty()) {
    return listed_keys_.front();
  }
  return get_progress() == SweepProgress::kCatchingUp
             ? std::optional<ByteView>(*written_keys_.begin())
             : std::nullopt;
}

void Sweep::pop_key() {
  if (listed_keys_.empty()) {
    written_keys_.erase(written_keys_.begin());
  } else {
    listed_keys_.pop_front();
  }
}

void Sweep::list_own_keys(const TableLocks* locks) {
  std::size_t visited_count = 0;
  if (locks != nullptr) {
    locks->visit_locks(std::string(next_own_key_), [&](ByteView key, const RowLock& lock) {
      if (!lock.write.empty()) {
        listed_keys_.emplace_back(key);
      }
      next_own_key_.assign(key).push_back('\0');
      return ++visited_count < kListedKeyCount;
    });
  }
  if (visited_count < kListedKeyCount) {
    source_ = Source::kTable;
  }
}

void Sweep::list_stored_keys(const TableStore& rows) {
  const Table& table = rows.get_table();
  const Index* index = table.find_index(index_id_);
  const SecondaryIndex* entries = rows.get_indexes().find_complete_index(index_id_);
  std::string last_entry;
  const auto add_key = [&](ByteView key, ByteView entry) {
    listed_keys_.emplace_back(key);
    if (listed_keys_.size() == kListedKeyCount) {
      last_entry = entry;
    }
    return listed_keys_.size() < kListedKeyCount;
  };
  const auto add_row = [&](const Row& row) { return add_key(row.get_key(), row.get_key()); };
  if (entries != nullptr) {
    entries->visit_range(remaining_bounds_, [&](ByteView entry) {
      return add_key(get_entry_primary_key(index, entry), entry);
    });
  } else if (table.is_ordered() && is_key_order(index)) {
    rows.visit_range(remaining_bounds_, add_row);
  } else {
    rows.get_index().visit_rows(cursor_, add_row);
    source_ = cursor_.is_finished ? Source::kConcurrentWrites : source_;
    return;
  }
  if (last_entry.empty()) {
    source_ = Source::kConcurrentWrites;
  } else {
    remaining_bounds_.advance_past(last_entry);
  }
}

bool Sweep::contains_row(const Table& table, const Row& row, Buffer& entry) const {
  return bounds_ &&
         encode_index_entry(table, table.find_index(index_id_),
                            {&table.layout, row.get_body().data()}, row.get_key(), entry) &&
         bounds_->contains(entry.get_view());
}

void Sweep::encode_parameters(const Table& table, const Row& row, Buffer& parameters) const {
  parameters.clear();
  parameters.append(parameters_);
  for (const std::uint16_t column_index : table.key_columns) {
    encode(parameters, table.layout.read_column(row.get_body().data(), column_index));
  }
}

bool Sweep::has_evaluated_row(const RowLock& lock) const {
  return is_finished()
             ? (reads_only_keys_ ? lock.first_index : lock.first_blocking_index) <= last_index_
             : lock.last_index >= first_index_;
}

SweepProgress Sweep::get_progress() const {
  return source_ != Source::kConcurrentWrites || !listed_keys_.empty() ? SweepProgress::kScanning
         : written_keys_.empty()                                       ? SweepProgress::kCaughtUp
                                                                       : SweepProgress::kCatchingUp;
}

}  // namespace tessdb
