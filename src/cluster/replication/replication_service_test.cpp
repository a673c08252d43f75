#include "cluster/replication/replication_service.h"

#include <gtest/gtest.h>

#include <set>

#include "testing/sim_kernel/simulation.h"

namespace tessdb {
namespace {

constexpr PartitionId kPartition{0};
constexpr NodeId kNodeA{1};
constexpr NodeId kNodeB{2};
constexpr NodeId kWitness{3};
constexpr NodeId kSecondWitness{4};

using Row = std::pair<int, int>;

// A map of integers without a disk.
class FakePartition final : public ReplicatedState, public ReplicaStore {
 public:
  std::map<int, int> rows;
  int copy_count = 0;

  void apply_record(const LogRecord& record, bool is_revocable) override {
    if (is_revocable) {
      before_images_[record.position.lsn] = rows;
    }
    if (const std::optional<Row> row = decode<Row>(record.payload)) {
      rows[row->first] = row->second;
    }
  }
  void confirm_records(Lsn commit_lsn) override {
    before_images_.erase(before_images_.begin(), before_images_.upper_bound(commit_lsn));
  }
  void revoke_records() override { rows = std::exchange(before_images_, {}).begin()->second; }
  Status replay_record(const LogRecord&, const std::vector<Epoch>&) override { return {}; }
  std::unique_ptr<SnapshotCursor> start_snapshot() override {
    return std::make_unique<Cursor>(rows);
  }
  Status install_piece(ByteView piece) override {
    apply_record({.payload = piece}, false);
    return {};
  }
  void clear() override { rows.clear(); }
  [[nodiscard]] Epoch get_epoch() const override { return {}; }
  [[nodiscard]] std::uint64_t estimate_snapshot_bytes() const override {
    return rows.size() * sizeof(Row);
  }

  void start_restore(const View&, RestoreTarget target) override { restore_target_ = target; }
  std::optional<Result<LogPosition>> poll_restore() override {
    if (restore_target_ == RestoreTarget::kEndOfLog) {
      return Status(ErrorCode::kNotFound, "the disk is empty");
    }
    return LogPosition{};
  }
  void resume_restore() override {}
  [[nodiscard]] bool can_continue_log() const override { return false; }
  void continue_log(LogPosition) override {}
  void append_committed(const std::shared_ptr<Buffer>&, ByteView, LogPosition) override {}
  void set_applied_position(LogPosition) override {}
  void handle_revocation() override {}
  void start_copy(const View&, LogPosition) override {
    clear();
    ++copy_count;
  }
  void append_copy_piece(ByteView) override {}
  void finish_copy() override {}
  [[nodiscard]] Lsn get_synced_lsn() const override { return std::numeric_limits<Lsn>::max(); }
  [[nodiscard]] bool is_backlogged() const override { return false; }

 private:
  class Cursor final : public SnapshotCursor {
   public:
    explicit Cursor(const std::map<int, int>& rows) : rows_(rows) {}
    bool read_piece(Buffer& output, std::size_t) override {
      const auto row = rows_.upper_bound(last_key_);
      if (row != rows_.end()) {
        last_key_ = row->first;
        encode(output, Row(*row));
      }
      return row != rows_.end();
    }
    [[nodiscard]] std::unique_ptr<SnapshotCursor> clone() const override {
      return std::make_unique<Cursor>(*this);
    }

   private:
    const std::map<int, int>& rows_;
    int last_key_ = -1;
  };

  std::map<Lsn, std::map<int, int>> before_images_;
  RestoreTarget restore_target_{};
};

class FakeWorker final : public Actor, public PrimaryObserver {
 public:
  std::map<PartitionId, FakePartition> partitions;
  std::map<PartitionId, PrimaryLog*> primary_logs;

