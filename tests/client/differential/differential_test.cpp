// Runs the random programs of $TESSDB_TEST_SEED on the cluster of $TESSDB_TEST_CONFIG and in a
// model, and requires equal results and contents.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <tessdb/client.h>

#include <algorithm>
#include <deque>
#include <future>

#include "program_generator.h"
#include "program_text.h"

namespace tessdb::differential {
namespace {

constexpr std::size_t kShapeCount = 12;
constexpr int kStepsPerShape = 12;
constexpr int kSequentialStepCount = 1500;
// These come last, because their outcome depends on timing as well as on the seed.
constexpr int kConcurrentStepCount = 200;

void require_condition(bool condition, const std::string& message) {
  if (!condition) {
    throw std::runtime_error(message);
  }
}

void require_code(const Status& status, ErrorCode expected = ErrorCode::kOk) {
  require_condition(
      status.get_code() == expected,
      fmt::format("the status is {}; expected {}", to_string(status), to_string(expected)));
}

ProgramOutcome convert_to_outcome(const TransactionResult& result) {
  ProgramOutcome outcome{result.get_code(), result.get_failed_operation()};
  for (std::size_t index = 0; index < result.size(); ++index) {
    outcome.operations.push_back({{}, result[index].is_skipped(), result[index].is_return()});
    for (const ResultRow& row : result[index].get_rows()) {
      std::ranges::transform(row, std::back_inserter(outcome.operations.back().rows.emplace_back()),
                             convert_to_cell);
    }
  }
  return outcome;
}

bool matches_outcome(const TransactionResult& result, const ProgramOutcome& expected) {
  const ProgramOutcome actual = convert_to_outcome(result);
  return actual.code == expected.code && actual.operations == expected.operations &&
         actual.failed_operation == expected.failed_operation;
}

void require_outcome(const TransactionResult& result, const ProgramOutcome& expected) {
  if (!matches_outcome(result, expected)) {
    throw std::runtime_error(fmt::format("expected {}actual {}{}", format_outcome(expected),
                                         format_outcome(convert_to_outcome(result)),
                                         result.get_status().get_message()));
  }
}

// One execution of a program.
struct Call {
  ProgramOutcome apply_to(ModelDatabase& database) const {
    return execute_in_model(database, shape->program, arguments);
  }

  [[nodiscard]] std::vector<Value> encode_arguments() const {
    std::vector<Value> values;
    for (const Argument& argument : arguments) {
      if (const auto* cells = std::get_if<Cells>(&argument)) {
        std::vector<Value> list;
        std::ranges::transform(*cells, std::back_inserter(list), convert_to_value);
        values.push_back(encode_list(list));
      } else {
        values.push_back(convert_to_value(std::get<Cell>(argument)));
      }
    }
    return values;
  }

  std::shared_ptr<const ProgramShape> shape;
  std::vector<Argument> arguments;
  std::optional<TransactionResult> result{};  // A buffered write has none.
};

// Applies `calls` in order, and returns false if one of them had another result.
bool replay_calls(const std::vector<const Call*>& calls, ModelDatabase& database) {
  return std::ranges::all_of(calls, [&](const Call* call) {
    const ProgramOutcome outcome = call->apply_to(database);
    return call->result ? matches_outcome(*call->result, outcome) : outcome.is_ok();
  });
}

// The version of a row, an absent row or a prefix, with what it described.
struct ObservedVersion {
  Operation read;
  std::int64_t version = 0;
  std::vector<Cells> rows;
  bool is_table_replaced = false;
};

class DifferentialTest : public testing::Test {
 protected:
  void create_tables() {
    for (std::unique_ptr<Client>& client : clients_) {
      auto connected = Client::connect(std::getenv("TESSDB_TEST_CONFIG"));
      require_code(connected.get_status());
      client = std::move(*connected);
    }
    for (const TableSchema& schema : schemas_) {
      std::ignore = clients_[0]->drop_table(schema.name);
      require_code(clients_[0]->create_table(schema));
      model_[schema.name] = {schema};
      fill_table(schema);
    }
  }

