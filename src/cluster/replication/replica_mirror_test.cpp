#include "cluster/replication/replica_mirror.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "testing/sim_kernel/simulation.h"

namespace tessdb {
namespace {

constexpr NodeId kWriter{1};
constexpr PartitionId kMirroredPartition{2};
constexpr std::uint32_t kPartitionCount = 4;
constexpr std::size_t kMaxBytes = 64 * kKiB;

class ReplicaMirrorTest : public testing::Test {
 protected:
  struct MirrorActor final : Actor {
    explicit MirrorActor(const ActorContext& actor_context) : context(actor_context) {}
    void handle_message(const Message& /*message*/, TimePoint /*now*/) override {}
    TimePoint poll(TimePoint /*now*/) override { return kNever; }

    ActorContext context;
    ReplicaMirror mirror{context};
  };

  explicit ReplicaMirrorTest(std::size_t max_bytes = kMaxBytes)
      : simulation_(
            {.topology = Topology::make_uniform({}), .durability = {.max_mirror_bytes = max_bytes}},
            1) {
    spdlog::set_level(spdlog::level::off);
    simulation_.start_process(kWriter, {kFirstWorkerActor},
                              [this](const auto& context, FileSystem&) {
                                auto actor = std::make_unique<MirrorActor>(context);
                                actor_ = actor.get();
                                return actor;
                              });
    get_mirror().start_generation(1, kPartitionCount);
    get_mirror().finish_update();
  }

  ReplicaMirror& get_mirror() { return actor_->mirror; }
  sim::Disk& get_memory() { return simulation_.get_disk(kWriter).get_shared_memory(); }
  std::string get_file_name() { return format_mirror_name(actor_->context.incarnation, "0"); }
  void append_record(LogBuffer& log, Term term, std::size_t size) {
    log.append({RecordType::kFirstStateRecord,
                {term, log.get_tail().lsn + 1},
                std::string(size, static_cast<char>(simulation_.get_random().draw_bits()))});
  }
  std::int64_t count_incomplete_mirrors() {
    return actor_->context.metrics.get_gauge(kIncompleteMirrorsGauge, "").get();
  }
  ExitRecord read_ends(std::uint32_t generation = 1) {
    return read_mirrored_ends(*actor_->context.shared_memory, actor_->context.incarnation,
                              generation);
  }
  std::optional<LogPiece> read_tail(LogPosition tail, PartitionId partition = kMirroredPartition) {
    const std::optional<MirroredTail> result = read_mirrored_tail(
        *actor_->context.shared_memory, actor_->context.incarnation, partition, tail);
    return result ? std::optional(result->piece) : std::nullopt;
  }