  explicit FakeWorker(const ActorContext& context)
      : service_(context, *this, [](NodeId, Duration, TimePoint) {}) {
    const Topology& topology = context.config.topology;
    for (const PartitionId id : topology.list_partitions(topology.get_group(context.self.node))) {
      service_.add_partition(id, partitions[id], partitions[id]);
    }
  }
  void handle_message(const Message& message, TimePoint now) override {
    if (!service_.handle_guard_message(message, now)) {
      service_.handle_message(message, now);
    }
  }
  TimePoint poll(TimePoint now) override { return service_.poll(now); }
  void start_primary(PartitionId id, PrimaryLog& log, TimePoint) override {
    primary_logs[id] = &log;
  }
  void stop_primary(PartitionId id, TimePoint) override { primary_logs.erase(id); }

 private:
  ReplicationService service_;
};

struct FakeController final : Actor {
  WorkerReport report;

  void handle_message(const Message& message, TimePoint) override {
    dispatch_message<WorkerReport>(message, [&](const WorkerReport& sent) { report = sent; });
  }
  TimePoint poll(TimePoint) override { return kNever; }
};

// Two groups of two nodes. A test edits group 0 of the view and installs it on chosen nodes.
class ReplicationServiceTest : public testing::Test {
 protected:
  explicit ReplicationServiceTest(
      std::size_t copy_piece_bytes = ReplicationSettings{}.copy_piece_bytes)
      : ReplicationServiceTest(ReplicationSettings{.retained_log_bytes = 1,
                                                   .catch_up_log_bytes = 8 * kKiB,
                                                   .copy_piece_bytes = copy_piece_bytes,
                                                   .learner_window_bytes = 256}) {}
  explicit ReplicationServiceTest(const ReplicationSettings& settings)
      : simulation_(
            {.topology = Topology::make_uniform({.group_count = 2}), .replication = settings}, 1) {
    view_.topology = simulation_.get_config().topology;
    for (const NodeId node : {kNodeA, kNodeB, kWitness, kSecondWitness}) {
      start_node(node);
    }
    view_.groups = {
        {.live = {get_member(kNodeA), get_member(kNodeB)}, .primaries = {kNodeA, kNodeA}},
        {.term = {1},
         .live = {get_member(kWitness), get_member(kSecondWitness)},
         .primaries = {kWitness, kWitness}}};
    install_next_view({kNodeA, kNodeB});
  }

  void start_node(NodeId node) {
    simulation_.start_process(
        node, {kControlActor, kFirstWorkerActor},
        [](const ActorContext& context, FileSystem&) -> std::unique_ptr<Actor> {
          if (context.self.actor_index == kControlActor) {
            return std::make_unique<FakeController>();
          }
          return std::make_unique<FakeWorker>(context);
        });
  }
  void run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }
  void deliver_view(NodeId node) {
    simulation_.inject_message(get_control_endpoint(node), get_worker_endpoint(node, 0),
                               InstallView{view_});
  }
  // The other group always installs the view.
  void install_next_view(std::vector<NodeId> nodes) {
    ++view_.number.value;
    get_group().term = view_.number;
    view_.leader = get_group().live.front().node;
    nodes.insert(nodes.end(), {kWitness, kSecondWitness});
    for (const NodeId node : nodes) {
      deliver_view(node);
    }
    run_for(20ms);
  }
  void keep_only(NodeId node) {
    get_group() = {.live = {get_member(node)}, .primaries = {node, node}};
  }
  void suspend_node(NodeId suspended, NodeId live) {
    simulation_.pause_process(suspended, 1h);
    keep_only(live);
    get_group().suspended = {get_member(suspended)};
    get_group().suspension_terms[get_member(suspended)] = {view_.number.value + 1};
    get_group().witnesses = view_.groups[1].live;
    get_group().witness_term = {view_.number.value + 1};
    install_next_view({live});
  }

  Barrier write_row(NodeId node, int key, int value) {
    get_log(node).append_record(RecordType::kFirstStateRecord, encode_to_string(Row(key, value)));
    return get_log(node).request_barrier();
  }
  bool wait_for_barrier(NodeId node, Barrier barrier) {
    run_for(200ms);
    return get_log(node).get_confirmed_barrier() >= barrier;
  }

