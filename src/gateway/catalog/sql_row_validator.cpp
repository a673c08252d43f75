#include "gateway/catalog/sql_row_validator.h"

#include <absl/cleanup/cleanup.h>

#include "common/errors.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/expression/expression_evaluator.h"
#include "gateway/memory_growth.h"
#include "gateway/runtime/fiber.h"
#include "gateway/stack_space.h"
#include "gateway/types/stored_value.h"
#include "text/zone_database.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kValidatedBytesPerStep = 2;
constexpr std::size_t kStepsPerCheckNode = 8;
constexpr std::size_t kStepsPerCheckYield = 4096;
// Covers the skew between hosts, and the time from a writer's own check to its commit.
constexpr Duration kCheckClockTolerance = 60s;

// Stands for one of the sessions that may have written a row, and records what a check needs from
// it. Charges long work, such as that of a regular expression, to the transaction's budget.
class ValidationContext final : public SessionContext {
 public:
  ValidationContext(Evaluator& evaluator, absl::TimeZone zone, Duration clock_offset)
      : evaluator_(evaluator),
        format_{zone, std::chrono::time_point_cast<Timestamp::duration>(
                          std::chrono::system_clock::now() + clock_offset)} {}

  [[nodiscard]] bool has_read_clock() const { return has_read_clock_; }
  [[nodiscard]] bool needs_session() const { return needs_session_; }

  FormatContext get_format_context() override { return format_; }
  Timestamp read_cluster_clock() override {
    has_read_clock_ = true;
    return format_.now;
  }
  Value call_session_function(SessionFunction function, ValueView argument) override {
    needs_session_ = true;
    return SessionContext::call_session_function(function, argument);
  }
  std::int64_t allocate_sequence_values(const std::string& table, const std::string& column,
                                        std::size_t count) override {
    needs_session_ = true;
    return SessionContext::allocate_sequence_values(table, column, count);
  }
  void yield_periodically() override { consume_steps(1); }
  void yield_if_due() override { consume_steps(kStepsPerCheckYield); }

 private:
  void consume_steps(std::size_t step_count) {
    if (!evaluator_.consume_steps(step_count)) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "the check exceeds the limit of steps");
    }
  }

  Evaluator& evaluator_;
  FormatContext format_;
  bool has_read_clock_ = false;
  bool needs_session_ = false;
};

bool uses_transaction_time(const ExpressionPointer& value) {
  return value->is_operator(Opcode::kCurrentTime) ||
         std::ranges::any_of(value->operands, uses_transaction_time);
}

bool has_absolute_time(const ExpressionPointer& value) {
  return value->type.id == SqlTypeId::kTimestampTz ||
         std::ranges::any_of(value->operands, has_absolute_time);
}

class SqlRowValidator final : public RowValidator {
 public:
  SqlRowValidator(const Catalog& catalog, const Table& table) {
    // The parser needs more stack than a worker may have.
    Fiber(ParseTree::kParserStackSize + kReservedStackSize, [&] {
      set_memory_growth(0);
      try {
        load_rules(catalog, table);
      } catch (const SqlError& error) {
        load_error_ = make_error(ErrorCode::kFailedPrecondition,
                                 "the SQL definition of the table is invalid: {}", error.what());
      }
    }).resume();
  }

