#include "program_generator.h"

#include <algorithm>
#include <array>

namespace tessdb::differential {
namespace {

// Samples below this index are usually stored rows, and the others are random rows.
constexpr unsigned kFirstNewSample = 2;
constexpr unsigned kSampleCount = 4;
// Above the 16 written rows at which the engine changes how it finds a transaction's own writes.
constexpr unsigned kMaxBulkRowCount = 24;
// From this request size on, each participant of a planned transaction gets only its operations.
constexpr std::size_t kSplitRequestSize = 2 << 20;

// Returns the number of different values that a column gets.
std::int64_t get_domain_size(const std::string& column_name) {
  static const std::map<std::string, std::int64_t> kSizes{
      {"id", 120},   {"account", 24}, {"number", 10}, {"phone", 3000}, {"code", 600},
      {"token", 60}, {"region", 6},   {"plan", 6},    {"zone", 5},     {"tag", 12}};
  return kSizes.contains(column_name) ? kSizes.at(column_name) : 100;
}

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

Cells draw_sample(RandomEngine& random, const ModelTable& table, unsigned sample_index) {
  if (sample_index < kFirstNewSample && !table.rows.empty() && draw_percent(random, 90)) {
    return choose_element(random, table.rows).second;
  }
  Cells row;
  for (const ColumnSchema& column : table.schema.columns) {
    const auto number = static_cast<std::int64_t>(random() % get_domain_size(column.name));
    if (column.is_nullable && !contains_name(table.schema.primary_key, column.name) &&
        draw_percent(random, 10)) {
      row.emplace_back(Null());
    } else if (column.type == ValueType::kText) {
      row.emplace_back(std::to_string(number) +
                       std::string(number % 5 == 0 ? number % 90 : 1, 'x'));
    } else {
      row.emplace_back(number);
    }
  }
  return row;
}

class ShapeGenerator {
 public:
  ShapeGenerator(RandomEngine& random, const ModelDatabase& database)
      : random_(random),
        database_(database),
        main_table_(choose_element(random, database).second) {}

  ProgramShape generate_shape() {
    for (std::size_t count = 1 + random_() % 7; count > 0; --count) {
      add_statement(0);
    }
    if (!is_dependent_ && draw_percent(25)) {
      program_.read("counter", {make_parameter({"counter", "id", 0})})
          .skip_unless(!is_null(std::string(kSplitRequestSize, 'x')));
    }
    shape_.prepared = program_;
    return shape_;
  }

 private:
  bool draw_percent(unsigned percent) { return differential::draw_percent(random_, percent); }
  unsigned choose_sample() { return draw_percent(55) ? 0 : random_() % kSampleCount; }
  const ModelTable& choose_table() {
    return draw_percent(65) ? main_table_ : choose_element(random_, database_).second;
  }

  std::string choose_number_column(const ModelTable& table) {
    const ColumnSchema& column = choose_element(random_, table.schema.columns);
    return column.type == ValueType::kInt64 ? column.name : choose_number_column(table);
  }

  Expression make_parameter(const ParameterSource& source) {
    std::vector<ParameterSource>& sources = shape_.parameters;
    const std::size_t index = std::ranges::find(sources, source) - sources.begin();
    if (index == sources.size()) {
      sources.push_back(source);
    }
    return parameter(index);
  }

  // With `table`, the expression may use the columns of the last operation's row, and may repeat a
  // subexpression of that operation, whose value the engine caches.
  Expression make_number(const ModelTable* table, int depth = 0) {
    if (table == nullptr) {
      return make_new_number(table, depth);
    }
    std::vector<Expression>& numbers = numbers_by_operation_[program_.operations.size() - 1];
    return !numbers.empty() && draw_percent(15)
               ? choose_element(random_, numbers)
               : numbers.emplace_back(make_new_number(table, depth));
  }