  GroupView& get_group() { return view_.groups[0]; }
  Member get_member(NodeId node) { return {node, simulation_.get_incarnation(node)}; }
  FakeWorker& get_worker(NodeId node) {
    return static_cast<FakeWorker&>(simulation_.get_actor(get_worker_endpoint(node, 0)));
  }
  PrimaryLog& get_log(NodeId node) { return *get_worker(node).primary_logs.at(kPartition); }
  FakePartition& get_partition(NodeId node) { return get_worker(node).partitions[kPartition]; }
  const WorkerReport& get_report(NodeId node) {
    return static_cast<FakeController&>(simulation_.get_actor(get_control_endpoint(node))).report;
  }

  sim::Simulation simulation_;
  View view_;
};

TEST_F(ReplicationServiceTest, ConfirmsOnlyAfterTheBackupAcknowledges) {
  simulation_.pause_process(kNodeB, 1h);
  const Barrier barrier = write_row(kNodeA, 1, 10);
  EXPECT_FALSE(wait_for_barrier(kNodeA, barrier));
  simulation_.pause_process(kNodeB, 0s);
  EXPECT_TRUE(wait_for_barrier(kNodeA, barrier));
  EXPECT_EQ(get_partition(kNodeB).rows[1], 10);
  EXPECT_TRUE(get_report(kNodeB).is_started);
}

TEST_F(ReplicationServiceTest, BackupAppliesFrequentCommitsTogetherAndTheLastWithoutFurtherWrites) {
  constexpr int kRowCount = 200;
  std::set<std::size_t> applied_counts;
  for (int key = 0; key < kRowCount; ++key) {
    write_row(kNodeA, key, key);
    run_for(kCommitInterval / 10);
    applied_counts.insert(get_partition(kNodeB).rows.size());
  }
  EXPECT_GT(applied_counts.size(), kRowCount / 20);
  EXPECT_LT(applied_counts.size(), kRowCount / 8);
  run_for(20ms);
  EXPECT_EQ(get_partition(kNodeB).rows.size(), kRowCount);
}

TEST_F(ReplicationServiceTest, DeposedPrimaryConfirmsNothingAndRevokes) {
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  keep_only(kNodeB);
  install_next_view({kNodeB});
  EXPECT_FALSE(wait_for_barrier(kNodeA, get_log(kNodeA).request_barrier()));
  EXPECT_FALSE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 11)));
  EXPECT_TRUE(wait_for_barrier(kNodeB, write_row(kNodeB, 2, 20)));

  deliver_view(kNodeA);
  run_for(500ms);
  EXPECT_EQ(get_partition(kNodeA).rows, (std::map<int, int>{{1, 10}, {2, 20}}));
  EXPECT_EQ(get_partition(kNodeA).copy_count, 0);
  EXPECT_EQ(get_report(kNodeB).ready_learners.size(), 2);
}

TEST_F(ReplicationServiceTest, PromotedNodeAdoptsTheWitnessLog) {
  suspend_node(kNodeB, kNodeA);
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  get_group().live = std::exchange(get_group().suspended, {});
  get_group().primaries = {kNodeB, kNodeB};
  get_group().is_promoting = true;
  simulation_.cut_power(kNodeA);
  install_next_view({kNodeB});
  simulation_.pause_process(kNodeB, 0s);
  run_for(200ms);
  EXPECT_TRUE(wait_for_barrier(kNodeB, write_row(kNodeB, 2, 20)));
  EXPECT_EQ(get_partition(kNodeB).rows[1], 10);
  EXPECT_EQ(simulation_.sum_counters()["replication_promotions_total"], 2);
}

TEST_F(ReplicationServiceTest, WitnessRequestsOneStreamIfItsViewArrivesTwice) {
  std::set<StreamId> streams;
  simulation_.add_observer([&](const sim::FrameEvent& event) {
    const auto request = event.decode_as<StreamRequest>();
    if (request && request->partition == kPartition && event.sender.node == kWitness &&
        streams.insert(request->stream).second && streams.size() == 1) {
      deliver_view(kWitness);
    }
  });
  suspend_node(kNodeB, kNodeA);
  EXPECT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  EXPECT_EQ(streams.size(), 1);
}