  void run_step(int step) {
    calls_.clear();
    if (step % kStepsPerShape == 0) {
      shapes_.push_front(std::make_shared<ProgramShape>(generate_shape(random_, model_)));
      shapes_.resize(std::min(shapes_.size(), kShapeCount));
    }
    if (step >= kSequentialStepCount) {
      draw_percent(random_, 50) ? run_concurrent_programs() : run_optimistic_transaction(true);
    } else if (step % 300 == 150) {
      replace_table(choose_element(random_, model_).second);
    } else if (step % 100 == 99) {
      change_schema();
    } else if (draw_percent(random_, 15)) {
      run_optimistic_transaction(false);
    } else {
      run_program(draw_call(), draw_percent(random_, 5));
    }
    if (step % 5 == 0) {
      observe_version();
    }
    if (step % 10 == 0) {
      check_observed_versions();
      compare_contents();
    }
  }

  void compare_contents() {
    const Program program = make_contents_read();
    require_outcome(choose_client().execute(program), execute_in_model(model_, program, {}));
  }

  [[nodiscard]] std::string describe_step() const {
    std::string text;
    for (const Call& call : calls_) {
      text +=
          fmt::format("program\n{}returned {}", format_program(call.shape->program, call.arguments),
                      call.result ? format_outcome(convert_to_outcome(*call.result)) : "nothing\n");
    }
    return text;
  }

  std::map<ErrorCode, int> outcome_counts_;

 private:
  Client& choose_client() { return *choose_element(random_, clients_); }

  Call& draw_call(const std::shared_ptr<const ProgramShape>& shape) {
    return calls_.emplace_back(Call{shape, draw_arguments(random_, model_, *shape)});
  }
  Call& draw_call() { return draw_call(choose_element(random_, shapes_)); }

  // Reads each table, and each of its rows through every index and unique key.
  [[nodiscard]] Program make_contents_read() const {
    Program program;
    for (const auto& [name, table] : model_) {
      program.read(name, by_key_range()).returning_all_columns();
      for (const IndexSchema& index : table.schema.indexes) {
        program.read(name, by_index(index.name)).returning_columns(table.schema.primary_key);
      }
      for (const UniqueKeySchema& key : table.schema.unique_keys) {
        for (const auto& [primary_key, row] : table.rows) {
          std::vector<Expression> values;
          std::ranges::transform(table.project_row(row, key.columns), std::back_inserter(values),
                                 convert_to_value);
          program.read(name, by_unique_key(key.name, values))
              .returning_columns(table.schema.primary_key);
        }
      }
    }
    return program;
  }

  // A version must match until the next write, in any form of read and at any home.
  void observe_version() {
    const ModelTable& table = choose_element(random_, model_).second;
    const Operation read = generate_versioned_read(random_, table);
    Program program;
    program.operations.push_back(read);
    const ProgramOutcome expected = execute_in_model(model_, program, {});
    OperationBuilder(program, 0).returning_version().returning({row_version()});
    const TransactionResult result = choose_client().execute(program);
    require_code(result.get_status());
    observed_versions_.push_back({read, result[0].get_version(), expected.operations[0].rows});

    Program validation = make_version_check(observed_versions_.back());
    const ProgramOutcome outcome = convert_to_outcome(result);
    for (const Cells& row : outcome.operations[0].rows) {
      std::vector<Expression> key;
      std::ranges::transform(table.project_row(row, table.schema.primary_key),
                             std::back_inserter(key), convert_to_value);
      validation.read(read.table, key).expect_version(convert_to_value(row.back()));
    }
    require_code(choose_client().execute(validation).get_status());
    if (!outcome.operations[0].rows.empty() && draw_percent(random_, 25)) {
      erase_rows_by_version(read, outcome.operations[0].rows);
    }
  }

  // The last value of each of `rows` is its version.
  void erase_rows_by_version(const Operation& read, const std::vector<Cells>& rows) {
    const Cell& version = choose_element(random_, rows).back();
    Program program;
    program.erase(read.table, read.key).skip_unless(row_version() == convert_to_value(version));
    require_code(choose_client().execute(program).get_status());
    ModelTable& table = model_.at(read.table);
    for (const Cells& row : rows) {
      if (row.back() == version) {
        table.rows.erase(table.project_row(row, table.schema.primary_key));
      }
    }
    compare_contents();
  }

  Program make_version_check(const ObservedVersion& observed) {
    Program program;
    program.read("counter", {random_() % 100}).set_as_home();
    program.operations.emplace_back(observed.read).expected_version = observed.version;
    return program;
  }