  Expression make_new_number(const ModelTable* table, int depth) {
    if (depth < 2 && draw_percent(40)) {
      constexpr std::array kOpcodes{Opcode::kAdd, Opcode::kAdd, Opcode::kSubtract, Opcode::kMinimum,
                                    Opcode::kCoalesce};
      const Expression left = make_number(table, depth + 1);
      const Expression right = make_number(table, depth + 1);
      return draw_percent(15)
                 ? if_else(make_predicate(table, depth + 1), left, right)
                 : Expression::apply_operator(choose_element(random_, kOpcodes), left, right);
    }
    if (table != nullptr && draw_percent(55)) {
      return column(choose_number_column(*table));
    }
    if (uses_results_ && !variables_.empty() && draw_percent(60)) {
      return draw_percent(50) ? variables_.back() : choose_element(random_, variables_);
    }
    return make_parameter(
        {main_table_.schema.name, choose_number_column(main_table_), choose_sample()});
  }

  Expression make_predicate(const ModelTable* table, int depth = 0) {
    const Expression number = make_number(table, depth + 1);
    switch (random_() % (depth < 2 ? 6 : 4)) {
      case 0:
        return number % 3 != 0;
      case 1:
        return number % 5 == 1;
      case 2:
        return number >= make_number(table, depth + 1);
      case 3:
        return !is_null(number);
      case 4:
        return number < 70 && make_predicate(table, depth + 1);
      default:
        return number > 50 || make_predicate(table, depth + 1);
    }
  }

  static Expression convert_for_column(const Expression& number, const ModelTable& table,
                                       const std::string& name) {
    const Expression value = number % get_domain_size(name);
    const bool is_text =
        table.schema.columns[table.get_column_index(name)].type == ValueType::kText;
    return is_text ? concatenate(cast_to_text(value), "x") : value;
  }

  std::vector<Expression> make_key(const ModelTable& table, std::span<const std::string> names,
                                   unsigned sample_index) {
    std::vector<Expression> values;
    for (const std::string& name : names) {
      if (is_local_ && (name == "id" || name == "account")) {
        values.push_back(make_parameter({"call", "account", 0}));
      } else if (is_dependent_ && draw_percent(25)) {
        values.push_back(convert_for_column(make_number(nullptr, 2), table, name));
      } else {
        values.push_back(make_parameter({table.schema.name, name, sample_index}));
      }
    }
    return values;
  }

  KeySelector make_selector(const ModelTable& table) {
    const TableSchema& schema = table.schema;
    const auto make_prefix = [&](std::span<const std::string> names, std::size_t min_length) {
      const std::size_t length = min_length + random_() % (names.size() - min_length + 1);
      return make_key(table, names.first(length), choose_sample());
    };
    if (!schema.unique_keys.empty() && draw_percent(30)) {
      const UniqueKeySchema& key = choose_element(random_, schema.unique_keys);
      return by_unique_key(key.name, make_prefix(key.columns, key.columns.size()));
    }
    if (is_dependent_ && draw_percent(50)) {
      if (schema.indexes.empty() || draw_percent(25)) {
        return by_key_range(make_prefix(schema.primary_key, 0));
      }
      const IndexSchema& index = choose_element(random_, schema.indexes);
      return by_index(index.name, make_prefix(index.columns, 0));
    }
    if (draw_percent(schema.primary_key.size() > 1 ? 45 : 10)) {
      return by_prefix(make_prefix(schema.primary_key, schema.is_reference ? 0 : 1));
    }
    return make_prefix(schema.primary_key, schema.primary_key.size());
  }

  void add_range_options(const ModelTable& table, Operation& operation) {
    const auto names =
        std::span(*table.find_key_columns(operation.key)).subspan(operation.key.values.size());
    for (const auto& [bound, is_exclusive] :
         {std::pair(&operation.start_key, &operation.is_start_exclusive),
          std::pair(&operation.end_key, &operation.is_end_exclusive)}) {
      if (!names.empty() && draw_percent(40)) {
        const std::size_t length = 1 + random_() % names.size();
        *bound = make_key(table, names.first(length), choose_sample());
        *is_exclusive = draw_percent(50);
      }
    }
    operation.is_descending = draw_percent(35);
    if (draw_percent(operation.kind == OperationKind::kErase ? 90 : 45)) {
      operation.row_limit = random_() % 5;
    }
  }

