#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"
#include "protocol/scan_messages.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct ScanTest : ::testing::Test, AccountCluster {
  static constexpr ScanId kScanId = 5;
  static constexpr Duration kIdleTimeout = 100ms;

  static TransactionSettings make_settings() {
    TransactionSettings settings;
    settings.scan_idle_timeout = kIdleTimeout;
    settings.scan_memory_bytes = 100 * kKiB;
    return settings;
  }

  ScanTest() : AccountCluster(make_settings()) {}

  void set_note(std::int64_t id, std::size_t size) {
    Program program;
    program.update("account", {id}).set("note", std::string(size, 'n'));
    ASSERT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  }

  // Only the worker of `partition` learns of the next epoch.
  void enter_second_epoch(PartitionId partition) {
    const Endpoint worker = get_primary(partition).endpoint;
    deliver_frame({get_control_endpoint(worker.node), worker, EpochUpdate::kType,
                   encode_to_string(EpochUpdate{{1, 2}})});
    run_until_idle();
  }

  // Holds the messages to `partition`, except for client requests and the steps of transactions.
  void delay_epoch_messages(PartitionId partition) {
    should_hold = [worker = get_primary(partition).endpoint](const SentFrame& frame) {
      return frame.receiver == worker && frame.type != ParticipantRequest::kType;
    };
  }

  bool open_scan(PartitionId partition, std::uint64_t epoch_number, ScanId scan_id = kScanId) {
    Program program;
    program.scan("account").returning_columns({"balance"});
    const std::string encoded = encode_to_string(program);
    return get_answer<OpenScanReply>(
               send_request(OpenScanRequest{
                   make_header(partition), scan_id, {1, epoch_number}, {1}, {{encoded}}}))
        .is_open;
  }

  RequestId request_page(PartitionId partition, std::uint32_t page_index) {
    const RequestId id = send_request(ScanPageRequest{make_header(partition), kScanId, page_index});
    run_for(3ms);
    return id;
  }

  std::vector<std::int64_t> scan_balances(PartitionId partition) {
    std::vector<std::int64_t> balances;
    ScanPageReply page;
    for (std::uint32_t index = 0; !page.is_last && page.status.is_ok(); ++index) {
      page = get_answer<ScanPageReply>(request_page(partition, index));
      for (const std::int64_t balance : parse_values(page.rows.bytes)) {
        balances.push_back(balance);
      }
    }
    return balances;
  }

  DigestReply compute_digests(PartitionId partition) {
    const RequestId id = send_request(DigestRequest{make_header(partition)});
    run_for(20ms);
    return get_answer<DigestReply>(id);
  }
};

TEST_F(ScanTest, ShowsExactlyTheTransactionsUpToItsEpoch) {
  ASSERT_TRUE(open_scan({0}, 1) && open_scan({2}, 1));
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  announce_epoch(2);
  EXPECT_FALSE(find_answer<ScanPageReply>(request_page({2}, 0)));
  release_held_frames();
  send_program(make_transfer(ids[0], ids[2], 5));
  send_program(make_insert(allocate_key({0}), 1));
  EXPECT_THAT(scan_balances({0}), ElementsAre(70));
  EXPECT_THAT(scan_balances({2}), ElementsAre(130));
}

TEST_F(ScanTest, DoesNotOpenInAPassedEpoch) {
  announce_epoch(3);
  EXPECT_FALSE(open_scan({0}, 2));
}

TEST_F(ScanTest, IsIdleOnlyWhileNoRequestWaits) {
  ASSERT_TRUE(open_scan({0}, 1));
  const RequestId waiting = request_page({0}, 0);
  run_for(2 * kIdleTimeout);
  announce_epoch(2);
  run_for(3ms);
  EXPECT_TRUE(get_answer<ScanPageReply>(waiting).status.is_ok());
  run_for(2 * kIdleTimeout);
  EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.get_code(), ErrorCode::kAborted);
}

TEST_F(ScanTest, AbortsIfAnotherPrimaryServedTheEarlierPages) {
  ASSERT_TRUE(open_scan({0}, 1));
  EXPECT_EQ(get_answer<Refusal>(request_page({0}, 1)).status.get_code(), ErrorCode::kAborted);
}

TEST_F(ScanTest, EndsWithAFailoverForAClientWithoutTokens) {
  ASSERT_TRUE(open_scan({0}, 1));
  fail_over({0});
  EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.get_code(), ErrorCode::kAborted);
}

// Partition 0 has several pages.
struct ResumableScanTest : ScanTest {
  static constexpr std::size_t kRowCount = 2500;

  ResumableScanTest() {
    for (std::size_t count = 1; count < kRowCount; ++count) {
      send_program(make_insert(allocate_key({0}), 1));
    }
  }