  // A version must not match after its rows have changed, unless its operation is skipped.
  void check_observed_versions() {
    std::erase_if(observed_versions_, [&](const ObservedVersion& observed) {
      Program program = make_version_check(observed);
      const ProgramOutcome current = execute_in_model(model_, program, {});
      if (!current.is_ok()) {
        return true;  // Its unique key was dropped.
      }
      // A row has not changed if it only has an added column.
      const auto starts_with = [](const Cells& row, const Cells& prefix) {
        return std::equal(prefix.begin(), prefix.end(), row.begin());
      };
      if (!observed.is_table_replaced &&
          std::ranges::equal(current.operations[1].rows, observed.rows, starts_with)) {
        return draw_percent(random_, 10);
      }
      require_code(choose_client().execute(program).get_status(), ErrorCode::kConflict);
      program.operations.back().guard = false;
      require_code(choose_client().execute(program).get_status());
      ++outcome_counts_[ErrorCode::kConflict];
      return true;
    });
  }

  void fill_table(const TableSchema& schema) {
    const auto shape = std::make_shared<ProgramShape>(make_upsert_shape(schema));
    for (int count = 0; count < 40; ++count) {
      calls_.clear();
      run_program(draw_call(shape), false);
    }
  }

  void run_program(Call& call, bool is_dry_run) {
    call.result = choose_client().execute(call.shape->prepared, call.encode_arguments(),
                                          {.is_dry_run = is_dry_run});
    ModelDatabase copy = is_dry_run ? model_ : ModelDatabase();
    require_outcome(*call.result, call.apply_to(is_dry_run ? copy : model_));
    ++outcome_counts_[call.result->get_code()];
  }

  // After another transaction's commit, any call may conflict. But the calls that do not conflict
  // must have the results of a transaction that starts after that commit.
  void run_optimistic_transaction(bool has_concurrent_commit) {
    OptimisticTransaction transaction(choose_client());
    ModelDatabase expected = model_;
    std::vector<const Call*> statements;
    const auto is_conflict = [&](const TransactionResult& result) {
      return has_concurrent_commit && result.get_code() == ErrorCode::kConflict;
    };
    for (std::size_t count = 2 + random_() % 3; count > 0; --count) {
      bool is_serializable = true;
      if (has_concurrent_commit && count == 1) {
        run_program(draw_call(), false);
        expected = model_;
        for (const Call* statement : statements) {
          if (statement->result) {
            is_serializable &= replay_calls({statement}, expected);
            continue;
          }
          const ProgramOutcome outcome = statement->apply_to(expected);
          if (outcome.code == ErrorCode::kDuplicateKey && statement != statements.back()) {
            return;  // A later statement may remove the duplicate, which the model cannot hold.
          }
          if (!outcome.is_ok()) {
            return require_condition(!transaction.commit().is_ok(),
                                     "a buffered write fails; expected the commit to fail");
          }
        }
      }
      Call& call = draw_call();
      statements.push_back(&call);
      const ProgramOutcome outcome = call.apply_to(expected);
      if (outcome.is_ok() && (!has_concurrent_commit || count > 1) && draw_percent(random_, 40)) {
        transaction.write(call.shape->prepared, call.encode_arguments());
        continue;
      }
      call.result = transaction.execute(call.shape->prepared, call.encode_arguments());
      if (is_conflict(*call.result) || outcome.code == ErrorCode::kUnknownColumn) {
        return require_condition(!call.result->is_ok(), "a dropped index was used");
      }
      require_condition(is_serializable, "an earlier result has changed; expected a conflict");
      require_outcome(*call.result, outcome);
    }
    require_code(transaction.commit().get_status());
    model_ = std::move(expected);
  }

  // The results and the contents must be those of some serial order.
  void run_concurrent_programs() {
    std::array<std::promise<TransactionResult>, 4> results;
    std::vector<const Call*> order;
    for (std::promise<TransactionResult>& promise : results) {
      const Call& call = *order.emplace_back(&draw_call());
      choose_client().execute_async(
          call.shape->prepared, call.encode_arguments(), {},
          [&promise](const TransactionResult& result) { promise.set_value(result); });
    }
    for (std::size_t index = 0; index < results.size(); ++index) {
      calls_[index].result = results[index].get_future().get();
    }
    Call contents{std::make_shared<ProgramShape>(ProgramShape{make_contents_read()})};
    contents.result = choose_client().execute(contents.shape->program);
    std::ranges::sort(order);
    do {
      if (ModelDatabase expected = model_;
          replay_calls(order, expected) && replay_calls({&contents}, expected)) {
        model_ = std::move(expected);
        return;
      }
    } while (std::ranges::next_permutation(order).found);
    throw std::runtime_error("no serial order has these results and the stored contents");
  }

