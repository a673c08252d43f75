#include "engine/partition/partition_state.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "engine/storage/executor.h"

namespace tessdb {
namespace {

struct OwnedRecord {
  [[nodiscard]] LogRecord get_view() const { return {type, {{1}, lsn}, payload}; }

  RecordType type{};
  Lsn lsn = 0;
  std::string payload;
};

StateDigest compute_digest(PartitionState& state) {
  state.apply_record({kDigestRecordType, {}, {}}, false);
  while (state.run_background_step(kKiB)) {
  }
  return state.get_digest(0).value();
}

// Appends valid records to `state`, revocably, and keeps them.
class LogBuilder {
 public:
  explicit LogBuilder(std::uint64_t seed = 0) : random(seed) {
    append_payload(RecordType::kEpochAdvance, encode_to_string(Epoch{1, 1}));
    for (const char* name : {"kept", "dropped"}) {
      change_catalog(CreateTable{{name, {{"id"}, {"value"}}, {"id"}}});
    }
  }

  void append_payload(RecordType type, std::string payload) {
    records.push_back({type, records.size() + 1, std::move(payload)});
    state.apply_record(records.back().get_view(), true);
  }
  template <typename Record>
  void append_record(const Record& record) {
    append_payload(Record::kType, encode_to_string(record));
  }

  void advance_epoch() {
    append_payload(RecordType::kEpochAdvance,
                   encode_to_string(Epoch{1, state.get_epoch().number + 1}));
  }
  void commit_write(std::int64_t key) {
    append_record(OutcomeRecord{allocate_identity(), true, {make_write_set(key)}, {"reply"}});
  }
  PrepareId prepare_write(std::int64_t key) {
    const PrepareId id{{.transaction_number = records.size()}};
    append_record(PrepareRecord{
        id, {}, {{static_cast<std::uint64_t>(key), true}}, 10, {make_write_set(key)}});
    return id;
  }

  void append_random_record() {
    const auto key = static_cast<std::int64_t>(random() % 300);
    std::set<PrepareId> prepares;
    state.get_prepare_table().visit_prepares(
        [&](const Prepare& prepare) { prepares.insert(prepare.record.id); });
    const unsigned choice = random() % 100;
    if (choice < 10) {
      prepare_write(key);
    } else if (choice < 20 && !prepares.empty()) {
      append_record(ResolveRecord{*prepares.begin(),
                                  choice < 17 ? std::optional(state.get_epoch()) : std::nullopt});
    } else if (choice < 26) {
      append_record(
          DecisionRecord{{.transaction_number = records.size()},
                         {{{1}, {}}},
                         {},
                         {},
                         OutcomeRecord{allocate_identity(), true, {make_write_set(key)}}});
    } else if (choice < 30 && !state.get_decisions().empty()) {
      append_record(ForgetDecisionsRecord{{state.get_decisions().begin()->first}});
    } else if (choice < 35) {
      advance_epoch();
    } else if (choice < 37) {
      append_record(ExpireOutcomesRecord{{1, state.get_epoch().number * 3 / 4}, state.get_epoch()});
    } else if (choice < 42) {
      append_record(OutcomeRecord{allocate_identity(), false});
    } else if (choice < 43) {
      change_catalog(AddColumn{"kept", {fmt::format("column_{}", records.size())}});
    } else if (choice < 44 && key < 100 && state.get_catalog().find_table("dropped").is_ok()) {
      change_catalog(DropTable{"dropped"});
    } else if (choice < 49) {
      const SealedLogId log{{1}, {2}, random() % 3};
      choice < 48 ? append_record(SealedPieceRecord{log, {{1}, records.size()}, {"records"}})
                  : append_record(DropSealedLogRecord{log});
    } else {
      commit_write(key);
    }
  }

  std::mt19937_64 random;
  PartitionState state{1, kMiB};
  std::vector<OwnedRecord> records;
  bool varies_writes = true;  // If false, every write is an upsert into "kept".

 private:
  // Each epoch has its own session, whose sequences have gaps.
  WriteIdentity allocate_identity() const {
    return {{state.get_epoch(), 7}, static_cast<std::uint32_t>(records.size() ^ 3)};
  }

  void change_catalog(const CatalogChange& change) {
    append_record(OutcomeRecord{allocate_identity(), true, {{}, encode_to_string(change)}});
  }

  ByteView make_write_set(std::int64_t key) {
    const bool uses_dropped =
        varies_writes && random() % 3 == 0 && state.get_catalog().find_table("dropped").is_ok();
    const std::string table = uses_dropped ? "dropped" : "kept";
    Program program;
    if (varies_writes && random() % 4 == 0) {
      program.erase(table, {key});
    } else {
      program.upsert(table, {key}).set("value", static_cast<std::int64_t>(records.size()));
    }
    const auto compiled = compile_program(program, state.get_catalog());
    BoundProgram bound;
    EXPECT_TRUE(bound.bind(**compiled, {}, {}, {}).is_ok());
    EXPECT_TRUE(executor_.execute(state.get_store(), bound, {bound.get_home()}).is_ok());
    return executor_.get_output().write_set.get_view();
  }

  Executor executor_;
};

struct RandomLogTest : ::testing::TestWithParam<int>, LogBuilder {
  RandomLogTest() : LogBuilder(GetParam()) { append_random_records(300); }

  void append_random_records(std::size_t count) {
    for (; count > 0; --count) {
      append_random_record();
    }
  }

