#include "testing/sim/range_workload.h"

#include "common/errors.h"
#include "tessdb/optimistic_transaction.h"

namespace tessdb::sim {
namespace {

// The first kFixedCoinCount coins keep their keys.
constexpr std::int64_t kCoinCount = 12;
constexpr std::int64_t kFixedCoinCount = 6;
constexpr std::int64_t kInitialAmount = 100;
constexpr std::int64_t kOwnerCount = 4;
constexpr std::int64_t kRoomCount = 2;
constexpr std::size_t kSeatCount = 2;
constexpr Duration kCheckTimeout = 10s;

Program build_room_read(std::int64_t room) {
  Program program;
  program.read("guest", by_index("by_room", {room})).returning_columns({"id"});
  return program;
}

std::vector<TableSchema> list_schemas() {
  return {{.name = "coin",
           .columns = {{"id"},
                       {"owner"},
                       {"serial"},
                       {"amount", ValueType::kInt64, false, kInitialAmount},
                       {"transfer_count", ValueType::kInt64, false, 0}},
           .primary_key = {"id"},
           .indexes = {{"by_owner", {"owner"}}, {"by_id", {"id"}}}},
          {.name = "guest",
           .columns = {{"id"}, {"room"}},
           .primary_key = {"id"},
           .indexes = {{"by_room", {"room"}}}},
          {.name = "ticket",
           .columns = {{.name = "id", .computed_default = next_value()}},
           .primary_key = {"id"}}};
}

void create_remaining_tables(AsyncClient& client, std::size_t first_index,
                             const StatusCallback& callback) {
  if (const std::vector<TableSchema> schemas = list_schemas(); first_index < schemas.size()) {
    return client.create_table_async(schemas[first_index], [=, &client](const auto& result) {
      result.is_ok() ? create_remaining_tables(client, first_index + 1, callback)
                     : callback(result.get_status());
    });
  }
  Program program;
  for (std::int64_t id = 0; id < kCoinCount; ++id) {
    program.insert("coin", {id}).set("owner", id % kOwnerCount).set("serial", id);
  }
  client.execute_async(program, {}, {},
                       [callback](const auto& result) { callback(result.get_status()); });
}

}  // namespace

void RangeWorkload::create_tables(AsyncClient& client, const StatusCallback& callback) {
  create_remaining_tables(client, 0, callback);
}

void RangeWorkload::start_transactions() {
  if (is_stopped_) {
    return;
  }
  // Bursts make transactions overlap.
  for (std::int64_t count = random_.draw_between(1, 6); count > 0; --count) {
    scheduler_.schedule_after(random_.draw_duration({{}, 1ms}), [this] { start_transaction(); });
  }
  scheduler_.schedule_after(random_.draw_duration({{}, 60ms}), [this] { start_transactions(); });
}

void RangeWorkload::start_transaction() {
  const std::vector<std::function<void()>> actions{
      [this] { transfer_amount(); },
      [this] { move_coin(); },
      [this] { change_owners(); },
      [this] {
        read_coins(random_.draw_element<std::string>({"by_owner", "by_amount", ""}));
      },
      [this] { read_coins("by_owner"); },
      [this] { admit_guest(); },
      [this] { admit_guest_optimistically(); },
      [this] { dismiss_guest(); },
      [this] { insert_ticket(); },
      [this] { read_room(); }};
  if (!is_stopped_) {
    random_.draw_bool(0.02) ? change_schema() : random_.draw_element(actions)();
  }
}

void RangeWorkload::execute_program(const Program& program, TransactionCallback callback) {
  draw_library().execute_async(
      program, {}, {}, [this, callback = std::move(callback)](const TransactionResult& result) {
        if (result.get_code() == ErrorCode::kDuplicateKey) {
          report_violation(to_string(result.get_status()));
        } else if (result.has_results() && callback) {
          callback(result);
        }
      });
}

void RangeWorkload::report_violation(std::string message) {
  if (violation_.is_ok()) {
    violation_ = {ErrorCode::kCorruption, "ranges: " + std::move(message)};
  }
}

void RangeWorkload::transfer_amount() {
  Program program;
  for (const std::int64_t change : {-1, 1}) {
    program.update("coin", {random_.draw_between(0, kFixedCoinCount - 1)})
        .set("amount", column("amount") + change)
        .set("owner", random_.draw_between(0, kOwnerCount - 1))
        .set("transfer_count", column("transfer_count") + 1);
  }
  execute_program(program, [this](const TransactionResult& result) {
    const std::uint32_t generation = result.get_epoch().generation;
    auto& [known_generation, count] = acknowledged_transfers_;
    if (generation >= known_generation) {
      count = (std::exchange(known_generation, generation) == generation ? count : 0) + 2;
    }
  });
}

void RangeWorkload::move_coin() {
  Program program;
  const auto erased =
      program.erase("coin", by_key_range()).start_at({kFixedCoinCount}).limit_rows(1);
  program.insert("coin", {++last_id_})
      .set("amount", erased.get_column("amount"))
      .set("serial", erased.get_column("serial"))
      .set("owner", random_.draw_between(0, kOwnerCount - 1));
  execute_program(program);
}

void RangeWorkload::change_owners() {
  Program program;
  program.update("coin", by_index("by_owner", {random_.draw_between(0, kOwnerCount - 1)}))
      .limit_rows(2)
      .set("owner", (column("owner") + 1) % kOwnerCount);
  execute_program(program);
}

void RangeWorkload::read_coins(const std::string& index, const StatusCallback& callback) {
  Program program;
  program.read("coin", by_index(index)).returning_columns({"amount", "transfer_count"});
  const auto check_coins = [this, index,
                            expected = acknowledged_transfers_](const TransactionResult& result) {
    std::int64_t amount = 0;
    std::int64_t transfer_count = 0;
    for (const ResultRow& row : result[0].get_rows()) {
      amount += row[0].get_int64();
      transfer_count += row[1].get_int64();
    }
    if (result[0].get_row_count() != kCoinCount || amount != kCoinCount * kInitialAmount ||
        (result.get_epoch().generation == expected.first && transfer_count < expected.second)) {
      report_violation(fmt::format(
          "index '{}' has {} coins worth {} with {} transfers; expected {}, {} and at least {}",
          index, result[0].get_row_count(), amount, transfer_count, kCoinCount,
          kCoinCount * kInitialAmount, expected.second));
    }
  };
  draw_library().execute_async(program, {}, {}, [=](const TransactionResult& result) {
    if (result.is_ok()) {
      check_coins(result);
    }
    if (callback) {
      callback(result.get_status());
    }
  });
}

void RangeWorkload::admit_guest() {
  const auto room = random_.draw_between(0, kRoomCount - 1);
  Program program = build_room_read(room);
  program.insert("guest", {++last_id_})
      .abort_unless(OperationBuilder(program, 0).get_row_count() < kSeatCount)
      .set("room", room);
  execute_program(program, [this](const TransactionResult& result) { check_room(result[0]); });
}

void RangeWorkload::admit_guest_optimistically() {
  const auto room = random_.draw_between(0, kRoomCount - 1);
  const auto transaction = std::make_shared<AsyncOptimisticTransaction>(draw_library());
  transaction->execute_async(build_room_read(room), {},
                             [this, transaction, room](const TransactionResult& result) {
                               if (!result.is_ok()) {
                                 return;
                               }
                               check_room(result[0]);
                               if (result[0].get_row_count() < kSeatCount) {
                                 Program program;
                                 program.insert("guest", {++last_id_}).set("room", room);
                                 transaction->write(program);
                                 transaction->commit_async([](const TransactionResult&) {});
                               }
                             });
}

void RangeWorkload::dismiss_guest() {
  Program program;
  program.erase("guest", by_key_range()).limit_rows(random_.draw_between(1, 2));
  execute_program(program);
}

void RangeWorkload::read_room() {
  execute_program(build_room_read(random_.draw_between(0, kRoomCount - 1)),
                  [this](const TransactionResult& result) { check_room(result[0]); });
}

void RangeWorkload::check_room(const OperationResult& guests) {
  if (guests.get_row_count() > kSeatCount) {
    report_violation(fmt::format("a room has {} guests; expected at most {}",
                                 guests.get_row_count(), kSeatCount));
  }
}

void RangeWorkload::insert_ticket() {
  Program program;
  program.insert("ticket");
  for (std::int64_t count = random_.draw_between(1, 4); count > 0; --count) {
    execute_program(program);
  }
}

void RangeWorkload::change_schema() {
  if (std::exchange(is_changing_schema_, true)) {
    return;
  }
  const auto finish_change = [this](const TransactionResult& result) {
    is_changing_schema_ = false;
    if (result.get_code() == ErrorCode::kDuplicateKey) {
      report_violation(to_string(result.get_status()));
    }
  };
  const bool is_index = random_.draw_bool();
  if (random_.draw_bool(0.3)) {
    draw_library().drop_index_async("coin", is_index ? "by_amount" : "serial", finish_change);
  } else if (is_index) {
    draw_library().create_index_async("coin", {"by_amount", {"amount"}}, finish_change);
  } else {
    draw_library().add_unique_key_async("coin", {"serial", {"serial"}}, finish_change);
  }
}

void RangeWorkload::check_unique_key(const StatusCallback& callback) {
  Program program;
  for (std::int64_t serial = 0; serial < kCoinCount; ++serial) {
    program.read("coin", by_unique_key("serial", {serial})).abort_unless(row_exists());
  }
  draw_library().execute_async(program, {}, {}, [this, callback](const TransactionResult& result) {
    const ErrorCode code = result.get_code();
    if (code == ErrorCode::kConditionFailed) {
      report_violation("a ready unique key lacks an entry: " + result.get_status().get_message());
    }
    const bool is_absent =
        code == ErrorCode::kUnknownColumn || code == ErrorCode::kFailedPrecondition;
    callback(is_absent ? Status() : result.get_status());
  });
}

Status RangeWorkload::check_invariants() {
  const TimePoint deadline = scheduler_.get_time() + kCheckTimeout;
  while (violation_.is_ok()) {
    std::optional<Status> status;
    read_coins("by_owner", [&](const Status& read_status) {
      read_status.is_ok() ? check_unique_key([&](const Status& key_status) { status = key_status; })
                          : void(status = read_status);
    });
    const bool has_completed = scheduler_.run_until([&] { return status.has_value(); }, 1min);
    TESSDB_CHECK(has_completed, "a read of the coins outlived its timeout");
    if (status->is_ok()) {
      break;
    }
    if (scheduler_.get_time() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "liveness: no range read succeeded in {} s: {}",
                        kCheckTimeout / 1s, *status);
    }
    scheduler_.run_for(100ms);
  }
  return violation_;
}

}  // namespace tessdb::sim
