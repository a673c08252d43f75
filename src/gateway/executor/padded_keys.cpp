// The members of TableExecutor that find the keys which release 0.1.0 stored with trailing spaces.

#include "engine/program/conversion.h"
#include "engine/program/index_key.h"
#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxAssumedFormCount = 1024;

}  // namespace

std::vector<Value> TableExecutor::list_padded_forms(const Value& value,
                                                    const CharPadding::LengthSet* lengths) {
  std::vector<Value> forms;
  if (lengths == nullptr || value.is_null()) {
    return forms;
  }
  const std::string text(value.get_string());
  const std::size_t length = count_characters(text);
  for (auto padded = lengths->upper_bound(length); padded != lengths->end(); ++padded) {
    forms.emplace_back(text + std::string(*padded - length, ' '));
  }
  return forms;
}

void TableExecutor::check_form_count(std::size_t form_count) const {
  if (form_count > kMaxAssumedFormCount && plan_.target.table->has_unknown_padding()) {
    throw SqlError(sqlstate::kCannotConnectNow,
                   "the scan for trailing spaces in table \"{}\" needs all groups; without it, the "
                   "statement has {} possible keys",
                   plan_.target.table->get_name(), form_count);
  }
  check_transaction_size(form_count, 0);
}

ValueRows TableExecutor::list_padded_keys(const std::vector<std::uint16_t>& columns,
                                          std::vector<Value> values) const {
  ValueRows forms = {std::move(values)};
  for (std::size_t position = 0; position < columns.size(); ++position) {
    const std::vector<Value> padded_values = list_padded_forms(
        forms.front()[position], plan_.target.table->find_padded_lengths(columns[position]));
    check_form_count(forms.size() * (padded_values.size() + 1));
    for (std::size_t index = forms.size(); index-- > 0;) {
      for (const Value& value : padded_values) {
        forms.push_back(forms[index]);
        forms.back()[position] = value;
      }
    }
  }
  forms.erase(forms.begin());
  return forms;
}

PrimaryKey TableExecutor::find_stored_key(PrimaryKey key) {
  const TemplatePointer read = plan_.operation->make_covering_read();
  // The other forms may belong to an offline group.
  if (plan_.target.table->has_unknown_padding()) {
    set_primary_key(key);
    if (read_row({Step(plan_, read, context_.evaluator, row_)})) {
      return key;
    }
  }
  std::vector<Step> reads;
  for (const PrimaryKey& form : list_padded_keys(table_.key_columns, key)) {
    set_primary_key(form);
    reads.emplace_back(plan_, read, context_.evaluator, row_);
  }
  const std::optional<std::vector<Value>> row = read_row(std::move(reads));
  for (std::size_t position = 0; row && position < key.size(); ++position) {
    key[position] = (*row)[table_.key_columns[position]];
  }
  return key;
}

void TableExecutor::add_step_for_stored_key() {
  PrimaryKey key;
  for (const std::uint16_t column_index : table_.key_columns) {
    key.emplace_back(row_[plan_.target.offset + column_index]);
  }
  set_primary_key(find_stored_key(key));
  add_step(plan_.operation);
  set_primary_key(key);
}

std::vector<PrimaryKey> TableExecutor::find_padded_duplicates(std::size_t unique_key_index,
                                                              RowView row) {
  const SqlTablePointer& table = plan_.target.table;
  const std::vector<std::uint16_t>& columns = table_.unique_keys[unique_key_index].columns;
  const UniqueKeySchema& key = table_.schema.unique_keys[unique_key_index];
  TemplateBuilder builder(0, OperationKind::kRead, table->get_name());
  Operation& lookup = builder.get_operation();
  lookup.key = by_unique_key(key.is_ready ? key.name : key.name + kUnfinishedKeySuffix, {});
  std::vector<Value> values;
  for (const std::uint16_t column_index : columns) {
    const ValueView value = row[column_index];
    if (value.is_null()) {
      return {};
    }
    const Expression argument = builder.add_argument(make_parameter(values.size(), {}));
    lookup.key.values.push_back(argument);
    lookup.conditions.push_back(
        {column(table->columns[column_index].name) == argument, ConditionAction::kSkip});
    values.emplace_back(
        table->may_have_padding(column_index) ? ValueView(trim_spaces(value.get_string())) : value);
  }
  std::ranges::transform(table_.schema.primary_key, std::back_inserter(lookup.returned_values),
                         column);
  const TemplatePointer source = builder.build_template();
  std::vector<Step> lookups;
  for (std::vector<Value>& form : list_padded_keys(columns, std::move(values))) {
    lookups.emplace_back(table, source, std::move(form)).needed = {get_table_footprint(*table)};
  }
  std::vector<PrimaryKey> owners;
  context_.transaction.execute_steps(std::move(lookups), SqlTransaction::Mode::kDryRun,
                                     [&](const OperationResult& result) {
                                       for (const ResultRow& owner : result.get_rows()) {
                                         owners.emplace_back(owner.begin(), owner.end());
                                       }
                                     });
  return owners;
}

void TableExecutor::check_padded_duplicates() {
  for (const std::vector<Value>& values : std::exchange(unchecked_rows_, {})) {
    const std::vector<ValueView> row(values.begin(), values.end());
    const auto is_written_row = [&](const PrimaryKey& key) {
      return std::ranges::equal(key, table_.key_columns, [&](ValueView value, std::uint16_t index) {
        return value == row[index];
      });
    };
    for (const std::size_t index : plan_.padded_unique_keys) {
      if (!std::ranges::all_of(find_padded_duplicates(index, row), is_written_row)) {
        throw SqlError(sqlstate::kUniqueViolation,
                       R"(duplicate key value violates unique constraint "{}")",
                       table_.schema.unique_keys[index].name);
      }
    }
  }
}

}  // namespace tessdb::gateway
