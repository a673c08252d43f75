#include "engine/partition/partition_state.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/partition/snapshot_format.h"
#include "engine/storage/executor.h"
#include "engine/storage/row_memory.h"
#include "engine/storage/table_store.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

struct OwnedRecord {
  [[nodiscard]] LogRecord get_view() const { return {type, {{1}, lsn}, payload}; }

  RecordType type{};
  Lsn lsn = 0;
  std::string payload;
};

StateDigest compute_digest(PartitionState& state) {
  state.apply_record({DigestRecord::kType, {}, {}}, false);
  while (state.run_background_task(kKiB)) {
  }
  return state.get_digest(0).value();
}

// Returns the digest, and what it omits.
auto describe_state(PartitionState& state) {
  return std::tuple(compute_digest(state), encode_to_string(state.collect_decisions()),
                    state.get_open_prepares().size(),
                    state.get_open_prepares().get_reserved_bytes());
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
  // Returns the LSN of the prepare.
  Lsn prepare_write(std::int64_t key, bool has_effects = true) {
    append_record(PrepareRecord{{{.transaction_number = records.size()}},
                                {},
                                {{static_cast<std::uint64_t>(key), true}},
                                10,
                                {has_effects ? make_write_set(key) : ByteView()}});
    return records.size();
  }

  void append_random_record() {
    const auto key = static_cast<std::int64_t>(random() % 300);
    const unsigned choice = random() % 100;
    if (choice < 10) {
      prepare_write(key, choice < 3);
    } else if (choice < 20 && !state.get_open_prepares().empty()) {
      append_record(ResolveRecord{draw_open_lsn(state.get_open_prepares()),
                                  choice < 17 ? std::optional(state.get_epoch()) : std::nullopt,
                                  make_write_set(key),
                                  OutcomeRecord{allocate_identity(), true, {}, {"reply"}}});
    } else if (choice < 26) {
      append_decision(key, choice < 23);
    } else if (choice < 31 && !state.get_open_decisions().empty()) {
      append_record(ForgetDecisionsRecord{
          EncodedArray<Lsn>(encode_to_string(draw_open_lsn(state.get_open_decisions())))});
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
    const auto count = static_cast<std::uint32_t>(records.size());
    return {{state.get_epoch(), 7}, count ^ 3, count / 8 * 8};
  }

  Lsn draw_open_lsn(const OpenRecordQueue& queue) {
    std::vector<Lsn> lsns;
    queue.visit_open_records([&](Lsn lsn, const auto& /*entry*/) { lsns.push_back(lsn); });
    return lsns[random() % lsns.size()];
  }

  void append_decision(std::int64_t key, bool is_handoff) {
    const std::string prepares = encode_to_string(PrepareLocation{{1}});
    const std::string remote_effects(random() % 3000, static_cast<char>(key));
    DecisionRecord record{
        {.transaction_number = records.size()}, PrepareLocations(prepares), remote_effects};
    if (is_handoff) {
      record.write_set = make_write_set(key);
    } else {
      record.outcome = {allocate_identity(), true, {make_write_set(key)}, {"reply"}};
    }
    append_record(record);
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
      state.run_background_task(kKiB);
      if (interleaves_records) {
        replay_new_records();
      }
    }
    replay_new_records();
  }

  PartitionState replica{2, kMiB};
};

TEST_P(RandomLogTest, RevocationRestoresTheConfirmedState) {
  const auto expected = describe_state(state);
  const Lsn commit_lsn = records.size();
  append_random_records(200);
  state.confirm_records(commit_lsn);
  ASSERT_NE(describe_state(state), expected);
  state.revoke_records();
  EXPECT_EQ(describe_state(state), expected);
}

TEST_P(RandomLogTest, FuzzyCheckpointAndLogRestoreTheState) {
  restore_replica(false);
  EXPECT_EQ(describe_state(replica), describe_state(state));
}

TEST_P(RandomLogTest, CopyInterleavedWithTheLogRestoresTheState) {
  restore_replica(true);
  EXPECT_EQ(describe_state(replica), describe_state(state));
}

TEST_P(RandomLogTest, TrimmedLogRestoresTheStateAtEachCloseAndTermStartAndAfterACatchUp) {
  PartitionState backup(3, kMiB);
  Buffer unwritten_records;
  Buffer storage;
  std::size_t trimmed_count = 0;
  std::size_t replayed_count = 0;
  std::size_t applied_count = 0;
  const auto apply_new_records = [&] {
    for (; applied_count < records.size(); ++applied_count) {
      backup.apply_record(records[applied_count].get_view(), false);
      append_log_record(unwritten_records, records[applied_count].get_view());
    }
  };
  for (int close_count = 0; close_count < 10; ++close_count) {
    for (int batch_count = 0; batch_count < 10; ++batch_count) {
      append_random_records(10);
      apply_new_records();
      backup.confirm_records(applied_count);
    }
    close_count % 2 == 0 ? append_record(EpochCloseRecord{{1, 1}, {"details"}})
                         : append_record(TermStartRecord());
    const Lsn close_lsn = records.size();
    const auto expected = describe_state(state);
    append_random_records(30);  // These are committed together with the close record.
    apply_new_records();
    backup.confirm_records(applied_count);
    if (close_count % 3 == 0) {
      backup.confirm_records(applied_count);  // The entry is written late.
    }
    storage.clear();
    backup.trim_disk_records(unwritten_records.get_view(), storage);
    ByteView trimmed = storage.get_view();
    while (std::optional<LogRecord> record = consume_log_record(trimmed)) {
      record->position.lsn = ++replayed_count;
      ASSERT_TRUE(replica.replay_record(*record, {}).is_ok());
      trimmed_count += record->type == WriteRecord::kType ? 1 : 0;
      if (record->position.lsn == close_lsn) {
        ASSERT_EQ(describe_state(replica), expected);
      }
    }
    unwritten_records.clear();
  }
  EXPECT_EQ(describe_state(replica), describe_state(state));
  EXPECT_GT(trimmed_count, 0);
}