  sim::Simulation simulation_;
  MirrorActor* actor_ = nullptr;
};

TEST_F(ReplicaMirrorTest, FollowsAppendsTruncationsAndResetsOfSeveralLogs) {
  sim::Random& random = simulation_.get_random();
  std::array<LogBuffer, kPartitionCount> logs;
  std::array<Lsn, kPartitionCount> base_lsns{};
  Term term{1};
  for (int step = 0; step < 5000; ++step) {
    const PartitionId partition{static_cast<std::uint16_t>(random.draw_below(kPartitionCount))};
    LogBuffer& log = logs[partition.value];
    Lsn& base_lsn = base_lsns[partition.value];
    if (random.draw_bool(0.05)) {
      log.truncate_after(base_lsn + random.draw_below(log.get_tail().lsn - base_lsn + 1));
      ++term.value;
    } else if (random.draw_bool(0.01)) {
      log.reset({term, base_lsn += 100});
    }
    for (auto count = random.draw_below(4); count > 0; --count) {
      append_record(log, term, random.draw_below(600));
    }
    base_lsn += random.draw_below(log.get_tail().lsn - base_lsn + 1) / 2;
    log.trim(0, base_lsn);
    get_mirror().record_log(partition, log, base_lsn, base_lsn);
    get_mirror().record_epochs({1, 9}, {1, 6}, TimePoint() + step * 100ms);

    const ReplicaLogEnd end = read_ends().ends.replicas.at(partition);
    ASSERT_EQ(end.tail, log.get_tail());
    ASSERT_EQ(end.commit_lsn, base_lsn);
    const LogPiece expected = log.copy_records(base_lsn, end.tail.lsn, kMiB);
    const LogPiece piece = read_tail(end.tail, partition).value();
    ASSERT_EQ(piece.base, expected.base);
    ASSERT_TRUE(piece.records == expected.records) << step;
  }
  EXPECT_EQ(read_ends().durable_epoch, (Epoch{1, 6}));
}

TEST_F(ReplicaMirrorTest, EndStaysCurrentWhenTheRecordsDoNotFit) {
  for (const bool is_memory_full : {true, false}) {
    get_memory().get_conditions().is_full = is_memory_full;
    get_mirror().record_epochs({}, {}, TimePoint() + (is_memory_full ? 1s : 2s));
    LogBuffer log;
    append_record(log, {1}, is_memory_full ? kKiB : kMaxBytes);
    get_mirror().record_end(kMirroredPartition, std::nullopt);
    get_mirror().record_log(kMirroredPartition, log, 0, 0);
    EXPECT_EQ(read_ends().ends.replicas.at(kMirroredPartition).tail, log.get_tail());
    EXPECT_EQ(read_tail(log.get_tail()).value().base, log.get_tail());
  }
}

TEST_F(ReplicaMirrorTest, IsIncompleteUntilTheDiskHasTheDroppedRecords) {
  get_memory().get_conditions().is_full = true;
  LogBuffer log;
  append_record(log, {1}, kKiB);
  append_record(log, {1}, kKiB);
  for (const Lsn synced_lsn : {0, 1, 2}) {
    get_mirror().record_log(kMirroredPartition, log, synced_lsn, 2);
    EXPECT_EQ(count_incomplete_mirrors(), synced_lsn < 2 ? 1 : 0);
  }
}

TEST_F(ReplicaMirrorTest, RequiredMirrorExceedsItsLimitAndNamesOnlyTheLogThatFillsIt) {
  get_mirror().set_required(true);
  std::array<LogBuffer, 2> logs;
  append_record(logs[0], {1}, 200);
  append_record(logs[1], {1}, 2 * kMaxBytes);
  get_mirror().record_log({0}, logs[0], 0, 1);
  EXPECT_FALSE(get_mirror().is_short_of_space());
  get_mirror().record_log({1}, logs[1], 0, 1);
  ASSERT_TRUE(get_mirror().is_full());
  EXPECT_EQ(get_mirror().list_full_logs(), std::vector{PartitionId{1}});
  EXPECT_EQ(read_tail(logs[1].get_tail(), {1}).value().base.lsn, 0);
  get_mirror().record_log({1}, logs[1], 1, 1);
  EXPECT_FALSE(get_mirror().is_full());
}

// A witness without an entry would seem to have acknowledged nothing.
TEST_F(ReplicaMirrorTest, RecreatedFileProvesNothingUntilItHasEveryLog) {
  LogBuffer log;
  append_record(log, {1}, 200);
  get_memory().remove_file(get_file_name());
  get_memory().get_conditions().is_full = true;
  get_mirror().record_epochs({}, {}, TimePoint());
  EXPECT_EQ(count_incomplete_mirrors(), 1);
  get_memory().get_conditions().is_full = false;
  get_mirror().record_epochs({}, {}, TimePoint() + 1s);
  get_mirror().record_log(kMirroredPartition, log, 0, 1);
  EXPECT_TRUE(read_ends().ends.replicas.empty());
  get_mirror().finish_update();
  EXPECT_EQ(read_ends().ends.replicas.size(), 1);
  EXPECT_EQ(count_incomplete_mirrors(), 0);
}

// Release 0.5.0 wrote this value.
TEST(MirrorLayoutTest, MatchesThePreviousRelease) {
  EXPECT_EQ(MirrorLayout::get_current_version(), (std::uint64_t{5} << 32) + 384);
}

TEST_F(ReplicaMirrorTest, ReleasesTheMemoryOfABurst) {
  LogBuffer log;
  append_record(log, {1}, kMaxBytes / 2);
  get_mirror().record_log(kMirroredPartition, log, 0, 0);
  EXPECT_GT(get_memory().get_image().at(get_file_name()).size(), kMaxBytes / 2);
  get_mirror().record_log(kMirroredPartition, log, 1, 1);
  for (int step = 0; step < 20; ++step) {
    append_record(log, {1}, 100);
    get_mirror().record_log(kMirroredPartition, log, step + 1, step + 1);
    get_mirror().record_epochs({}, {}, TimePoint() + step * 1s);
  }
  EXPECT_LT(get_memory().get_image().at(get_file_name()).size(), kMaxBytes / 4);
}

class LargeReplicaMirrorTest : public ReplicaMirrorTest {
 protected:
  LargeReplicaMirrorTest() : ReplicaMirrorTest(64 * kMiB) {}
};

TEST_F(LargeReplicaMirrorTest, ReleasesABurstInSmallStepsAndKeepsNewRecords) {
  LogBuffer log;
  for (int index = 0; index < 128; ++index) {
    append_record(log, {1}, 64 * kKiB);
  }
  get_mirror().record_log(kMirroredPartition, log, 0, 0);
  const auto get_file_bytes = [&] { return get_memory().get_image().at(get_file_name()).size(); };
  ASSERT_GT(get_file_bytes(), 8 * kMiB);
  for (int step = 0; step < 150; ++step) {
    const Lsn base_lsn = log.get_tail().lsn;
    append_record(log, {1}, step == 30 ? 6 * kMiB : 8 * kKiB);
    get_mirror().record_log(kMirroredPartition, log, base_lsn, base_lsn);
    const std::size_t previous_bytes = get_file_bytes();
    get_mirror().record_epochs({}, {}, TimePoint() + step * 40ms);
    ASSERT_LE(previous_bytes - get_file_bytes(), 256 * kKiB) << step;
    ASSERT_TRUE(read_tail(log.get_tail()).value().records ==
                log.copy_records(base_lsn, log.get_tail().lsn, 8 * kMiB).records)
        << step;
  }
  EXPECT_LT(get_file_bytes(), 2 * kMiB);
}

TEST_F(ReplicaMirrorTest, ProvesNothingForAnotherGenerationOrTooManyViews) {
  const LogBuffer log;
  get_mirror().record_views({{7}, {9}});
  get_mirror().record_log(kMirroredPartition, log, 0, 0);
  EXPECT_EQ(read_ends().ends.views, (std::set<ViewNumber>{{7}, {9}}));
  EXPECT_TRUE(read_ends(2).ends.replicas.empty());
  get_mirror().start_generation(2, kPartitionCount);
  EXPECT_TRUE(read_ends(1).ends.replicas.empty());
  EXPECT_TRUE(read_ends(2).ends.replicas.empty());
  get_mirror().record_log(kMirroredPartition, log, 0, 0);
  EXPECT_EQ(read_ends(2).ends.replicas.size(), 1);
  std::set<ViewNumber> views;
  for (ViewNumber view; view.value < 20; ++view.value) {
    views.insert(view);
  }
  get_mirror().record_views(views);
  EXPECT_TRUE(read_ends(2).ends.replicas.empty());
}

TEST_F(ReplicaMirrorTest, KeepsTheUnsyncedRecordsOfAWitnessThatTheBufferHasDropped) {
  LogBuffer log;
  append_record(log, {1}, 200);
  get_mirror().record_log(kMirroredPartition, log, 0, 1, /*is_witness=*/true);
  log.reset(log.get_tail());
  append_record(log, {1}, 200);
  get_mirror().record_log(kMirroredPartition, log, 0, 1, /*is_witness=*/true);
  EXPECT_TRUE(read_ends().ends.replicas.empty());
  EXPECT_EQ(read_ends().ends.witnesses.at(kMirroredPartition), log.get_tail());
  EXPECT_EQ(read_tail(log.get_tail()).value().base.lsn, 0);
  get_mirror().record_log(kMirroredPartition, log, 1, 1, /*is_witness=*/true);
  EXPECT_EQ(read_tail(log.get_tail()).value().base.lsn, 1);
}

TEST_F(ReplicaMirrorTest, TruncatedFileYieldsTheWholeTailOrNone) {
  LogBuffer log;
  for (int count = 0; count < 5; ++count) {
    append_record(log, {1}, 200);
  }
  get_mirror().record_log(kMirroredPartition, log, 0, 0);
  const std::string contents = get_memory().get_image().at(get_file_name());
  int whole_count = 0;
  for (std::size_t size = 0; size <= contents.size(); size += 8) {
    get_memory().remove_file(get_file_name());
    get_memory().add_file(get_file_name(), contents.substr(0, size));
    if (const std::optional<LogPiece> piece = read_tail(log.get_tail())) {
      ASSERT_TRUE(piece->records == log.copy_records(0, 5, kMiB).records) << size;
      ++whole_count;
    }
  }
  EXPECT_GT(whole_count, 0);
}

}  // namespace
}  // namespace tessdb