  ResumableScanPageReply fetch_page(std::uint32_t page_index, const std::string& token) {
    const RequestId id =
        send_request(ResumableScanPageRequest{make_header({0}), kScanId, page_index, token});
    run_for(3ms);
    return get_answer<ResumableScanPageReply>(id);
  }

  // Returns the sum of the balances in `page`, the first one, and all later pages.
  std::int64_t sum_balances(ResumableScanPageReply page) {
    std::int64_t sum = 0;
    for (std::uint32_t index = 1;; ++index) {
      EXPECT_EQ(to_string(page.status), "ok");
      for (const std::int64_t balance : parse_values(page.rows.bytes)) {
        sum += balance;
      }
      if (page.is_last || !page.status.is_ok()) {
        return sum;
      }
      page = fetch_page(index, page.token);
    }
  }
};

TEST_F(ResumableScanTest, ContinuesAfterFailoversThatUndoWritesAndLosePages) {
  ASSERT_TRUE(open_scan({0}, 1));
  announce_epoch(2);
  const ResumableScanPageReply first = fetch_page(0, "");
  ASSERT_FALSE(first.is_last);
  for (int count = 0; count < 3; ++count) {
    send_program(make_debit(ids[0], 1));
    send_program(make_insert(allocate_key({0}), 7));
    fetch_page(1, first.token);
    stalled_partitions.insert(PartitionId{0});
    send_program(make_debit(ids[0], 1));
    send_program(make_insert(allocate_key({0}), 7));
    fail_over({0});
  }
  EXPECT_EQ(sum_balances(first), 100 + kRowCount - 1);
}

// The successor would not hold back results until all partitions have left the epoch.
TEST_F(ResumableScanTest, OnlyThePrimaryThatOpensItReadsTheFirstPage) {
  ASSERT_TRUE(open_scan({0}, 1));
  for (int count = 0; count < 2; ++count) {
    fail_over({0});
    announce_epoch(2);
    EXPECT_EQ(fetch_page(0, "").status.get_code(), ErrorCode::kAborted);
  }
}

TEST_F(ResumableScanTest, RefusesAChangedTokenAndThatOfAnotherPage) {
  ASSERT_TRUE(open_scan({0}, 1));
  announce_epoch(2);
  const ResumableScanPageReply first = fetch_page(0, "");
  std::string changed_token = first.token;
  changed_token[changed_token.size() / 2] ^= 1;
  EXPECT_EQ(fetch_page(1, changed_token).status.get_code(), ErrorCode::kAborted);
  EXPECT_EQ(fetch_page(2, first.token).status.get_code(), ErrorCode::kAborted);
  EXPECT_EQ(sum_balances(first), 100 + kRowCount - 1);
}

TEST_F(ResumableScanTest, ReplicaThatReplacesItsRowsAsksItsPeer) {
  ASSERT_TRUE(open_scan({0}, 1));
  announce_epoch(2);
  const ResumableScanPageReply first = fetch_page(0, "");
  ReplicatedState& backup = get_backup({0}).service.get_state({0});
  const auto cursor = get_primary({0}).service.get_state({0}).start_snapshot();
  for (Buffer piece; cursor->read_piece(piece, kMiB); piece.clear()) {
    ASSERT_TRUE(backup.install_piece(piece.get_view()).is_ok());
  }
  fail_over({0});
  send_program(make_debit(ids[0], 1));
  EXPECT_EQ(sum_balances(first), 100 + kRowCount - 1);
  EXPECT_GT(sum_counter("forwarded_requests_total"), 0);
}

TEST_F(ScanTest, DigestsDifferOnlyIfTheReplicasDo) {
  const DigestReply equal = compute_digests({0});
  ASSERT_EQ(equal.replicas.size(), 2);
  EXPECT_EQ(equal.replicas[0].digest, equal.replicas[1].digest);
  EXPECT_EQ(equal.replicas[0].digest.row_count, 1);

  stalled_partitions.insert(PartitionId{0});
  send_program(make_debit(ids[0], 1));
  get_primary({0}).service.get_state({0}).revoke_records();
  stalled_partitions.clear();
  const DigestReply diverged = compute_digests({0});
  EXPECT_NE(diverged.replicas[0].digest.row_hash, diverged.replicas[1].digest.row_hash);
  EXPECT_NE(diverged.replicas[0].digest.metadata_hash, diverged.replicas[1].digest.metadata_hash);
}

TEST_F(ScanTest, ResultOfALaterEpochWaitsUntilAllPartitionsHaveLeftThatOfTheScan) {
  ASSERT_TRUE(open_scan({0}, 1));
  delay_epoch_messages({3});
  enter_second_epoch({0});
  const RequestId first = send_program(make_debit(ids[0], 1));
  EXPECT_FALSE(find_code(first));
  release_held_frames();
  EXPECT_EQ(get_answer(first).epoch.number, 2);
  EXPECT_EQ(get_answer(send_program(make_debit(ids[3], 1))).epoch.number, 2);
}