  void change_schema() {
    const TableSchema& original = choose_element(random_, schemas_);
    ModelTable& table = model_.at(original.name);
    if (!original.unique_keys.empty() && draw_percent(random_, 45)) {
      change_unique_key(table, choose_element(random_, original.unique_keys));
    } else if (!original.indexes.empty() && draw_percent(random_, 55)) {
      change_index(table, choose_element(random_, original.indexes));
    } else if (draw_percent(random_, 65)) {
      add_column(table);
    } else {
      replace_table(table);
    }
  }

  // Drops the element if it exists, and returns true if it should be created.
  bool drop_element(const ModelTable& table, auto& elements, const std::string& name) {
    if (std::erase_if(elements, [&](const auto& element) { return element.name == name; }) == 0) {
      return true;
    }
    require_code(choose_client().drop_index(table.schema.name, name));
    return draw_percent(random_, 50);
  }

  void change_unique_key(ModelTable& table, const UniqueKeySchema& key) {
    if (drop_element(table, table.schema.unique_keys, key.name)) {
      const bool is_violated = table.has_duplicates(key);
      require_code(choose_client().add_unique_key(table.schema.name, key),
                   is_violated ? ErrorCode::kDuplicateKey : ErrorCode::kOk);
      if (!is_violated) {
        table.schema.unique_keys.push_back(key);
      }
    }
  }

  void change_index(ModelTable& table, const IndexSchema& index) {
    if (drop_element(table, table.schema.indexes, index.name)) {
      require_code(choose_client().create_index(table.schema.name, index));
      table.schema.indexes.push_back(index);
    }
  }

  void add_column(ModelTable& table) {
    const Value typed_value = draw_percent(random_, 50) ? Value(17) : Value("default");
    const Value value = draw_percent(random_, 50) ? typed_value : Value();
    table.schema.columns.push_back({fmt::format("added_{}", table.schema.columns.size()),
                                    typed_value.get_type(), true, value});
    require_code(choose_client().add_column(table.schema.name, table.schema.columns.back()));
    for (auto& [key, row] : table.rows) {
      row.push_back(convert_to_cell(value));
    }
  }

  void replace_table(ModelTable& table) {
    if (draw_percent(random_, 50)) {
      require_code(choose_client().truncate_table(table.schema.name));
    } else {
      std::ranges::shuffle(table.schema.columns, random_);
      require_code(choose_client().drop_table(table.schema.name));
      require_code(choose_client().create_table(table.schema));
    }
    table.rows.clear();
    for (ObservedVersion& observed : observed_versions_) {
      observed.is_table_replaced |= observed.read.table == table.schema.name;
    }
    check_observed_versions();
    fill_table(table.schema);
  }

  const std::vector<TableSchema> schemas_ = make_table_schemas();
  RandomEngine random_{std::stoull(std::getenv("TESSDB_TEST_SEED"))};
  // Each has its own catalog and unique key hints, which the other one's changes make stale.
  std::array<std::unique_ptr<Client>, 2> clients_;
  ModelDatabase model_;
  std::deque<std::shared_ptr<const ProgramShape>> shapes_;
  std::vector<ObservedVersion> observed_versions_;
  std::deque<Call> calls_;  // Of the current step.
};

TEST_F(DifferentialTest, ProgramsMatchTheModel) {
  int step = 0;
  try {
    create_tables();
    for (; step < kSequentialStepCount + kConcurrentStepCount; ++step) {
      run_step(step);
    }
    compare_contents();
  } catch (const std::runtime_error& error) {
    FAIL() << "step " << step << '\n' << describe_step() << error.what();
  }
  EXPECT_GT(outcome_counts_[ErrorCode::kOk], kSequentialStepCount / 3);
  EXPECT_GT(outcome_counts_[ErrorCode::kDuplicateKey], 0);
  EXPECT_GT(outcome_counts_[ErrorCode::kConflict], 0);
}

}  // namespace
}  // namespace tessdb::differential
