// Random writes, truncations and reads of versions. In the model, each state of a row has a number,
// and a version must identify that number however the row is selected.

#include <gtest/gtest.h>

#include <random>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

// The parameter is the seed. Odd ones use a reference table.
class RowVersionModelTest : public ::testing::TestWithParam<int>, public AccountCluster {
 protected:
  static constexpr int kRowCount = 9;

  struct ModelRow {
    int state_number = 0;
    bool exists = false;
  };

  RowVersionModelTest() {
    TableSchema schema{.name = "call",
                       .columns = {{"owner"}, {"number"}, {"code"}},
                       .primary_key = {"owner", "number"},
                       .is_reference = is_reference_};
    if (!is_reference_) {
      schema.partition_key = {"owner"};
      schema.unique_keys = {{"code", {"code"}}};
    }
    send_schema_change(CreateTable{schema});
  }

  int draw_below(int limit) { return static_cast<int>(random_() % limit); }
  static KeySelector make_key(int index) { return {index / 3, index % 3}; }

  // The first operation selects the home, and makes the logs grow unevenly.
  Program start_program() { return make_debit(ids[draw_below(4)], 0); }

  void write_row(int index) {
    const bool is_enabled = draw_below(4) > 0;
    const bool is_erasure = rows_[index].exists && draw_below(3) == 0;
    Program program = start_program();
    (is_erasure ? program.erase("call", make_key(index))
                : program.upsert("call", make_key(index)).set("code", index))
        .only_if(is_enabled);
    ASSERT_EQ(find_code(send_program(program)), ErrorCode::kOk);
    if (is_enabled) {
      rows_[index] = {++state_count_, !is_erasure};
    }
  }

  void truncate_table() {
    ASSERT_EQ(find_code(send_schema_change(TruncateTable{"call"})), ErrorCode::kOk);
    rows_.fill({++state_count_, false});
  }

  OperationBuilder add_read(Program& program, int index) {
    const int path = rows_[index].exists ? draw_below(is_reference_ ? 2 : 3) : 0;
    if (path == 1) {
      return program.read("call", by_prefix({index / 3})).start_at({index % 3}).end_at({index % 3});
    }
    // With a guard, a unique key needs no hint.
    return path == 0 ? program.read("call", make_key(index))
                     : program.read("call", by_unique_key("code", {index})).only_if(true);
  }

  void observe_version(int index) {
    Program program = start_program();
    add_read(program, index).returning({row_version()}).returning_version();
    ResultSet results;
    ASSERT_TRUE(results.parse(get_answer(send_program(program)).results.bytes).is_ok());
    observations_[index] = {
        rows_[index].exists ? results[1].get_value(0).get_int64() : results[1].get_version(),
        rows_[index].state_number};
  }

  void validate_version(int index) {
    const auto [version, state_number] = observations_[index];
    Program program = start_program();
    program.read("call", make_key(index)).expect_version(version);
    const std::optional<ErrorCode> code = find_code(send_program(program));
    if (state_number != rows_[index].state_number) {
      ASSERT_EQ(code, ErrorCode::kConflict);
    } else if (rows_[index]
                   .exists) {  // An unrelated write may change the version of an absent row.
      ASSERT_EQ(code, ErrorCode::kOk);
    }
  }

 private:
  const bool is_reference_ = GetParam() % 2 == 1;
  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  int state_count_ = 0;
  std::array<ModelRow, kRowCount> rows_;
  std::array<std::pair<std::int64_t, int>, kRowCount> observations_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RowVersionModelTest, ::testing::Range(0, 4));

TEST_P(RowVersionModelTest, VersionsIdentifyTheStatesOfRows) {
  for (int index = 0; index < kRowCount; ++index) {
    observe_version(index);
  }
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    draw_below(20) == 0 ? truncate_table() : write_row(draw_below(kRowCount));
    observe_version(draw_below(kRowCount));
    validate_version(draw_below(kRowCount));
  }
}

}  // namespace
}  // namespace tessdb::transaction_testing