TEST_F(ReplicationServiceTest, CopyConvergesUnderWritesAndTermChanges) {
  constexpr int kRowCount = 1000;
  simulation_.crash_process(kNodeB);
  keep_only(kNodeA);
  install_next_view({kNodeA});
  for (int key = 0; key < kRowCount; ++key) {
    get_partition(kNodeA).rows[key] = key;
  }
  start_node(kNodeB);
  deliver_view(kNodeB);
  for (int step = 0; step < 200; ++step) {
    write_row(kNodeA, step * 37 % kRowCount, -step);
    run_for(100us);
    if (step == 20) {
      install_next_view({kNodeA, kNodeB});
    }
  }
  run_for(1s);
  EXPECT_EQ(get_partition(kNodeB).rows, get_partition(kNodeA).rows);
  EXPECT_EQ(get_partition(kNodeB).copy_count, 1);
  EXPECT_EQ(get_report(kNodeA).ready_learners.size(), 2);
}

class SmallBatchReplicationTest : public ReplicationServiceTest {
 protected:
  SmallBatchReplicationTest() : ReplicationServiceTest(/*copy_piece_bytes=*/128) {}
};

TEST_F(SmallBatchReplicationTest, LearnerCatchesUpIfTheWritesOfARoundTripExceedItsWindow) {
  constexpr int kStepCount = 1000;
  constexpr int kBacklogStepCount = 20;
  constexpr int kRowCount = 8;
  suspend_node(kNodeB, kNodeA);
  for (int step = 0; step < kStepCount; ++step) {
    for (int key = 0; key < kRowCount; ++key) {
      write_row(kNodeA, key, step);
    }
    run_for(20us);
    if (step == kBacklogStepCount) {
      simulation_.pause_process(kNodeB, 0s);
    }
  }
  EXPECT_GE(get_partition(kNodeB).rows[0], kStepCount * 9 / 10);
  EXPECT_EQ(get_partition(kNodeB).copy_count, 0);
}

