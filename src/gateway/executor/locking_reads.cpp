#include "gateway/executor/locking_reads.h"

#include <numeric>

namespace tessdb::gateway {
namespace {

// The first read expects this many locked rows, and each further one four times as many.
constexpr std::uint64_t kInitialSkippedRowCount = 32;

// Sets `own_steps`, which follow those of the subqueries and functions in the arguments.
RowBuffer read_rows(const TableOperation& read, const ExecutionContext& context,
                    const RowBuffer& inputs, std::size_t row_width,
                    SqlTransaction::StepRange& own_steps) {
  RowBuffer rows(row_width);
  const auto add_row = [&](std::size_t /*input_index*/, RowView row) {
    rows.add_row(row);
    check_buffer_size(rows.get_byte_count(), "a query with NOWAIT or SKIP LOCKED");
    return true;
  };
  TableExecutor executor(read, context, inputs, add_row);
  executor.avoid_leases();
  executor.require_order();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    executor.add_keyed_steps(index);
  }
  own_steps.begin = context.transaction.get_steps().size();
  executor.flush_steps(SqlTransaction::Mode::kDryRun);
  own_steps.end = context.transaction.get_steps().size();
  return rows;
}

RowBuffer read_candidates(const TableOperation& read, const ExecutionContext& context,
                          const RowBuffer& inputs) {
  SqlTransaction::StepRange own_steps;
  RowBuffer rows = read_rows(read, context, inputs, inputs[0].size(), own_steps);
  context.transaction.discard_reads(own_steps);
  return rows;
}

bool try_lock_row(const TableOperation& read, const ExecutionContext& context, RowView row) {
  PrimaryKey key;
  for (const std::uint16_t column_index : read.target.get_definition().key_columns) {
    key.emplace_back(row[read.target.offset + column_index]);
  }
  return !context.may_lock_rows ||
         context.transaction.try_lock_row(read.target.table, get_target_row_key(read, row),
                                          std::move(key));
}

// One execution of a query with SKIP LOCKED.
class UnlockedRowReader {
 public:
  UnlockedRowReader(const Query& query, const ExecutionContext& context, RowPipeline& pipeline)
      : query_(query), context_(context), pipeline_(pipeline) {}

  void read_all_rows() {
    for (std::uint64_t extra_count = kInitialSkippedRowCount;; extra_count *= 4) {
      const std::int64_t row_limit = std::min<std::uint64_t>(
          std::min<std::uint64_t>(needed_count_, INT32_MAX) + extra_count, INT32_MAX);
      std::vector<ValueView> input(query_.row_width);
      if (query_.row_limit_index) {
        input[*query_.row_limit_index] = row_limit;
      }
      RowBuffer inputs(query_.row_width);
      inputs.add_row(input);
      const RowBuffer candidates = read_candidates(*source_.read, context_, inputs);
      lock_candidates(candidates);
      if (needed_count_ == 0 || !query_.row_limit_index ||
          std::cmp_less(candidates.size(), row_limit)) {
        return;
      }
    }
  }

 private:
  void lock_candidates(const RowBuffer& candidates) {
    RowBuffer locked_rows(query_.row_width);
    for (const std::size_t index : sort_rows(candidates)) {
      const RowView row = candidates[index];
      const ConflictKey key = get_target_row_key(*source_.read, row);
      if (!tried_keys_.contains(key) &&
          context_.evaluator.check_predicates(source_.join_filter, row) &&
          tried_keys_.insert(key).second && try_lock_row(*source_.read, context_, row)) {
        locked_rows.add_row(row);
      }
      if (locked_rows.size() == needed_count_) {
        add_matching_rows(std::exchange(locked_rows, RowBuffer(query_.row_width)));
      }
      if (needed_count_ == 0) {
        return;
      }
    }
    add_matching_rows(std::move(locked_rows));
  }

  [[nodiscard]] std::vector<std::size_t> sort_rows(const RowBuffer& rows) const {
    const OutputPlan& output = query_.output;
    std::vector<std::vector<Value>> values(rows.size(), std::vector<Value>(output.values.size()));
    for (std::size_t index = 0; index < rows.size(); ++index) {
      for (const SortKey& key : output.sort_keys) {
        values[index][key.value_index] =
            context_.evaluator.evaluate_expression(*output.values[key.value_index], rows[index]);
      }
    }
    std::vector<std::size_t> indexes(rows.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::stable_sort(indexes, [&](std::size_t left, std::size_t right) {
      return is_ordered_before(output.sort_keys, values[left], values[right]);
    });
    return indexes;
  }

  // A row may have changed before it was locked. Only the reads of those that still match remain.
  void add_matching_rows(RowBuffer rows) {
    for (std::size_t read_count = 0; read_count != rows.size() && rows.size() > 0;) {
      SqlTransaction::StepRange own_steps;
      read_count = rows.size();
      const RowBuffer current_rows =
          read_rows(*source_.read_by_key, context_, rows, query_.row_width, own_steps);
      rows = RowBuffer(query_.row_width);
      for (std::size_t index = 0; index < current_rows.size(); ++index) {
        if (context_.evaluator.check_predicates(source_.conjuncts, current_rows[index])) {
          rows.add_row(current_rows[index]);
        }
      }
      if (rows.size() != read_count) {
        context_.transaction.discard_reads(own_steps);
      }
    }
    needed_count_ -= rows.size();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      pipeline_.add_row(rows[index]);
    }
  }

  const Query& query_;
  const Source& source_ = query_.sources[0];
  const ExecutionContext& context_;
  RowPipeline& pipeline_;
  std::uint64_t needed_count_ = pipeline_.get_needed_row_count();
  std::set<ConflictKey> tried_keys_;
};

}  // namespace

std::uint64_t run_locking_query(const Query& query, SqlTransaction& transaction, RowSink sink,
                                absl::FunctionRef<std::uint64_t(RowSink)> produce) {
  std::vector<SqlTransaction::LockedRow> locked_rows;
  const std::uint64_t row_count = produce([&](RowView row) {
    for (const auto& [table, value_index] : query.locked_tables) {
      const RowView key = row.subspan(value_index, table->definition->key_columns.size());
      // A left join may have found no row.
      if (!key[0].is_null() && locked_rows.size() < SqlTransaction::kMaxLockCheckCount) {
        locked_rows.push_back({table, {key.begin(), key.end()}});
      }
    }
    sink(row.first(query.output.columns.size()));
  });
  transaction.confirm_row_locks(std::move(locked_rows));
  return row_count;
}

void lock_rows_without_waiting(const TableOperation& read, const ExecutionContext& context,
                               const RowBuffer& inputs) {
  if (inputs.size() == 0) {
    return;
  }
  const RowBuffer rows = read_candidates(read, context, inputs);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (!try_lock_row(read, context, rows[index])) {
      throw SqlError(sqlstate::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                     read.target.table->get_name());
    }
  }
}

void read_unlocked_rows(const Query& query, const ExecutionContext& context,
                        RowPipeline& pipeline) {
  UnlockedRowReader(query, context, pipeline).read_all_rows();
}

}  // namespace tessdb::gateway
