#include "client/test_fixture.h"

namespace tessdb {
namespace {

class CancellationTest : public ClientCoreFixture {
 protected:
  void start_series(int remaining_count) {
    client->execute_async(debit_, {7}, {}, [=, this](const TransactionResult& /*result*/) {
      ++completed_count_;
      if (remaining_count != 1) {
        start_series(remaining_count - 1);
      }
    });
  }

  int completed_count_ = 0;
};

TEST_F(CancellationTest, EachCallOfALongSeriesGetsItsCallback) {
  start_series(5000);
  run_for();
  client->cancel_calls();
  EXPECT_EQ(completed_count_, 5000);
}

TEST_F(CancellationTest, EndlessSeriesEnds) {
  start_series(-1);
  run_for();
  client->cancel_calls();
  EXPECT_GE(completed_count_, 100'000);
}

}  // namespace
}  // namespace tessdb