TEST_F(ReplicationServiceTest, LearnerIsNotRequiredWhileAnotherPartitionCatchesUp) {
  constexpr int kRowCount = 250;
  simulation_.pause_process(kNodeB, 1h);
  keep_only(kNodeA);
  install_next_view({kNodeA, kNodeB});
  for (int key = 0; key < kRowCount; ++key) {
    write_row(kNodeA, key, key);
  }
  run_for(20ms);
  simulation_.pause_process(kNodeB, 0s);
  for (int step = 0; get_report(kNodeA).ready_learners.empty(); ++step) {
    ASSERT_LT(step, 100'000);
    run_for(10us);
  }
  EXPECT_EQ(get_partition(kNodeB).rows.size(), kRowCount);
  EXPECT_EQ(get_partition(kNodeB).copy_count, 0);
}

TEST_F(ReplicationServiceTest, ReadyLearnerIsRequiredUntilTheTermChanges) {
  keep_only(kNodeA);
  install_next_view({kNodeA, kNodeB});
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  ASSERT_FALSE(get_report(kNodeA).ready_learners.empty());

  simulation_.pause_process(kNodeB, 1h);
  const Barrier barrier = write_row(kNodeA, 1, 11);
  EXPECT_FALSE(wait_for_barrier(kNodeA, barrier));
  EXPECT_TRUE(get_report(kNodeA).needs_new_term);
  install_next_view({kNodeA});
  EXPECT_TRUE(wait_for_barrier(kNodeA, barrier));
}

TEST_F(ReplicationServiceTest, PauseOfThePrimaryReleasesNoLearner) {
  keep_only(kNodeA);
  install_next_view({kNodeA, kNodeB});
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  ASSERT_FALSE(get_report(kNodeA).ready_learners.empty());

  // The batch arrives when the pause ends, as if that had preceded its transmission.
  simulation_.pause_process(kNodeB, 201ms);
  const Barrier barrier = write_row(kNodeA, 1, 11);
  run_for(1ms);
  simulation_.pause_process(kNodeA, 199ms);
  run_for(100ms);
  EXPECT_TRUE(wait_for_barrier(kNodeA, barrier));
  EXPECT_FALSE(get_report(kNodeA).needs_new_term);
}

class DefaultSettingsReplicationTest : public ReplicationServiceTest {
 protected:
  DefaultSettingsReplicationTest() : ReplicationServiceTest(ReplicationSettings{}) {}
};

TEST_F(DefaultSettingsReplicationTest, BacklogOfALearnerDoesNotDelayCommitsOnASlowLink) {
  constexpr int kBacklogKibibytes = 4000;
  suspend_node(kNodeB, kNodeA);
  simulation_.get_network().block_direction(kNodeA, kNodeB);
  for (int count = 0; count < kBacklogKibibytes; ++count) {
    get_log(kNodeA).append_record(RecordType::kEpochClose, std::string(kKiB, 'x'));
    run_for(50us);
  }
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  simulation_.get_network().break_connections(kNodeB);
  simulation_.get_network().heal_partitions();
  // The backlog takes 400 ms.
  simulation_.get_network().get_conditions().host_links[kNodeA].transmission_time_per_byte = 100ns;
  simulation_.pause_process(kNodeB, 0s);
  deliver_view(kNodeB);
  for (int count = 0; get_partition(kNodeB).rows.empty(); ++count) {
    ASSERT_LT(count, 50);
    const Barrier barrier = write_row(kNodeA, 2, count);
    run_for(20ms);
    ASSERT_GE(get_log(kNodeA).get_confirmed_barrier(), barrier);
  }
  EXPECT_EQ(get_partition(kNodeB).copy_count, 0);
}

TEST_F(DefaultSettingsReplicationTest, VaryingDelayDoesNotSlowACatchUp) {
  constexpr int kRecordCount = 6000;
  suspend_node(kNodeB, kNodeA);
  simulation_.get_network().block_direction(kNodeA, kNodeB);
  for (int count = 0; count < kRecordCount; ++count) {
    get_log(kNodeA).append_record(RecordType::kEpochClose, std::string(8 * kKiB, 'x'));
    run_for(50us);
  }
  ASSERT_TRUE(wait_for_barrier(kNodeA, write_row(kNodeA, 1, 10)));
  simulation_.get_network().break_connections(kNodeB);
  simulation_.get_network().heal_partitions();
  simulation_.pause_process(kNodeB, 0s);
  deliver_view(kNodeB);
  for (int count = 0; get_partition(kNodeB).rows.empty(); ++count) {
    ASSERT_LT(count, 30);
    const Duration latency = count % 3 == 0 ? 1ms : 6ms;
    simulation_.get_network().get_conditions().latency = {latency, latency};
    run_for(50ms);
  }
  EXPECT_EQ(get_partition(kNodeB).copy_count, 0);
}

TEST_F(ReplicationServiceTest, PrimaryKeepsTheCommittedRecordsThatARequiredLearnerLacks) {
  bool has_written = false;
  simulation_.add_observer([&](const sim::FrameEvent& event) {
    // This record commits just before the acknowledgement of the term start makes B required.
    const auto batch = event.decode_as<LogBatch>();
    if (batch && batch->header.partition == kPartition && !std::exchange(has_written, true)) {
      write_row(kNodeA, 1, 0);
      simulation_.get_network().block_direction(kNodeA, kNodeB);
    }
  });
  keep_only(kNodeA);
  install_next_view({kNodeA, kNodeB});
  // It exceeds catch_up_log_bytes, and shares no chunk with the committed records.
  get_log(kNodeA).append_record(RecordType::kEpochClose, std::string(100 * kKiB, 'x'));
  const Barrier barrier = get_log(kNodeA).request_barrier();
  run_for(6s);
  ASSERT_FALSE(wait_for_barrier(kNodeA, barrier));
  simulation_.get_network().heal_partitions();
  run_for(1s);
  EXPECT_TRUE(wait_for_barrier(kNodeA, barrier));
}

}  // namespace
}  // namespace tessdb
