#include "client/test_fixture.h"

namespace tessdb {
namespace {

class DiscardedResultsTest : public ClientCoreFixture {
 protected:
  DiscardedResultsTest() {
    view.site.standby_nodes = {{"standby", 7000}};
    view.site.pairing = {1};
    start(debit_);
    const Send send = take_send();
    deliver(send.receiver, ExecuteReply{.request_id = send->header.request_id,
                                        .epoch = epochs.durable,
                                        .status = {ErrorCode::kResultsDiscarded, "freed"}});
    run_for(10ms);
  }
};

TEST_F(DiscardedResultsTest, CommitIsReportedOnlyInAProtectedEpoch) {
  EXPECT_TRUE(results_.empty());
  epochs.protected_epoch = epochs.durable;
  notify_subscribers();
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOk));
  EXPECT_EQ(results_.at(0).get_epoch(), epochs.durable);
}

TEST_F(DiscardedResultsTest, LossOfTheReportedEpochStartsAnOutcomeQuery) {
  recover_cluster({1, 2});
  take_send<OutcomeRequest>(10ms);
  EXPECT_TRUE(results_.empty());
}

}  // namespace
}  // namespace tessdb
