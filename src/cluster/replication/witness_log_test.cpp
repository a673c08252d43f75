#include "cluster/replication/witness_log.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class DiscardingHost final : public Transport, public ProcessControl {
 public:
  Buffer& get_send_buffer(Endpoint, Urgency) override { return buffer_; }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint) const override { return 0; }
  void close_link(Endpoint) override {}
  void set_cluster_id(ClusterId) override {}
  void request_exit(Status) override {}

 private:
  Buffer buffer_;
};

// The arbitrator restarts in generation 2. Generation 1 has ended with epoch 5.
class WitnessLogTest : public testing::Test {
 protected:
  static constexpr PartitionId kPartition{0};

  static StoredWitnessPiece make_piece(Lsn base_lsn, Lsn last_lsn, Epoch min_restart_epoch = {}) {
    return {kMaxWorkerPieceId + last_lsn,
            {.generation = 1,
             .base = {{1}, base_lsn},
             .last = {{1}, last_lsn},
             .record_bytes = 100,
             .min_restart_epoch = min_restart_epoch}};
  }

  ClusterConfig config_{.topology = Topology::make_uniform({.group_count = 1})};
  DiscardingHost host_;
  MetricRegistry metrics_;
  ReplicationContext context_{
      .actor = {config_, get_worker_endpoint(kArbitratorId, 0), {1}, 0, host_, metrics_, host_},
      .settings = config_.replication,
      .view = {.topology = config_.topology,
               .restart_epochs = {{1, 5}},
               .groups = {GroupView{}},
               .generation_term = {4}}};
  WitnessLog log_{context_, kPartition};
};

TEST_F(WitnessLogTest, EndedGenerationIsReadUntilTheRestartEpochIsClosed) {
  log_.restore_pieces({.pieces = {make_piece(10, 20)}});
  EXPECT_TRUE(log_.can_read_forward(15, {1, 4}));
  EXPECT_FALSE(log_.can_read_forward(15, {1, 5}));
  EXPECT_FALSE(log_.can_read_forward(21, {1, 4}));
}

TEST_F(WitnessLogTest, RecordsAfterADiscardedReturnAreNotRead) {
  log_.restore_pieces({.pieces = {make_piece(10, 20, {1, 5}), make_piece(20, 30, {1, 6})}});
  EXPECT_TRUE(log_.can_read_forward(20, {1, 2}));
  EXPECT_FALSE(log_.can_read_forward(21, {1, 2}));
}

TEST_F(WitnessLogTest, PieceOfAnEarlierFormatIsReadOnceALaterGenerationContinuesIt) {
  StoredWitnessPiece continuation = make_piece(20, 30);
  continuation.header.generation = 2;
  log_.restore_pieces(
      {.pieces = {make_piece(2, 5, kLastEpoch), make_piece(10, 20, kLastEpoch), continuation}});
  EXPECT_FALSE(log_.can_read_forward(3, {1, 2}));
  EXPECT_TRUE(log_.can_read_forward(15, {1, 2}));
}

TEST_F(WitnessLogTest, BackfilledPieceOfTheNewGenerationDoesNotDiscardTheLaterPieces) {
  StoredWitnessPiece backfilled = make_piece(5, 10);
  backfilled.header.generation = 2;
  log_.restore_pieces({.pieces = {backfilled, make_piece(10, 20)}});
  EXPECT_TRUE(log_.can_read_forward(15, {1, 2}));
}

TEST_F(WitnessLogTest, GenerationBeforeADiscardedHistoryIsNotRead) {
  context_.view.restart_epochs.resize(1 + kMaxDiscardedGenerationCount, {1, 5});
  log_.restore_pieces({.pieces = {make_piece(10, 20)}});
  EXPECT_FALSE(log_.can_read_forward(15, {1, 4}));
}

TEST_F(WitnessLogTest, UncommittedTailOfAnEndedGenerationIsNotRead) {
  StoredWitnessPiece tail = make_piece(20, 30);
  tail.header.coverage = AckCoverage{};
  log_.restore_pieces({.pieces = {make_piece(10, 20)}, .tail = tail});
  EXPECT_FALSE(log_.can_read_forward(21, {1, 4}));
}