  void add_assignments(const ModelTable& table, OperationBuilder builder, bool is_single_row,
                       unsigned sample_index) {
    const OperationKind kind = program_.operations.back().kind;
    const bool has_conflict_assignments = kind == OperationKind::kUpsert && draw_percent(40);
    for (const ColumnSchema& column : table.schema.columns) {
      const bool is_unique = column.name == "phone" || column.name == "code";
      if (contains_name(table.schema.primary_key, column.name) ||
          !draw_percent(is_unique && !is_single_row      ? 5
                        : kind == OperationKind::kUpdate ? 45
                                                         : 80)) {
        continue;
      }
      if (draw_percent(kind == OperationKind::kUpdate && !is_unique ? 30 : 85)) {
        builder.set(column.name, make_parameter({table.schema.name, column.name, sample_index}));
      } else {
        const Expression number = make_number(&table);
        builder.set(column.name, convert_for_column(draw_percent(80) ? coalesce(number, 7) : number,
                                                    table, column.name));
      }
      if (has_conflict_assignments && draw_percent(60)) {
        builder.set_on_conflict(
            column.name,
            column.type == ValueType::kText
                ? new_column(column.name)
                : convert_for_column(new_column(column.name) + tessdb::column(column.name), table,
                                     column.name));
      }
    }
  }

  void add_conditions_and_results(const ModelTable& table, OperationBuilder builder) {
    if (draw_percent(25)) {
      builder.skip_unless(make_predicate(&table));
    }
    if (draw_percent(6)) {
      builder.abort_unless(draw_percent(50) ? row_exists()
                                            : is_distinct(100 / make_number(&table), 9));
    }
    if (!reads_few_columns_ && draw_percent(50)) {
      builder.returning_all_columns();
    } else if (draw_percent(30)) {
      builder.returning({column(choose_element(random_, table.schema.columns).name)});
    }
    while (draw_percent(45)) {
      builder.returning({make_number(&table)});
    }
    if (draw_percent(5)) {
      builder.set_as_home();
    }
    variables_.push_back(draw_percent(60) ? builder.get_column(choose_number_column(table))
                                          : builder.get_row_count());
  }

  OperationBuilder add_operation(const ModelTable& table) {
    using enum OperationKind;
    constexpr std::array kKinds{kRead,   kRead,   kRead,   kUpdate, kUpdate,
                                kUpdate, kInsert, kUpsert, kUpsert, kErase};
    const bool is_read = is_read_only_ || (table.schema.is_reference && draw_percent(50));
    const OperationKind kind = is_read ? kRead : choose_element(random_, kKinds);
    const unsigned sample_index =
        draw_percent(kind == kInsert ? 90 : 60) ? kFirstNewSample + random_() % 2 : choose_sample();
    const KeySelector key = kind == kInsert || kind == kUpsert
                                ? make_key(table, table.schema.primary_key, sample_index)
                                : make_selector(table);
    const OperationBuilder builder(program_, program_.operations.size());
    program_.operations.push_back({kind, table.schema.name, key});
    const bool is_single_row = key.kind == KeyKind::kPrimary || key.kind == KeyKind::kUnique;
    if (!is_single_row) {
      add_range_options(table, program_.operations.back());
    }
    if (kind != kRead && kind != kErase) {
      add_assignments(table, builder, is_single_row, sample_index);
    }
    add_conditions_and_results(table, builder);
    return builder;
  }

