#include "testing/history/history_file.h"

#include <gmock/gmock.h>

#include <sstream>

namespace tessdb::history {
namespace {

TEST(HistoryFileTest, KeepsTheLastCompleteLineOfEachOperation) {
  Operation write{.id = 5,
                  .name = "transfer",
                  .start_time = 10,
                  .reads = {{1, kBalance, 20, 900}},
                  .writes = {{1, kBalance, -20}},
                  .transaction_id = {{{1, 2}, 0xABC}, PartitionId{3}, 4}};
  const std::string invocation = to_string(write);
  write.completion = Completion::kSucceeded;
  write.epoch = {1, 7};
  std::istringstream input(invocation + "\n" + to_string(write) + "\n" + R"({"id":6,"na)");

  const Result<std::vector<Operation>> operations = read_operations(input);
  ASSERT_TRUE(operations.is_ok());
  ASSERT_EQ(operations->size(), 1);
  EXPECT_EQ(to_string(operations->front()), to_string(write));
  EXPECT_EQ(operations->front().transaction_id, write.transaction_id);
}

TEST(HistoryFileTest, NamesTheMalformedLine) {
  std::istringstream input("{\"id\":1}\n{\"id\":2,\"writes\":[[1,\"color\",3]]}\n");
  EXPECT_EQ(read_operations(input).get_status().get_message(), "line 2: unknown field color");
}

TEST(HistoryFileTest, RejectsAnOversizedInteger) {
  std::istringstream input("{\"id\":100000000000000000000}\n");
  EXPECT_EQ(read_operations(input).get_status().get_message(),
            "line 1: a number is 1e+20; expected a 64-bit integer");
}

}  // namespace
}  // namespace tessdb::history
