#include "testing/history/statement.h"

#include "testing/history/workload_schema.h"

namespace tessdb::history {
namespace {

constexpr std::int64_t kMaxValue = std::numeric_limits<std::int64_t>::max();

OperationBuilder return_row(OperationBuilder builder) {
  return builder.returning_columns({"key", "sequence", "balance", "stamp", "alias"});
}

OperationBuilder return_item(OperationBuilder builder) {
  return builder.returning_columns({"key", "item", "stamp", "payload"});
}

void set_invalid(Operation& operation, std::string error) {
  operation.completion = Completion::kInvalid;
  operation.error = std::move(error);
}

void add_read(Operation& operation, Key key, int field, ValueView value) {
  const std::int64_t number = value.is_null() ? 0 : value.get_int64();
  operation.reads.push_back({key, static_cast<Field>(field), number, number});
}

void add_row_reads(const OperationResult& result, Operation& operation) {
  for (const ResultRow& row : result.get_rows()) {
    for (int field = kSequence; field < kFirstItem; ++field) {
      add_read(operation, row.at(0).get_int64(), field, row.at(1 + field));
    }
  }
}

void add_item_read(const ResultRow& row, Operation& operation) {
  const std::int64_t field = row.at(1).get_int64();
  if (field < kFirstItem || field >= kFirstItem + kItemCount ||
      row.at(3).get_string() != make_payload(row.at(2).get_int64())) {
    set_invalid(operation, fmt::format("item {} is corrupt", field));
  } else {
    add_read(operation, row.at(0).get_int64(), field, row.at(2));
  }
}

void add_prefix_reads(const Step& step, const OperationResult& result, Operation& operation) {
  int next_field = kFirstItem;
  const auto add_absent_items = [&](std::int64_t end_field) {
    for (; next_field < std::min<std::int64_t>(end_field, kFirstItem + kItemCount); ++next_field) {
      add_read(operation, step.key, next_field, 0);
    }
  };
  for (const ResultRow& row : result.get_rows()) {
    add_absent_items(row.at(1).get_int64());
    if (row.at(0).get_int64() != step.key || row.at(1).get_int64() != next_field++) {
      set_invalid(operation, "a prefix read returned a row out of order");
    }
    add_item_read(row, operation);
  }
  if (static_cast<std::int64_t>(result.get_row_count()) < step.value) {
    add_absent_items(kMaxValue);
  }
}

void add_step_reads(const Step& step, const OperationResult& result, Operation& operation) {
  if (step.kind == StepKind::kReadItems) {
    add_prefix_reads(step, result, operation);
  } else if (step.kind == StepKind::kReadField && step.field >= kFirstItem) {
    if (result.has_row()) {
      add_item_read(result.get_rows().front(), operation);
    } else {
      add_read(operation, step.key, step.field, 0);
    }
  } else if (step.kind == StepKind::kLookupAlias && !result.has_row()) {
    operation.absent_alias = step.value;
  } else if (result.get_row_count() != 1) {
    set_invalid(operation, fmt::format("key {} has {} rows", step.key, result.get_row_count()));
  } else if (step.kind == StepKind::kReadField) {
    add_read(operation, step.key, step.field, result.get_value(0));
  } else if (step.kind == StepKind::kFollowStamp) {
    add_row_reads(result, operation);
  } else if (step.kind == StepKind::kReadRow || step.kind == StepKind::kLookupAlias) {
    add_row_reads(result, operation);
    if (step.kind == StepKind::kReadRow ? result.get_value(0) != ValueView(step.key)
                                        : result.get_value(1 + kAlias) != ValueView(step.value)) {
      set_invalid(operation, "a read returned another row than the requested one");
    }
  }
}

// Keeps the value of the last operation's key, but makes it depend on the previous operation.
void derive_last_key(Program& program) {
  const std::uint32_t index = program.operations.size() - 1;
  if (index == 0) {
    OperationBuilder(program, index).only_if(true);
    return;
  }
  Expression& key = program.operations.back().key.values.front();
  key = key + OperationBuilder(program, index - 1).get_row_count() * 0;
}

}  // namespace

Statement::Statement(std::vector<Step> steps, OperationId id) : steps_(std::move(steps)), id_(id) {
  Program program;
  for (const Step& step : steps_) {
    if (step.kind < StepKind::kDebit) {
      add_read_step(program, step);
    } else if (step.kind < StepKind::kInsertItem) {
      add_account_step(program, step);
    } else {
      add_item_step(program, step);
    }
    if (step.has_derived_key) {
      derive_last_key(program);
    }
  }
  for (const Key key : list_keys(writes_)) {
    add_ledger_entry(program, key);
  }
  transaction_ = program;
}

void Statement::describe_request(Operation& operation) const {
  operation.reads.insert(operation.reads.end(), conditions_.begin(), conditions_.end());
  operation.writes = writes_;
}

void Statement::describe_success(const TransactionResult& result, Operation& operation) const {
  std::size_t index = 0;
  for (const Step& step : steps_) {
    if (step.kind == StepKind::kFollowStamp &&
        result[index].get_value(0) !=
            ValueView(result[index - 1].get_value(1 + kStamp).get_int64() % step.value)) {
      set_invalid(operation, "a read followed another reference than the one that it returned");
    }
    add_step_reads(step, result[index++], operation);
  }
  std::ranges::copy(list_sequence_reads(writes_, result), std::back_inserter(operation.reads));
}

std::vector<Read> list_sequence_reads(const std::vector<Write>& writes,
                                      const TransactionResult& result) {
  const std::vector<Key> keys = list_keys(writes);
  Operation operation;
  for (std::size_t index = result.size() - 2 * keys.size(); const Key key : keys) {
    add_read(operation, key, kSequence, result[index].get_value(0));
    index += 2;
  }
  return operation.reads;
}

bool Statement::describe_rejection(const TransactionResult& result, Operation& operation) const {
  if (!result.get_failed_operation()) {
    return false;
  }
  std::size_t index = *result.get_failed_operation();
  // A unique key is checked on the row's final state, so its violation names the row's last write:
  // the increment of the sequence.
  if (steps_.back().kind == StepKind::kSetAlias &&
      index + 2 == transaction_.get_operation_count()) {
    index = steps_.size() - 1;
  }
  if (index >= steps_.size()) {
    return false;
  }
  const Step& step = steps_[index];
  const bool is_insert = step.kind == StepKind::kSetAlias || step.kind == StepKind::kInsertItem;
  if (result.get_code() != (is_insert ? ErrorCode::kDuplicateKey : ErrorCode::kConditionFailed)) {
    return false;
  }
  operation.reads.clear();
  operation.absent_alias = 0;
  switch (step.kind) {
    case StepKind::kDebit:
      operation.reads = {{step.key, kBalance, 0, step.value - 1}};
      return true;
    case StepKind::kSetStampByAlias:
      return true;
    case StepKind::kSetAlias:
      operation.duplicate_alias = step.value;
      return step.value != 0;
    case StepKind::kInsertItem:
      operation.reads = {{step.key, step.field, 1, kMaxValue}};
      return true;
    case StepKind::kUpdateItem:
    case StepKind::kEraseItem:
      add_read(operation, step.key, step.field, 0);
      return true;
    default:
      return false;
  }
}

Expression Statement::bind_value(Value value) {
  parameters_.push_back(std::move(value));
  return parameter(parameters_.size() - 1);
}

Expression Statement::bind_key(Key key) {
  Expression& expression = key_parameters_[key];
  if (expression.is_empty()) {
    expression = bind_value(key);
  }
  return expression;
}

void Statement::add_read_step(Program& program, const Step& step) {
  if (step.kind == StepKind::kLookupAlias) {
    return_row(program.read(kAccountTable, by_unique_key("alias", {bind_value(step.value)})));
    return;
  }
  if (step.kind == StepKind::kFollowStamp) {
    const OperationBuilder source(program, program.operations.size() - 1);
    return_row(program.read(kAccountTable, {source.get_column("stamp") % bind_value(step.value)}));
    return;
  }
  const Expression key = bind_key(step.key);
  if (step.kind == StepKind::kReadItems) {
    return_item(program.read(kItemTable, by_prefix({key}))).limit_rows(bind_value(step.value));
  } else if (step.kind == StepKind::kReadRow) {
    return_row(program.read(get_table_name(step.key), {key}));
  } else if (step.field >= kFirstItem) {
    return_item(program.read(kItemTable, {key, bind_value(int{step.field})}));
  } else {
    program.read(get_table_name(step.key), {key}).returning_columns({kFieldNames[step.field]});
  }
}

void Statement::add_account_step(Program& program, const Step& step) {
  const Expression key = bind_key(step.key);
  if (step.kind == StepKind::kSetStampByAlias) {
    program.update(kAccountTable, by_unique_key("alias", {bind_value(step.value)}))
        .abort_unless(column("key") == key)
        .set("stamp", bind_value(id_));
    conditions_.push_back({step.key, kAlias, step.value, step.value});
    writes_.push_back({step.key, kStamp, id_});
    return;
  }
  OperationBuilder update = program.update(get_table_name(step.key), {key});
  if (step.kind == StepKind::kSetStamp) {
    update.set("stamp", bind_value(id_));
    writes_.push_back({step.key, kStamp, id_});
  } else if (step.kind == StepKind::kSetAlias) {
    update.set("alias", bind_value(step.value == 0 ? Value() : Value(step.value)));
    writes_.push_back({step.key, kAlias, step.value});
  } else {
    const bool is_debit = step.kind == StepKind::kDebit;
    writes_.push_back({step.key, kBalance, is_debit ? -step.value : step.value});
    const Expression new_balance = column("balance") + bind_value(writes_.back().value);
    update.set("balance", new_balance);
    if (is_debit) {
      update.abort_unless(new_balance >= 0);
      conditions_.push_back({step.key, kBalance, step.value, kMaxValue});
    }
  }
}

void Statement::add_item_step(Program& program, const Step& step) {
  const KeySelector key{bind_key(step.key), bind_value(int{step.field})};
  const bool is_erase = step.kind == StepKind::kEraseItem;
  OperationBuilder write = is_erase                             ? program.erase(kItemTable, key)
                           : step.kind == StepKind::kInsertItem ? program.insert(kItemTable, key)
                           : step.kind == StepKind::kUpsertItem ? program.upsert(kItemTable, key)
                                                                : program.update(kItemTable, key);
  if (!is_erase) {
    write.set("stamp", bind_value(id_));
    write.set("payload", bind_value(Bytes{make_payload(id_)}));
  }
  if (step.kind == StepKind::kInsertItem) {
    conditions_.push_back({step.key, step.field, 0, 0});
  } else if (step.kind != StepKind::kUpsertItem) {
    write.abort_unless(row_exists());
    conditions_.push_back({step.key, step.field, 1, kMaxValue});
  }
  writes_.push_back({step.key, step.field, is_erase ? 0 : id_});
}

void Statement::add_ledger_entry(Program& program, Key key) {
  const OperationBuilder increment = program.update(get_table_name(key), {bind_key(key)})
                                         .set("sequence", column("sequence") + 1)
                                         .returning({column("sequence")});
  program.insert(kLedgerTable, {bind_key(key), increment.get_result(0) + 1, bind_value(id_)});
}

std::vector<ScanQuery> make_snapshot_queries() {
  std::vector<ScanQuery> queries(3);
  return_item(queries[0].program.scan(kItemTable));
  return_row(queries[1].program.scan(kAccountTable));
  return_row(queries[2].program.scan(kReferenceTable));
  return queries;
}

void describe_snapshot_page(const ScanPage& page, Key key_count, Operation& operation) {
  if (page.query_index > 0) {
    add_row_reads(page.rows, operation);
  } else {
    for (const ResultRow& row : page.rows.get_rows()) {
      add_item_read(row, operation);
    }
  }
  if (!page.is_last) {
    return;
  }
  std::map<Key, KeyState> read_counts;
  for (const Read& read : operation.reads) {
    ++read_counts[read.key][read.field];
  }
  for (Key key = kReferenceKey; key < key_count; ++key) {
    for (int field = 0; field < kFirstItem + kItemCount; ++field) {
      const std::int64_t count = read_counts[key][field];
      if (count == 0 && field >= kFirstItem) {
        add_read(operation, key, field, 0);
      } else if (count != 1) {
        set_invalid(operation, fmt::format("a snapshot has {} rows with the {} of key {}", count,
                                           kFieldNames[field], key));
      }
    }
  }
}

}  // namespace tessdb::history