TEST_F(ScanTest, ReadThatSeesAnOmittedWriteSeesAllWritesOfTheScan) {
  ASSERT_TRUE(open_scan({0}, 1));
  delay_epoch_messages({3});
  enter_second_epoch({0});
  send_program(make_debit(ids[0], 1));
  const RequestId read = send_program(make_read({ids[0], ids[3]}));
  EXPECT_EQ(get_answer(send_program(make_debit(ids[3], 1))).epoch.number, 1);
  release_held_frames();
  run_for(5ms);
  EXPECT_THAT(get_values(read), ElementsAre(99, 99));
}

TEST_F(ScanTest, StalledPartitionFailsTheScanAndReleasesTheResults) {
  ASSERT_TRUE(open_scan({0}, 1));
  const RequestId page = request_page({0}, 0);
  stalled_partitions.insert(PartitionId{3});
  enter_second_epoch({0});
  const RequestId debit = send_program(make_debit(ids[0], 1));
  run_for(1100ms);
  EXPECT_EQ(find_code(debit), ErrorCode::kOk);
  EXPECT_EQ(get_answer<ScanPageReply>(page).status.get_code(), ErrorCode::kAborted);
}

TEST_F(ScanTest, OnlyProgressKeepsAScanOpen) {
  ASSERT_TRUE(open_scan({0}, 1));
  announce_epoch(2);
  request_page({0}, 7);
  run_for(kIdleTimeout);
  EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.get_code(), ErrorCode::kAborted);
  EXPECT_THROW(open_scan({0}, 1'000'000), std::bad_optional_access);  // It is refused.
}

TEST_F(ScanTest, ScansShareOneLimitForTheColumnsThatWritesReplace) {
  set_note(ids[0], 60 * kKiB);
  ASSERT_TRUE(open_scan({0}, 1) && open_scan({0}, 1, kScanId + 1));
  announce_epoch(2);
  set_note(ids[0], 0);
  EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.get_code(),
            ErrorCode::kOutOfMemory);

  set_note(ids[1], 200 * kKiB);
  ASSERT_TRUE(open_scan({1}, 2));
  announce_epoch(3);
  send_program(make_debit(ids[1], 1));
  send_program(make_debit(ids[1], 1));
  EXPECT_THAT(scan_balances({1}), ElementsAre(100));
}

TEST_F(ScanTest, ProgramsCountTowardTheLimit) {
  const auto send_scan = [&](ScanId scan_id, std::size_t target_count) {
    Program program;
    program.scan("account").skip_unless(column("note") != std::string(100 * kKiB, 'n'));
    const std::string encoded = encode_to_string(program);
    return send_request(OpenScanRequest{
        make_header({0}), scan_id, {1, 1}, {1}, std::vector(target_count, ScanTarget{encoded})});
  };
  EXPECT_EQ(find_refusal(send_scan(kScanId, 100)), RefusalReason::kInvalid);
  ASSERT_TRUE(get_answer<OpenScanReply>(send_scan(kScanId, 60)).is_open);
  ASSERT_TRUE(get_answer<OpenScanReply>(send_scan(kScanId + 1, 40)).is_open);
  announce_epoch(2);
  EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.get_code(),
            ErrorCode::kOutOfMemory);
}

TEST_F(ScanTest, DelaysResultsOnlyForTheTimeoutOfItsRequest) {
  Program scan;
  scan.scan("account");
  const std::string program = encode_to_string(scan);
  send_request(OpenScanRequest{make_header({0}), kScanId, {1, 1}, {1}, {{program}}, 15});
  stalled_partitions.insert(PartitionId{3});
  enter_second_epoch({0});
  const RequestId debit = send_program(make_debit(ids[0], 1));
  EXPECT_FALSE(find_code(debit));
  run_for(16ms);
  EXPECT_EQ(find_code(debit), ErrorCode::kOk);
}

TEST_F(ScanTest, PagesOfOtherPartitionsExtendAScanOnlySoOften) {
  for (const std::uint32_t extension_count : {3, 8}) {
    ASSERT_TRUE(open_scan({0}, extension_count));
    announce_epoch(extension_count + 1);
    for (std::uint32_t count = 0; count < extension_count; ++count) {
      run_for(kIdleTimeout / 2);
      deliver_frame({kClient, get_primary({0}).endpoint, ExtendScan::kType,
                     encode_to_string(ExtendScan{{0}, kScanId})});
    }
    EXPECT_EQ(get_answer<ScanPageReply>(request_page({0}, 0)).status.is_ok(), extension_count == 3);
  }
}

}  // namespace
}  // namespace tessdb::transaction_testing
