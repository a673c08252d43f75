#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct AttemptIdTest : ::testing::Test, AccountCluster {
  AttemptIdTest() {
    const TableSchema schema{.name = "call",
                             .columns = {{"owner"}, {"number"}, {"amount"}},
                             .primary_key = {"owner", "number"},
                             .partition_key = {"owner"},
                             .indexes = {{"by_number", {"number"}}}};
    EXPECT_EQ(find_code(send_schema_change(CreateTable{schema})), ErrorCode::kOk);
  }

  void insert_calls(std::int64_t owner, int begin, int end) {
    Program program;
    for (int number = begin; number < end; ++number) {
      program.insert("call", {owner, number}).set("amount", 0);
    }
    run_to_commit(program);
  }

  void run_to_commit(const Program& program) {
    const RequestId request = send_program(program);
    run_for(100ms);
    EXPECT_EQ(to_string(get_answer(request).status), "ok");
  }
};

// The dependent attempts exceed their budgets in partition 1, so a planned one follows.
TEST_F(AttemptIdTest, DelayedStepOfADependentAttemptDoesNotCountForThePlannedOne) {
  insert_calls(ids[1], 0, 20'000);
  insert_calls(ids[1], 20'000, 40'000);
  insert_calls(ids[2], 0, 1);
  insert_calls(ids[3], 0, 1);
  Program program;
  program.update("account", {ids[0]}).set("balance", column("balance") + 1).set_as_home();
  program.update("call", by_index("by_number")).set("amount", column("amount") + 1);
  should_hold = [&](const SentFrame& frame) {
    return frame.receiver == get_primary({2}).endpoint ||
           frame.receiver == get_primary({3}).endpoint;
  };
  const RequestId request = send_request(build_request(program, {}));
  run_for(20ms);
  EXPECT_GT(sum_counter("large_attempts_total"), 0);
  should_hold = nullptr;
  for (SentFrame& frame : std::exchange(held_frames, {})) {
    deliver_frame(std::move(frame));
    run_until_idle();
  }
  run_for(600ms);
  EXPECT_EQ(to_string(get_answer(request).status), "ok");
  EXPECT_EQ(count_prepares(), 0);

  Program check;
  for (const std::int64_t owner : {ids[1], ids[2], ids[3]}) {
    check.read("call", {owner, 0}).abort_unless(column("amount") == 1);
  }
  run_to_commit(check);
}

}  // namespace
}  // namespace tessdb::transaction_testing