  void add_bulk_write(const ModelTable& table) {
    const std::vector<std::string>& key_columns = table.schema.primary_key;
    const auto add_upsert = [&](std::vector<Expression> key, unsigned row_index) {
      add_assignments(table, program_.upsert(table.schema.name, std::move(key)), false,
                      kSampleCount + row_index);
    };
    if (!is_dependent_ || draw_percent(50)) {
      for (unsigned index = random_() % 10; index < kMaxBulkRowCount; ++index) {
        std::vector<Expression> key(key_columns.size());
        std::ranges::transform(key_columns, key.begin(), [&](const std::string& name) {
          return make_parameter({table.schema.name, name, kSampleCount + index});
        });
        add_upsert(key, index);
      }
      return;
    }
    const OperationBuilder list =
        program_.read_list(make_parameter({table.schema.name, ""}), key_columns.size());
    program_.for_each_row(list, kMaxBulkRowCount, [&](const LoopRow& row) {
      std::vector<Expression> key;
      while (key.size() < key_columns.size()) {
        key.push_back(row.get_result(key.size()));
      }
      add_upsert(key, row.get_row_index());
    });
  }

  void add_loop(const ModelTable& table, int depth) {
    const OperationBuilder source = add_operation(table);
    if (const KeyKind kind = program_.operations.back().key.kind;
        (kind == KeyKind::kPrefix || kind == KeyKind::kRange) && draw_percent(90)) {
      OperationBuilder(source).limit_rows(3);
    }
    const std::string name = choose_number_column(table);
    Expression sum = 0;
    program_.for_each_row(source, 3, [&](const LoopRow& row) {
      variables_.push_back(row.get_column(name));
      program_.assign(sum, sum + coalesce(variables_.back(), 0));
      add_statement(depth + 1);
    });
    variables_.push_back(sum);
  }

  void add_statement(int depth) {
    const bool allows_control_flow = is_dependent_ && depth < 2;
    if (depth == 0 && !is_read_only_ && draw_percent(7)) {
      add_bulk_write(choose_table());
    } else if (allows_control_flow && draw_percent(12)) {
      program_.when(make_predicate(nullptr), [&] {
        add_statement(depth + 1);
        add_statement(depth + 1);
      });
    } else if (allows_control_flow && draw_percent(8)) {
      add_loop(choose_table(), depth);
    } else if (allows_control_flow && draw_percent(4)) {
      const Expression predicate = make_predicate(nullptr);
      program_.return_if(predicate, {make_number(nullptr)});
    } else {
      add_operation(choose_table());
    }
  }

  RandomEngine& random_;
  const ModelDatabase& database_;
  const ModelTable& main_table_;
  // These select among the engine's commit and read paths.
  const bool is_dependent_ = draw_percent(55);
  const bool uses_results_ = is_dependent_ || draw_percent(40);
  const bool is_local_ = draw_percent(20);
  const bool is_read_only_ = draw_percent(12);
  const bool reads_few_columns_ = draw_percent(35);

