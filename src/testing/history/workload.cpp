#include "testing/history/workload.h"

#include "testing/history/workload_schema.h"

namespace tessdb::history {

void Workload::start_random_operation() {
  ++unfinished_count_;
  const OperationCallback callback = [this](const Operation& operation) {
    --unfinished_count_;
    remember_operation(operation);
  };
  const std::uint64_t percentile = random_.draw_below(100);
  if (percentile < 83) {
    start_transaction(callback);
  } else if (percentile < 93) {
    start_optimistic_transaction(callback);
  } else if (percentile < 98) {
    start_query(callback);
  } else {
    start_global_operation(callback);
  }
}

void Workload::start_transaction(const OperationCallback& callback) {
  const std::uint64_t percentile = random_.draw_below(100);
  std::vector<Step> steps;
  const char* name = "transfer";
  if (percentile < 20) {
    const Key payer = draw_key();
    const Key payee =
        (payer + random_.draw_between(1, options_.key_count - 1)) % options_.key_count;
    const std::int64_t amount = random_.draw_between(1, kInitialBalance / 2);
    steps = {{StepKind::kDebit, payer, amount}, {StepKind::kCredit, payee, amount}};
    random_.shuffle_elements(steps);
  } else if (percentile < 30) {
    name = "read_balances";
    for (const Key key : draw_distinct_keys(6)) {
      steps.push_back({.kind = StepKind::kReadField, .key = key, .field = kBalance});
    }
  } else {
    const bool has_reads = percentile < 70;
    const bool has_writes = percentile >= 60;
    name = !has_writes ? "read" : has_reads ? "read_write" : "write";
    for (const Key key : draw_distinct_keys(has_reads ? random_.draw_element({1, 1, 2, 3}) : 0)) {
      steps.push_back(draw_read_step(key));
      // Stamps change all the time, so these references do too.
      for (bool is_row = steps.back().kind == StepKind::kReadRow; is_row && random_.draw_bool();) {
        steps.push_back({StepKind::kFollowStamp, 0, options_.key_count});
      }
    }
    for (const Key key : draw_distinct_keys(has_writes ? random_.draw_element({1, 1, 1, 3}) : 0)) {
      steps.push_back(draw_write_step(key));
      // No access by alias may follow a change of an alias.
      if (steps.back().kind == StepKind::kSetAlias) {
        break;
      }
    }
  }
  if (random_.draw_bool(0.4)) {
    for (Step& step : steps) {
      step.has_derived_key = random_.draw_bool(0.7);
    }
  }
  client_.execute_steps(name, std::move(steps), draw_request_options(), callback);
}

void Workload::start_optimistic_transaction(const OperationCallback& callback) {
  const std::vector<Key> keys = draw_distinct_keys(random_.draw_between(1, 3));
  std::vector<std::vector<Step>> statements;
  statements.reserve(keys.size() + 1);
  for (const Key key : keys) {
    statements.push_back({draw_read_step(key)});
  }
  statements.push_back({draw_write_step(random_.draw_element(keys))});
  for (std::vector<Step>& steps : statements) {
    steps.front().has_derived_key = random_.draw_bool(0.1);
  }
  const bool previews_write = random_.draw_bool(0.3);
  client_.run_optimistic(std::move(statements), previews_write, draw_request_options(), callback);
}

void Workload::start_query(const OperationCallback& callback) {
  if (!unknown_writes_.empty()) {
    client_.query_outcome(unknown_writes_.back(), callback);
    unknown_writes_.pop_back();
  } else if (last_write_ && random_.draw_bool(0.3)) {
    client_.query_outcome(*last_write_, callback);
  } else if (sampled_epoch_ == Epoch{} || random_.draw_bool()) {
    client_.query_durable_epoch(callback);
  } else if (random_.draw_bool(0.7)) {
    client_.query_epoch_status(sampled_epoch_, callback);
  } else {
    client_.wait_for_epoch(sampled_epoch_, callback);
  }
}

void Workload::start_global_operation(const OperationCallback& callback) {
  const std::uint64_t percentile = random_.draw_below(100);
  if (percentile < 35 || !options_.has_global_writes) {
    client_.read_snapshot(options_.key_count, callback);
  } else if (percentile < 85) {
    client_.execute_steps("write_reference",
                          {{.kind = StepKind::kSetStamp,
                            .key = kReferenceKey,
                            .has_derived_key = random_.draw_bool(0.3)}},
                          draw_request_options(), callback);
  } else if (percentile < 95) {
    client_.add_column(random_.draw_element({kAccountTable, kItemTable, kReferenceTable}),
                       callback);
  } else {
    client_.create_and_drop_table(callback);
  }
}

void Workload::remember_operation(const Operation& operation) {
  if (operation.transaction_id != TransactionId{}) {
    last_write_ = Operation{.id = operation.id, .transaction_id = operation.transaction_id};
    if (operation.completion == Completion::kUnknown) {
      unknown_writes_.push_back(*last_write_);
    }
  }
  if (operation.completion != Completion::kSucceeded) {
    return;
  }
  if (operation.kind == OperationKind::kTransaction && random_.draw_bool(0.1)) {
    sampled_epoch_ = operation.epoch;
  }
  for (const Write& write : operation.writes) {
    if (write.field == kAlias) {
      known_aliases_[write.key] = write.value;
    }
  }
}

RequestOptions Workload::draw_request_options() {
  // A short timeout leaves a write running after the client has given up.
  return {
      .timeout = random_.draw_bool(0.05) ? random_.draw_duration({200us, 20ms}) : options_.timeout,
      .priority = random_.draw_bool(0.1) ? Priority::kLow : Priority::kNormal,
      .is_durable = random_.draw_bool(0.03),
      .creates_id_first = options_.always_creates_id_first || random_.draw_bool(),
      .unused_id_count = random_.draw_bool(0.01) ? 300U : random_.draw_element({0U, 0U, 1U, 2U})};
}

Key Workload::draw_key() {
  constexpr Key kHotKeyCount = 4;
  return random_.draw_below(random_.draw_bool(0.3) ? std::min(kHotKeyCount, options_.key_count)
                                                   : options_.key_count);
}

std::vector<Key> Workload::draw_distinct_keys(std::size_t max_count) {
  std::vector<Step> steps(max_count);
  for (Step& step : steps) {
    step.key = draw_key();
  }
  return list_keys(steps);
}

Field Workload::draw_item() {
  return static_cast<Field>(kFirstItem + random_.draw_below(kItemCount));
}

std::int64_t Workload::draw_alias() {
  // All clients contend for a few aliases. They change over time, because the checker's work is
  // quadratic in the assignments of one alias.
  return Duration(client_.read_clock()) / 200ms + random_.draw_between(1, 8);
}

Step Workload::draw_read_step(Key key) {
  const std::uint64_t percentile = random_.draw_below(100);
  if (percentile < 25) {
    return {StepKind::kReadRow, key};
  }
  if (percentile < 50) {
    const Field field = random_.draw_element({kBalance, kStamp, kAlias, draw_item(), draw_item()});
    return {.kind = StepKind::kReadField, .key = key, .field = field};
  }
  if (percentile < 70) {
    return {StepKind::kReadItems, key, random_.draw_between(1, 2 * kItemCount)};
  }
  if (percentile < 90) {
    const std::int64_t alias = known_aliases_[key];
    return {StepKind::kLookupAlias, 0, alias != 0 && random_.draw_bool() ? alias : draw_alias()};
  }
  return {StepKind::kReadRow, kReferenceKey};
}

Step Workload::draw_write_step(Key key) {
  const std::uint64_t percentile = random_.draw_below(100);
  if (percentile < 10 && known_aliases_[key] != 0) {
    return {StepKind::kSetStampByAlias, key, known_aliases_[key]};
  }
  if (percentile < 30) {
    return {StepKind::kSetStamp, key};
  }
  if (percentile < 50) {
    return {StepKind::kSetAlias, key, random_.draw_bool(0.2) ? 0 : draw_alias()};
  }
  return {.kind = random_.draw_element({StepKind::kInsertItem, StepKind::kUpsertItem,
                                        StepKind::kUpdateItem, StepKind::kEraseItem}),
          .key = key,
          .field = draw_item()};
}

}  // namespace tessdb::history