TEST(PartitionStateTest, DiskKeepsOnlyTheRepliesThatAreNotAcknowledged) {
  constexpr SessionId kSession{{1, 1}, 7};
  Buffer records;
  for (const std::uint32_t sequence : {0, 1}) {
    const OutcomeRecord outcome{{kSession, sequence, sequence}, true, {}, {"reply"}};
    append_log_record(records,
                      {OutcomeRecord::kType, {{1}, sequence + 1}, encode_to_string(outcome)});
  }
  PartitionState state(1, kMiB);
  state.apply_records(records.get_view(), false);
  Buffer storage;
  PartitionState restored(2, kMiB);
  state.trim_disk_records(records.get_view(), storage);
  restored.apply_records(storage.get_view(), false);
  const OutcomeTable& outcomes = restored.get_outcomes();
  EXPECT_EQ(outcomes.find_session(kSession)->count_outcomes(), 2);
  EXPECT_FALSE(outcomes.find_reply(kSession, 0));
  EXPECT_EQ(outcomes.find_reply(kSession, 1).value().reply, "reply");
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
                       PrepareLocations(std::string(key * PrepareLocations::kElementSize, '\0')),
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

TEST(PartitionStateTest, InstallsAHeaderWhosePreparesAreNotInLogOrder) {
  LogBuilder log;
  for (const std::int64_t key : {1, 2, 3}) {
    log.prepare_write(key);
  }
  Buffer piece;
  ASSERT_TRUE(log.state.start_snapshot()->read_piece(piece, kMiB));
  auto header = Decoder(piece.get_view().substr(sizeof(PieceKind))).read<SnapshotHeader>();
  std::ranges::reverse(header.prepares);
  PartitionState replica(2, kMiB);
  ASSERT_EQ(to_string(replica.install_piece(encode_to_string(PieceKind::kHeader, header))), "ok");
  replica.revoke_records();
  EXPECT_EQ(replica.get_open_prepares().size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLogTest, ::testing::Range(0, 20));

TEST(PartitionStateTest, DigestIgnoresWritesAfterItsRecord) {
  LogBuilder log;
  for (std::int64_t key = 0; key < 500; ++key) {
    log.commit_write(key);
  }
  const StateDigest expected = compute_digest(log.state);
  log.append_payload(DigestRecord::kType, {});
  const Lsn digest_lsn = log.records.size();
  while (log.state.run_background_task(100)) {
    log.commit_write(static_cast<std::int64_t>(log.random() % 600));
  }
  EXPECT_GT(log.records.size(), digest_lsn);
  EXPECT_EQ(log.state.get_digest(digest_lsn), expected);
}

TEST(PartitionStateTest, ReplayKeepsExactlyTheSurvivingEpochs) {
  LogBuilder log;
  log.varies_writes = false;
  log.commit_write(1);
  const Lsn surviving = log.prepare_write(2);
  const Lsn lost = log.prepare_write(3);
  log.append_record(DecisionRecord());
  const std::string decision_lsn = encode_to_string(Lsn{log.records.size()});
  log.advance_epoch();
  log.append_record(ForgetDecisionsRecord{EncodedArray<Lsn>(decision_lsn)});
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
  EXPECT_TRUE(restored.get_open_prepares().empty());
  EXPECT_TRUE(restored.get_open_decisions().empty());
  EXPECT_EQ(restored.get_outcomes().find_session({{1, 2}, 7}), nullptr);
  EXPECT_NE(restored.get_outcomes().find_session({{2, 1}, 7}), nullptr);
}

TEST(PartitionStateTest, RangeVersionChangesIfAWriteBeforeASurvivingOneIsLost) {
  constexpr Epoch kRestartEpoch{1, kEpochOffsetSpacing + 1};
  LogBuilder log;
  log.varies_writes = false;
  log.append_payload(RecordType::kEpochAdvance, encode_to_string(kRestartEpoch));
  const Lsn surviving = log.prepare_write(1);
  log.advance_epoch();
  log.commit_write(2);
  log.append_record(ResolveRecord{surviving, kRestartEpoch});

  PartitionState restored(2, kMiB);
  for (const OwnedRecord& record : log.records) {
    ASSERT_TRUE(restored.replay_record(record.get_view(), {kRestartEpoch}).is_ok());
  }
  EXPECT_EQ(restored.get_store().get_row_count(), 1);
  EXPECT_NE(restored.get_store().find_table({1})->get_last_write_version(),
            log.state.get_store().find_table({1})->get_last_write_version());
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

TEST(PrepareMemoryTest, ReservationCountsAtOnceForAllPartitionsOfTheWorker) {
  const auto memory = std::make_shared<RowMemory>();
  memory->set_growth_limit(1000);
  PartitionState state(1, 0, memory);
  state.apply_record(
      {PrepareRecord::kType, {{1}, 1}, encode_to_string(PrepareRecord{.reserved_bytes = 600})},
      false);
  EXPECT_EQ(memory->get_remaining_growth(), 400);
  state.apply_record({ResolveRecord::kType, {{1}, 2}, encode_to_string(ResolveRecord{1})}, false);
  EXPECT_EQ(memory->get_remaining_growth(), 1000);
}

}  // namespace
}  // namespace tessdb