  ProgramShape shape_;
  Program& program_ = shape_.program;
  std::vector<Expression> variables_;  // Numbers from earlier results.
  std::map<std::size_t, std::vector<Expression>> numbers_by_operation_;
};

}  // namespace

std::vector<TableSchema> make_table_schemas() {
  using enum ValueType;
  // The engine tracks columns in masks of 64 bits.
  TableSchema wide_table{.name = "profile",
                         .columns = {{"id"}},
                         .primary_key = {"id"},
                         .indexes = {{"by_last", {"column_67"}, column("column_65") > 20}}};
  while (wide_table.columns.size() < 68) {
    wide_table.columns.push_back({"column_" + std::to_string(wide_table.columns.size())});
  }
  return {wide_table,
          // A write of a row in another partition omits the trailing strings that nothing reads.
          {.name = "message",
           .columns = {{"account"},
                       {"number"},
                       {"phone", kText},
                       {"subject", kText, false, "none"},
                       {"body", kText},
                       {"size"},
                       {"signature", kText}},
           .primary_key = {"account", "number"},
           .partition_key = {"account"},
           .unique_keys = {{"by_sender", {"phone"}}},
           .indexes = {{"by_size", {"size"}}}},
          {.name = "account",
           .columns = {{"id"},
                       {"phone", kText},
                       {"region"},
                       {"code"},
                       {"balance", kInt64, false, 50},
                       {"note", kText}},
           .primary_key = {"id"},
           .unique_keys = {{"by_phone", {"phone"}}, {"by_code", {"region", "code"}}},
           .checks = {{"covered", column("balance") > -40}},
           .indexes = {{"by_region", {"region", "balance"}},
                       {"by_note", {"note"}, column("balance") < 60},
                       {"by_id", {"id"}}}},
          {.name = "call",
           .columns = {{"account"}, {"number"}, {"seconds"}, {"tag", kText}},
           .primary_key = {"account", "number"},
           .partition_key = {"account"},
           .indexes = {{"by_seconds", {"account", "seconds"}}, {"by_tag", {"tag", "number"}}}},
          {.name = "session",
           .columns = {{"token", kText}, {"zone"}, {"account"}, {"code"}},
           .primary_key = {"token", "zone"},
           .partition_key = {"token"},
           .unique_keys = {{"by_zone_code", {"zone", "code"}}},
           .indexes = {{"by_account", {"account"}}}},
          {.name = "counter", .columns = {{"id"}, {"total"}}, .primary_key = {"id"}},
          {.name = "tariff",
           .columns = {{"plan"}, {"zone"}, {"price"}},
           .primary_key = {"plan", "zone"},
           .is_reference = true,
           .indexes = {{"by_price", {"price"}}}}};
}

ProgramShape generate_shape(RandomEngine& random, const ModelDatabase& database) {
  return ShapeGenerator(random, database).generate_shape();
}

Operation generate_versioned_read(RandomEngine& random, const ModelTable& table) {
  const TableSchema& schema = table.schema;
  Operation read{.table = schema.name, .returns_all_columns = true};
  std::vector<std::string> names = schema.primary_key;
  if (!schema.unique_keys.empty() && draw_percent(random, 40)) {
    const UniqueKeySchema& key = choose_element(random, schema.unique_keys);
    read.key = by_unique_key(key.name, {});
    names = key.columns;
  } else if (names.size() > 1 && draw_percent(random, 60)) {
    read.key = by_prefix({});
    names.pop_back();
  }
  std::ranges::transform(
      table.project_row(draw_sample(random, table, random() % kSampleCount), names),
      std::back_inserter(read.key.values), convert_to_value);
  return std::ranges::any_of(
             read.key.values,
             [](const Expression& value) { return value.get_nodes()[0].value.is_null(); })
             ? generate_versioned_read(random, table)
             : read;
}

ProgramShape make_upsert_shape(const TableSchema& table) {
  ProgramShape shape;
  const auto add_parameter = [&](const std::string& name) {
    shape.parameters.push_back({table.name, name, kFirstNewSample});
    return parameter(shape.parameters.size() - 1);
  };
  std::vector<Expression> key;
  std::ranges::transform(table.primary_key, std::back_inserter(key), add_parameter);
  OperationBuilder upsert = shape.program.upsert(table.name, key);
  for (const ColumnSchema& column : table.columns) {
    if (!contains_name(table.primary_key, column.name)) {
      upsert.set(column.name, add_parameter(column.name));
    }
  }
  shape.prepared = shape.program;
  return shape;
}

std::vector<Argument> draw_arguments(RandomEngine& random, const ModelDatabase& database,
                                     const ProgramShape& shape) {
  std::map<std::pair<std::string, unsigned>, Cells> samples;
  std::vector<Argument> arguments;
  for (const ParameterSource& source : shape.parameters) {
    const ModelTable& table = database.at(source.table);
    if (source.column.empty()) {
      Cells list;
      for (std::size_t count = random() % (kMaxBulkRowCount + 2); count > 0; --count) {
        const Cells row = draw_sample(random, table, count % kSampleCount);
        std::ranges::copy(table.project_row(row, table.schema.primary_key),
                          std::back_inserter(list));
      }
      arguments.emplace_back(list);
      continue;
    }
    Cells& sample = samples[{source.table, source.sample_index}];
    if (sample.empty()) {
      sample = draw_sample(random, table, source.sample_index);
    }
    arguments.emplace_back(sample.at(table.get_column_index(source.column)));
  }
  return arguments;
}

}  // namespace tessdb::differential