TEST_F(WitnessLogTest, NewGenerationDiscardsTheRecordsOfADeposedPrimary) {
  context_.common_durable_lsns[kPartition] = 0;
  context_.view.groups.resize(1);
  Buffer records;
  append_log_record(records, {RecordType::kTermStart, {{4}, 1}});
  append_log_record(records, {RecordType::kTermStart, {{5}, 2}});
  log_.get_recent_log().start_witness_log({});
  log_.get_recent_log().append_encoded(records.get_view());
  log_.get_recent_log().advance_commit(1);
  context_.view.restart_epochs.push_back({2, 5});
  log_.start_generation();
  EXPECT_TRUE(log_.can_read_forward(1, {2, 4}));
  EXPECT_FALSE(log_.can_read_forward(2, {2, 4}));
}

class WitnessTailTest : public WitnessLogTest {
 protected:
  // The tail has the LSNs 11 to 13 of term 4, and the archived pieces end at `commit`. With a
  // `stream_start`, they lack the records of the tail up to that LSN.
  std::optional<AckCoverage> restore_log(LogPosition commit, std::optional<Lsn> stream_start = {}) {
    Buffer records;
    for (Lsn lsn = 11; lsn <= 13; ++lsn) {
      append_log_record(records, {RecordType::kTermStart, {{4}, lsn}});
    }
    StoredWitnessPiece piece = make_piece(5, commit.lsn);
    piece.header.generation = 2;
    piece.header.last = commit;
    std::vector pieces = {piece};
    if (stream_start) {
      pieces.front().header.last = {{4}, 10};
      piece.id += 1;
      piece.header.base = {{4}, *stream_start};
      pieces.push_back(piece);
    }
    const StoredWitnessPiece tail{
        kMaxWorkerPieceId + 100,
        {.generation = 2, .base = {{4}, 10}, .last = {{4}, 13}, .coverage = AckCoverage{}}};
    return log_.restore_pieces(
        {.pieces = pieces, .tail = tail, .tail_records = std::string(records.get_view())});
  }
};

TEST_F(WitnessTailTest, ProvesTheEndAfterSomeOfItsRecordsWereArchived) {
  EXPECT_TRUE(restore_log({{4}, 12}).has_value());
  EXPECT_EQ(log_.get_commit_lsn(), 12);
  EXPECT_EQ(log_.get_tail(), (LogPosition{{4}, 13}));
}

TEST_F(WitnessTailTest, ProvesTheEndAfterAllOfItsRecordsWereArchived) {
  EXPECT_TRUE(restore_log({{4}, 13}).has_value());
  EXPECT_EQ(log_.get_tail(), (LogPosition{{4}, 13}));
}

TEST_F(WitnessTailTest, SuppliesTheRecordsBeforeTheStreamOfALaterProcess) {
  EXPECT_TRUE(restore_log({{4}, 13}, /*stream_start=*/12).has_value());
  EXPECT_EQ(log_.get_base().lsn, 5);
  EXPECT_TRUE(log_.can_read_forward(11, {}));
  EXPECT_FALSE(log_.has_earlier_archives());
}

TEST_F(WitnessTailTest, ProvesNothingAboutALongerLog) {
  EXPECT_FALSE(restore_log({{4}, 14}).has_value());
}

TEST_F(WitnessTailTest, ProvesNothingAboutALogOfAnotherTerm) {
  EXPECT_FALSE(restore_log({{5}, 12}).has_value());
  EXPECT_EQ(log_.get_tail(), (LogPosition{{5}, 12}));
}

TEST(MinRestartEpochTest, IsTheResumeEpochOfTheLastReturnBeforeTheRecord) {
  const GroupView group{
      .seal = Seal{.state = SealState::kResumed, .return_term = {8}, .resume_epoch = {1, 30}},
      .earlier_seals = {
          {.state = SealState::kResumed, .return_term = {4}, .resume_epoch = {1, 20}}}};
  EXPECT_EQ(find_min_restart_epoch(group, {{3}, 9}), Epoch{});
  EXPECT_EQ(find_min_restart_epoch(group, {{4}, 9}), (Epoch{1, 20}));
  EXPECT_EQ(find_min_restart_epoch(group, {{9}, 9}), (Epoch{1, 30}));
}

}  // namespace
}  // namespace tessdb
