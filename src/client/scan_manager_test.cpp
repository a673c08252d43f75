#include "client/test_fixture.h"

namespace tessdb {
namespace {

class WaitingScanTest : public ClientCoreFixture {
 protected:
  // The partitions from `first_full_index` on have no free slot.
  void answer_open_requests(std::size_t first_full_index) {
    run_for(20ms);
    const auto requests = take_messages<OpenScanRequest>();
    ASSERT_EQ(requests.size(), view.topology.get_partition_count());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const RequestId id = requests[index]->header.request_id;
      if (index < first_full_index) {
        deliver(requests[index].receiver, OpenScanReply{id, true, epochs.announced});
      } else {
        deliver(requests[index].receiver, Refusal{id,
                                                  RefusalReason::kOverloaded,
                                                  {ErrorCode::kOverloaded, "no slot"},
                                                  {},
                                                  epochs.announced});
      }
    }
  }
};

TEST_F(WaitingScanTest, HoldsNoSlotAndIsNotOvertaken) {
  std::optional<Result<ScanCursor>> first;
  std::optional<Result<ScanCursor>> second;
  client->open_scan_async({ScanQuery::for_table("account")}, store_in(first));
  answer_open_requests(1);
  run_for();
  EXPECT_FALSE(take_messages<CloseScan>().empty());
  client->open_scan_async({ScanQuery::for_table("account")}, store_in(second));
  answer_open_requests(SIZE_MAX);
  answer_page_requests();
  EXPECT_TRUE(first && first->is_ok());
  EXPECT_FALSE(second);
  answer_open_requests(SIZE_MAX);
  answer_page_requests();
  EXPECT_TRUE(second && second->is_ok());
}

TEST_F(WaitingScanTest, ReopensAfterAnAbortAndExtendsThePartitionsThatWait) {
  std::optional<Result<ScanCursor>> cursor;
  client->open_scan_async({ScanQuery::for_table("account")}, store_in(cursor));
  answer_open_requests(SIZE_MAX);
  answer_page_requests({ErrorCode::kAborted, "a partition did not leave the epoch"});
  EXPECT_FALSE(cursor);
  answer_open_requests(SIZE_MAX);
  answer_page_requests();
  std::optional<Result<ScanPage>> page;
  client->read_scan_page_async(*cursor.value(), store_in(page));
  run_for();
  EXPECT_TRUE(page.value().is_ok());
  EXPECT_EQ(take_messages<ExtendScan>().size(), view.topology.get_partition_count() - 1);
}

}  // namespace
}  // namespace tessdb