  void validate_row(const RowImage& row, ColumnMask assigned_columns, bool skips_time_zone_checks,
                    Evaluator& evaluator) override {
    if (!load_error_.is_ok()) {
      return evaluator.set_error(load_error_);
    }
    set_memory_growth(0);
    // Checked recursion may use 1 MiB of the worker's stack.
    const absl::Cleanup restore_stack =
        [previous = std::exchange(
             fiber_stack_bottom, reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) -
                                     kReservedStackSize - kMiB)] { fiber_stack_bottom = previous; };
    for (const auto& [column_index, column] : typed_columns_) {
      if ((assigned_columns & get_column_bit(column_index)) != 0) {
        check_type(column, row.get_column(column_index), evaluator);
      }
    }
    for (const Check& check : checks_) {
      if ((assigned_columns & check.columns) != 0 && !evaluator.has_failed() &&
          !(skips_time_zone_checks && check.may_use_time_zone)) {
        evaluate_check(check, row, evaluator);
      }
    }
  }

 private:
  struct Check {
    std::string name;
    ExpressionPointer condition;
    ColumnMask columns = ~ColumnMask{0};
    bool may_use_time_zone = false;
  };

  void load_rules(const Catalog& catalog, const Table& table) {
    SchemaCache schema;
    schema.update_tables(
        {.tables = {table.schema}, .sequence_ids = {0}, .sql_objects = catalog.get_sql_objects()});
    const SqlTable& sql_table = *schema.get_tables().at(table.schema.name);
    values_.resize(sql_table.columns.size());
    for (const std::uint16_t index : sql_table.visible_columns) {
      const SqlColumn& column = sql_table.columns[index];
      if (!column.type.enum_type &&
          column.type != SqlType(table.schema.columns[index].get_type())) {
        typed_columns_.emplace_back(index, column);
      }
    }
    for (const StoredCheck& stored : sql_table.stored_checks) {
      ExpressionPointer condition;
      try {
        condition = translate_stored_check(stored, sql_table, schema);
      } catch (const SqlError&) {
        continue;  // It uses an object that `schema` lacks, such as a sequence.
      }
      if (uses_transaction_time(condition)) {
        continue;  // Only the writer knows it.
      }
      Check& check = checks_.emplace_back(Check{stored.name, condition});
      ExpressionList columns;
      collect_columns(check.condition, columns);
      check.columns = columns.empty() ? ~ColumnMask{0} : 0;
      for (const ExpressionPointer& column : columns) {
        check.columns |= get_column_bit(column->index);
      }
      check.may_use_time_zone = has_absolute_time(check.condition);
    }
  }

  static void check_type(const SqlColumn& column, ValueView value, Evaluator& evaluator) {
    if (value.is_null() ||
        !evaluator.consume_steps(value.get_string_size() / kValidatedBytesPerStep)) {
      return;
    }
    try {
      check_stored_value(column.type, value);
    } catch (const SqlError& error) {
      evaluator.set_error(make_error(ErrorCode::kTypeMismatch,
                                     "column '{}' has the SQL type {}: {:.200}", column.name,
                                     to_string(column.type), error.what()));
    }
  }

  void evaluate_check(const Check& check, const RowImage& row, Evaluator& evaluator) {
    visit_columns(check.columns, values_.size(),
                  [&](std::size_t index) { values_[index] = row.get_column(index); });
    // An earlier release may have stored any bytes in a column that this write does not assign.
    for (const auto& [column_index, column] : typed_columns_) {
      if (ValueView& value = values_[column_index];
          (check.columns & get_column_bit(column_index)) != 0 && !value.is_null() &&
          !has_valid_encoding(column.type, value)) {
        value = {};
      }
    }
    if (!check.may_use_time_zone) {
      if (Status status = evaluate_in_zone(check, {}, evaluator); !status.is_ok()) {
        evaluator.set_error(std::move(status));
      }
      return;
    }
    // The writer may have any time zone.
    Status status;
    for (std::size_t index = 0; index < zones_.size() && !evaluator.has_failed(); ++index) {
      status = evaluate_in_zone(check, zones_[index], evaluator);
      if (status.is_ok()) {
        const auto zone = zones_.begin() + static_cast<std::ptrdiff_t>(index);
        std::rotate(zones_.begin(), zone, zone + 1);
        return;
      }
      if (zones_.size() == 1) {
        zones_ = text::list_session_zones();
        zones_.emplace(zones_.begin());
      }
    }
    evaluator.set_error(std::move(status));
  }

  // Returns an error only if `values_` violate `check` for every session in `zone`.
  Status evaluate_in_zone(const Check& check, absl::TimeZone zone, Evaluator& evaluator) {
    std::optional<std::string> error;
    for (const Duration clock_offset : {Duration(), -kCheckClockTolerance, kCheckClockTolerance}) {
      evaluator.consume_steps(kStepsPerCheckNode * check.condition->node_count);
      ValidationContext context(evaluator, zone, clock_offset);
      try {
        if (ExpressionEvaluator(context, {})
                .evaluate_expression(*check.condition, values_)
                .get_view() != ValueView(false)) {
          return {};
        }
      } catch (const SqlError& thrown) {
        if (context.needs_session()) {
          return {};
        }
        error = thrown.what();
      }
      if (!context.has_read_clock()) {
        break;
      }
    }
    return error
               ? make_error(ErrorCode::kCheckViolation, "check '{}' fails for the row: {:.200}",
                            check.name, *error)
               : make_error(ErrorCode::kCheckViolation, "the row violates check '{}'", check.name);
  }

  Status load_error_;
  std::vector<std::pair<std::uint16_t, SqlColumn>> typed_columns_;
  std::vector<Check> checks_;
  // Only UTC until a row fails in it. The zone that has matched last comes first.
  std::vector<absl::TimeZone> zones_{absl::UTCTimeZone()};
  std::vector<ValueView> values_;  // Scratch space, by column index.
};

}  // namespace

std::unique_ptr<RowValidator> make_sql_row_validator(const Catalog& catalog, const Table& table) {
  return std::make_unique<SqlRowValidator>(catalog, table);
}

}  // namespace tessdb::gateway
