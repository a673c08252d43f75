#include "testing/sim/slice_workload.h"

#include <fmt/ranges.h>

#include "common/errors.h"

namespace tessdb::sim {
namespace {

// The first kFixedShareCount shares keep their keys.
constexpr std::int64_t kShareCount = 24;
constexpr std::int64_t kFixedShareCount = 12;
constexpr std::int64_t kInitialShareAmount = 100;
constexpr std::size_t kMaxRunningCount = 2;
constexpr Duration kSliceCheckTimeout = 30s;

const std::vector<std::string> kReadColumns = {"round", "serial", "amount"};

std::vector<TableSchema> list_share_schemas() {
  return {{.name = "share",
           .columns = {{"id"},
                       {"round", ValueType::kInt64, false, 0},
                       {"serial"},
                       {"amount", ValueType::kInt64, false, kInitialShareAmount},
                       {"note", ValueType::kText, true}},
           .primary_key = {"id"},
           .unique_keys = {{"serial", {"serial"}}},
           .indexes = {{"by_amount", {"amount"}}, {"by_id", {"id"}}}},
          {.name = "share_round", .columns = {{"id"}, {"round"}}, .primary_key = {"id"}}};
}

void create_share_tables(AsyncClient& client, std::size_t first_index,
                         const StatusCallback& callback) {
  if (const std::vector<TableSchema> schemas = list_share_schemas(); first_index < schemas.size()) {
    return client.create_table_async(schemas[first_index], [=, &client](const auto& result) {
      result.is_ok() ? create_share_tables(client, first_index + 1, callback)
                     : callback(result.get_status());
    });
  }
  Program program;
  for (std::int64_t id = 0; id < kShareCount; ++id) {
    program.insert("share", {id}).set("serial", id);
  }
  program.insert("share_round", {0}).set("round", 0);
  program.insert("share_round", {1}).set("round", 0);
  client.execute_async(program, {}, {},
                       [callback](const auto& result) { callback(result.get_status()); });
}

void append_shares(const OperationResult& result, auto& shares) {
  for (const ResultRow& row : result.get_rows()) {
    shares.push_back({row[0].get_int64(), row[1].get_int64(), row[2].get_int64()});
  }
}

}  // namespace

void SliceWorkload::create_tables(AsyncClient& client, const StatusCallback& callback) {
  create_share_tables(client, 0, callback);
}

void SliceWorkload::start_transactions() {
  if (is_stopped_) {
    return;
  }
  for (std::int64_t count = random_.draw_between(1, 6); count > 0; --count) {
    scheduler_.schedule_after(random_.draw_duration({{}, 5ms}), [this] { start_transaction(); });
  }
  scheduler_.schedule_after(random_.draw_duration({{}, 40ms}), [this] { start_transactions(); });
}

void SliceWorkload::start_transaction() {
  const auto scan_shares = [this] {
    std::vector<ScanQuery> queries(1);
    queries[0].program.scan("share").returning_columns(kReadColumns);
    AsyncClient& client = draw_library();
    client.open_scan_async(queries, [this, &client](const Result<ScanCursor>& cursor) {
      if (cursor.is_ok()) {
        read_scan_pages(client, *cursor, {});
      }
    });
  };
  const std::vector<std::function<void()>> actions{
      [this] { transfer_amount(); }, [this] { move_share(); }, [this] { read_shares(); },
      [this] { read_pair(); },
      [this] {
        if (running_count_ < kMaxRunningCount) {
          advance_round(true, [](const Status& /*status*/) {});
        }
      }};
  if (!is_stopped_) {
    random_.draw_bool(0.02) ? scan_shares() : random_.draw_element(actions)();
  }
}

void SliceWorkload::report_violation(std::string message) {
  if (violation_.is_ok()) {
    violation_ = {ErrorCode::kCorruption, "slices: " + std::move(message)};
  }
}

void SliceWorkload::check_status(const Status& status) {
  using enum ErrorCode;
  if (std::ranges::count(std::array{kDuplicateKey, kInvalidArgument, kConditionFailed, kCorruption},
                         status.get_code()) > 0) {
    report_violation(to_string(status));
  }
}

void SliceWorkload::check_shares(std::string_view source, const std::vector<Share>& shares,
                                 std::optional<std::int64_t> round) {
  std::set<std::int64_t> offsets;
  std::set<std::int64_t> rounds;
  std::int64_t amount = 0;
  for (const Share& share : shares) {
    offsets.insert(share.serial - share.round);
    rounds.insert(share.round);
    amount += share.amount;
  }
  if (std::ssize(shares) != kShareCount || std::ssize(offsets) != kShareCount ||
      *offsets.begin() != 0 || *offsets.rbegin() != kShareCount - 1 || rounds.size() != 1 ||
      round.value_or(*rounds.begin()) != *rounds.begin() ||
      amount != kShareCount * kInitialShareAmount) {
    report_violation(
        fmt::format("{} has {} shares with the amount {} and the rounds {}, in round {}", source,
                    shares.size(), amount, fmt::join(rounds, ", "), round.value_or(-1)));
  }
}

void SliceWorkload::transfer_amount() {
  Program program;
  for (const std::int64_t change : {-1, 1}) {
    program.update("share", {random_.draw_between(0, kFixedShareCount - 1)})
        .set("amount", column("amount") + change);
  }
  draw_library().execute_async(program, {}, {},
                               [this](const auto& result) { check_status(result.get_status()); });
}

// The new key is behind some sweeps and ahead of others.
void SliceWorkload::move_share() {
  Program program;
  const auto erased = program.erase("share", by_index("by_id"))
                          .start_at({kFixedShareCount})
                          .limit_rows(1)
                          .returning_columns(kReadColumns);
  program.insert("share", {++last_id_})
      .set("round", erased.get_result(0))
      .set("serial", erased.get_result(1))
      .set("amount", erased.get_result(2));
  draw_library().execute_async(program, {}, {},
                               [this](const auto& result) { check_status(result.get_status()); });
}

void SliceWorkload::read_shares(const StatusCallback& callback) {
  Program program;
  const auto round = program.read("share_round", {0}).returning_columns({"round"});
  program.read("share", random_.draw_bool() ? by_index("by_amount") : by_index("by_id"))
      .returning_columns(kReadColumns);
  for (const std::int64_t offset : {std::int64_t{0}, kShareCount - 1}) {
    program.read("share", by_unique_key("serial", {round.get_result(0) + offset}))
        .abort_unless(row_exists());
  }
  draw_library().execute_async(
      program, {}, {},
      [this, callback, known = acknowledged_round_](const TransactionResult& result) {
        check_status(result.get_status());
        if (result.has_results()) {
          std::vector<Share> shares;
          append_shares(result[1], shares);
          const std::int64_t read_round = result[0].get_value(0).get_int64();
          check_shares("a read", shares, read_round);
          if (std::pair(result.get_epoch().generation, read_round) < known &&
              result.get_epoch().generation == known.first) {
            report_violation(
                fmt::format("a read has round {} after round {}", read_round, known.second));
          }
        }
        if (callback) {
          callback(result.get_status());
        }
      });
}

void SliceWorkload::read_pair() {
  Program program;
  for (int count = 0; count < 2; ++count) {
    program.read("share", {random_.draw_between(0, kFixedShareCount - 1)})
        .returning_columns({"round"});
  }
  draw_library().execute_async(program, {}, {}, [this](const TransactionResult& result) {
    if (result.has_results() && result[0].get_value(0) != result[1].get_value(0)) {
      report_violation(fmt::format("two shares have the rounds {} and {}",
                                   result[0].get_value(0).get_int64(),
                                   result[1].get_value(0).get_int64()));
    }
  });
}

void SliceWorkload::read_scan_pages(AsyncClient& client, const ScanCursor& cursor,
                                    std::vector<Share> shares) {
  client.read_scan_page_async(cursor, [=, this, &client](const Result<ScanPage>& page) mutable {
    if (page.is_ok()) {
      append_shares(page->rows, shares);
      page->is_last ? check_shares("a scan", shares, std::nullopt)
                    : read_scan_pages(client, cursor, shares);
    }
  });
}

void SliceWorkload::advance_round(bool may_abort, const StatusCallback& callback) {
  AsyncClient& client = draw_library();
  std::vector<Stage> stages;
  Program transfer;
  transfer.update("share", {parameter(0)}).set("amount", column("amount") + parameter(1));
  const auto add_transfer = [&] {
    stages.push_back(
        make_batch_stage(transfer, {{random_.draw_between(0, kFixedShareCount - 1), 7},
                                    {random_.draw_between(0, kFixedShareCount - 1), -7}}));
  };
  if (random_.draw_bool()) {
    add_transfer();
  }
  // A long note ends a slice after a few rows.
  Program increment;
  increment.update("share", random_.draw_bool() ? by_index("by_amount") : by_key_range())
      .set("round", column("round") + 1)
      .set("serial", column("serial") + 1)
      .set("note", random_.draw_bool(0.05) ? std::string(25 * kKiB, 'n') : std::string());
  stages.push_back(make_batch_stage(increment, {{}}));
  if (random_.draw_bool()) {
    add_transfer();
  }
  if (random_.draw_bool()) {
    const auto shares = std::make_shared<std::vector<Share>>();
    Program read;
    read.read("share", by_index("by_amount")).returning_columns(kReadColumns);
    stages.push_back(make_batch_stage(read, {{}}, [shares](const SliceBatch& batch) {
      batch.visit_results([&](std::size_t /*index*/, const OperationResult& result) {
        append_shares(result, *shares);
        return true;
      });
    }));
    stages.emplace_back([this, shares](const Transaction& transaction, const StatusCallback& next) {
      transaction->validate_results([this, shares, next](const Status& status) {
        if (status.is_ok()) {
          check_shares("a sweep", *shares, std::nullopt);
        }
        next(status);
      });
    });
  }
  stages.emplace_back([](const Transaction& transaction, const StatusCallback& next) {
    transaction->prepare_commit(next);
  });
  if (!may_abort || random_.draw_bool(0.9)) {
    stages.emplace_back(
        [this, &client](const Transaction& transaction, const StatusCallback& next) {
          commit_round(client, transaction, next);
        });
  }
  const SlicedTransaction::Options options{
      make_slice_owner(Timestamp(scheduler_.get_time().time_since_epoch() / 1us * 1us),
                       random_.draw_bits()),
      !may_abort || random_.draw_bool(0.3)};
  const auto finish = [this, callback](const Status& status) {
    --running_count_;
    check_status(status);
    callback(status);
  };
  // A client that crashes sends no end.
  const bool sends_end = !may_abort || random_.draw_bool(0.99);
  ++running_count_;
  client.describe_table_async("share", [=, this, &client](const auto& table) {
    if (!table.is_ok()) {
      return finish(table.get_status());
    }
    SlicedTransaction::open(client, options, [=, this](const Result<Transaction>& opened) {
      if (!opened.is_ok()) {
        return finish(opened.get_status());
      }
      run_stages(*opened, stages, [=, transaction = *opened](const Status& status) {
        sends_end ? transaction->end([=](const Status& /*end_status*/) { finish(status); })
                  : finish(status);
      });
    });
  });
}

void SliceWorkload::run_stages(const Transaction& transaction, std::vector<Stage> stages,
                               const StatusCallback& callback) {
  if (stages.empty()) {
    return callback({});
  }
  const Stage first = stages.front();
  stages.erase(stages.begin());
  first(transaction, [=, this](const Status& status) {
    status.is_ok() ? run_stages(transaction, stages, callback) : callback(status);
  });
}

SliceWorkload::Stage SliceWorkload::make_batch_stage(
    const Program& program, const std::vector<std::vector<ValueView>>& parameter_lists,
    const std::function<void(const SliceBatch&)>& check) {
  return [=](const Transaction& transaction, const StatusCallback& next) {
    const auto compiled = SliceProgram::compile(program, transaction->get_catalog());
    if (!compiled.is_ok()) {
      return next(compiled.get_status());
    }
    const std::shared_ptr<SliceBatch> batch = transaction->create_batch();
    for (const std::vector<ValueView>& parameters : parameter_lists) {
      const Status status = batch->add_operation(*compiled, parameters);
      TESSDB_CHECK(status.is_ok(), "{}", status);
    }
    transaction->execute_batch(batch, [=](const Status& status) {
      if (status.is_ok() && check) {
        check(*batch);
      }
      next(status);
    });
  };
}

// The dependent form carries writes in its decision.
void SliceWorkload::commit_round(AsyncClient& client, const Transaction& transaction,
                                 const StatusCallback& callback) {
  Program program;
  const auto round = program.update("share_round", {0})
                         .set("round", column("round") + 1)
                         .returning({new_column("round")});
  if (random_.draw_bool()) {
    program.update("share_round", {round.get_result(0) * 0 + 1}).set("round", round.get_result(0));
  }
  client.create_transaction_id_async({}, {}, [=, this](const Result<TransactionId>& id) {
    if (!id.is_ok()) {
      return callback(id.get_status());
    }
    transaction->commit(program, {}, {.id = *id}, [=, this](const TransactionResult& result) {
      if (result.has_results()) {
        acknowledged_round_ = std::max(acknowledged_round_, {result.get_epoch().generation,
                                                             result[0].get_value(0).get_int64()});
      }
      callback(result.get_status());
    });
  });
}

Status SliceWorkload::check_invariants() {
  const TimePoint deadline = scheduler_.get_time() + kSliceCheckTimeout;
  if (!scheduler_.run_until([&] { return running_count_ == 0; }, kSliceCheckTimeout)) {
    return {ErrorCode::kUnavailable, "liveness: a sliced transaction does not end"};
  }
  while (violation_.is_ok()) {
    const auto status = std::make_shared<std::optional<Status>>();
    advance_round(false, [this, status](const Status& round_status) {
      round_status.is_ok() ? read_shares([status](const Status& read) { *status = read; })
                           : void(*status = round_status);
    });
    if (!scheduler_.run_until([&] { return status->has_value(); }, kSliceCheckTimeout)) {
      return {ErrorCode::kUnavailable, "liveness: the last sliced transaction does not end"};
    }
    if (status->value().is_ok()) {
      break;
    }
    if (scheduler_.get_time() >= deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "liveness: no sliced transaction committed in {} s: {}",
                        kSliceCheckTimeout / 1s, status->value());
    }
    scheduler_.run_for(100ms);
  }
  return violation_;
}

}  // namespace tessdb::sim