  // Restores `replica` from a snapshot that is read while records are appended.
  void restore_replica(bool interleaves_records) {
    std::size_t applied_count = records.size();
    const auto replay_new_records = [&] {
      for (; applied_count < records.size(); ++applied_count) {
        ASSERT_TRUE(replica.replay_record(records[applied_count].get_view(), {}).is_ok());
      }
    };
    const auto cursor = state.start_snapshot();
    for (Buffer piece; cursor->read_piece(piece, 200); piece.clear()) {
      ASSERT_TRUE(state.verify_piece(piece.get_view()).is_ok());
      ASSERT_TRUE(replica.install_piece(piece.get_view()).is_ok());
      append_random_records(15);
      state.confirm_records(records.size());
      state.run_background_step(kKiB);
      if (interleaves_records) {
        replay_new_records();
      }
    }
    replay_new_records();
  }

  PartitionState replica{2, kMiB};
};

TEST_P(RandomLogTest, RevocationRestoresTheConfirmedState) {
  const StateDigest expected = compute_digest(state);
  const Lsn commit_lsn = records.size();
  append_random_records(200);
  state.confirm_records(commit_lsn);
  ASSERT_NE(compute_digest(state), expected);
  state.revoke_records();
  EXPECT_EQ(compute_digest(state), expected);
}

TEST_P(RandomLogTest, FuzzyCheckpointAndLogRestoreTheState) {
  restore_replica(false);
  EXPECT_EQ(compute_digest(replica), compute_digest(state));
}

TEST_P(RandomLogTest, CopyInterleavedWithTheLogRestoresTheState) {
  restore_replica(true);
  EXPECT_EQ(compute_digest(replica), compute_digest(state));
}

// The counts exceed one-byte varints, inlined vectors, B-tree nodes and hash index segments.
TEST(PartitionStateTest, LargeStateSurvivesEncodingAndVerificationDetectsTruncation) {
  LogBuilder log;
  log.varies_writes = false;
  for (std::int64_t key = 0; key < 5000; ++key) {
    log.commit_write(key);
  }
  for (std::int64_t key = 0; key < 300; ++key) {
    log.prepare_write(key);
    log.append_record(
        DecisionRecord{{.transaction_number = log.records.size()},
                       PrepareLocations(key),
                       {},
                       {},
                       OutcomeRecord{{{{1, 1}, static_cast<std::uint64_t>(key)}, 70'000}, true}});
  }
  for (const std::size_t piece_bytes : {std::size_t{1}, 16 * kKiB, 64 * kMiB}) {
    PartitionState replica(2, kMiB);
    const auto cursor = log.state.start_snapshot();
    for (Buffer piece; cursor->read_piece(piece, piece_bytes); piece.clear()) {
      ASSERT_TRUE(log.state.verify_piece(piece.get_view()).is_ok());
      ASSERT_FALSE(log.state.verify_piece(piece.get_view().substr(0, piece.size() - 1)).is_ok());
      ASSERT_TRUE(replica.install_piece(piece.get_view()).is_ok());
    }
    EXPECT_EQ(compute_digest(replica), compute_digest(log.state));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLogTest, ::testing::Range(0, 20));

TEST(PartitionStateTest, DigestIgnoresWritesAfterItsRecord) {
  LogBuilder log;
  for (std::int64_t key = 0; key < 500; ++key) {
    log.commit_write(key);
  }
  const StateDigest expected = compute_digest(log.state);
  log.append_payload(kDigestRecordType, {});
  const Lsn digest_lsn = log.records.size();
  while (log.state.run_background_step(100)) {
    log.commit_write(static_cast<std::int64_t>(log.random() % 600));
  }
  EXPECT_GT(log.records.size(), digest_lsn);
  EXPECT_EQ(log.state.get_digest(digest_lsn), expected);
}

TEST(PartitionStateTest, ReplayKeepsExactlyTheSurvivingEpochs) {
  LogBuilder log;
  log.varies_writes = false;
  log.commit_write(1);
  const PrepareId surviving = log.prepare_write(2);
  const PrepareId lost = log.prepare_write(3);
  log.advance_epoch();
  log.commit_write(4);
  log.prepare_write(5);
  log.append_record(ResolveRecord{log.prepare_write(6), Epoch{1, 2}});
  log.append_record(ResolveRecord{surviving, Epoch{1, 1}});
  log.append_record(ResolveRecord{lost, Epoch{1, 2}});
  log.append_payload(RecordType::kEpochClose, encode_to_string(Epoch{1, 1}));
  log.append_payload(RecordType::kEpochAdvance, encode_to_string(Epoch{2, 1}));
  log.commit_write(7);

  PartitionState restored(2, kMiB);
  for (const OwnedRecord& record : log.records) {
    ASSERT_TRUE(restored.replay_record(record.get_view(), {Epoch{1, 1}}).is_ok());
  }
  EXPECT_EQ(restored.get_store().get_row_count(), 3);
  EXPECT_TRUE(restored.get_prepare_table().empty());
  EXPECT_EQ(restored.get_outcomes().find_session({{1, 2}, 7}), nullptr);
  EXPECT_NE(restored.get_outcomes().find_session({{2, 1}, 7}), nullptr);
}

TEST(PartitionStateTest, RejectsMalformedRecordsAndPieces) {
  PartitionState state(1, kMiB);
  EXPECT_EQ(state.replay_record({OutcomeRecord::kType, {}, "short"}, {}).get_code(),
            ErrorCode::kCorruption);
  EXPECT_EQ(state.replay_record({make_state_record_type(99), {}, {}}, {}).get_code(),
            ErrorCode::kCorruption);
  for (const ByteView piece : {"", "\x01truncated", "\x02truncated", "\x03truncated"}) {
    EXPECT_EQ(state.verify_piece(piece).get_code(), ErrorCode::kCorruption);
    EXPECT_EQ(state.install_piece(piece).get_code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace tessdb
