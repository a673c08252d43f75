#pragma once

// For tests: simulated nodes that run all durability actors, without replication or membership.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/durability/control_durability.h"
#include "cluster/durability/disk_actors.h"
#include "cluster/durability/test_view.h"
#include "cluster/durability/worker_durability.h"
#include "testing/sim_kernel/simulation.h"

namespace tessdb {

// Maps keys to values. A state record and a snapshot piece are each one encoded pair.
class TestState final : public ReplicatedState {
 public:
  using Rows = std::map<int, std::string>;
  static constexpr ByteView kUndecodableValue = "undecodable";

  void apply_record(const LogRecord& record, bool /*is_revocable*/) override {
    EXPECT_TRUE(replay_record(record, {}).is_ok());
  }
  void confirm_records(Lsn /*commit_lsn*/) override {}
  void revoke_records() override {}
  Status replay_record(const LogRecord& record, const std::vector<Epoch>& restart_epochs) override {
    if (record.type == RecordType::kEpochAdvance) {
      epoch_ = Decoder(record.payload).read<Epoch>();
    }
    const bool has_effect =
        record.type == RecordType::kFirstStateRecord && !is_epoch_lost(restart_epochs, epoch_);
    return has_effect ? install_piece(record.payload) : Status();
  }
  std::unique_ptr<SnapshotCursor> start_snapshot() override {
    return std::make_unique<Cursor>(rows_);
  }
  Status install_piece(ByteView piece) override {
    const auto [key, value] = Decoder(piece).read<std::pair<int, std::string>>();
    rows_[key] = value;
    return {};
  }
  Status verify_piece(ByteView piece) const override {
    return piece.ends_with(kUndecodableValue) ? Status(ErrorCode::kCorruption, "undecodable piece")
                                              : Status();
  }
  void clear() override { *this = {}; }
  [[nodiscard]] Epoch get_epoch() const override { return epoch_; }
  [[nodiscard]] std::uint64_t estimate_snapshot_bytes() const override {
    return rows_.empty() ? 0 : rows_.size() * rows_.begin()->second.size();
  }
  [[nodiscard]] const Rows& get_rows() const { return rows_; }

 private:
  class Cursor final : public SnapshotCursor {
   public:
    explicit Cursor(const Rows& rows) : rows_(rows), next_(rows.begin()) {}
    bool read_piece(Buffer& output, std::size_t /*target_bytes*/) override {
      if (next_ == rows_.end()) {
        return false;
      }
      encode(output, *next_++);
      return true;
    }
    [[nodiscard]] std::unique_ptr<SnapshotCursor> clone() const override {
      return std::make_unique<Cursor>(*this);
    }

   private:
    const Rows& rows_;
    Rows::const_iterator next_;
  };

  Rows rows_;
  Epoch epoch_;
};

// A worker that is the only replica of both of its partitions.
class TestWorker final : public Actor {
 public:
  struct Partition {
    TestState state;
    ReplicaStore* store = nullptr;
    std::optional<Result<LogPosition>> restore_result;
    LogPosition position;
    bool holds_commits = false;
    Buffer uncommitted_records;

    void append_record(RecordType type, ByteView payload) {
      ++position.lsn;
      state.apply_record({type, position, payload}, false);
      store->set_applied_position(position);
      append_log_record(uncommitted_records, {type, position, payload});
      if (!holds_commits) {
        const auto records = std::make_shared<Buffer>(std::exchange(uncommitted_records, {}));
        store->append_committed(records, records->get_view(), position);
      }
    }
    void write_row(int key, ByteView value) {
      append_record(RecordType::kFirstStateRecord, encode_to_string(key, value));
    }
  };

  explicit TestWorker(const ActorContext& context) : durability_(context) {
    const Topology& topology = context.config.topology;
    for (const PartitionId id : topology.list_partitions(topology.get_group(context.self.node))) {
      Partition& partition = partitions_[topology.get_index_in_group(id)];
      partition.store = &durability_.add_partition(id, partition.state);
    }
  }

  Partition& get_partition(std::size_t index) { return partitions_[index]; }
  [[nodiscard]] bool accepts_writes() const { return write_refusal_.is_ok(); }

  void handle_message(const Message& message, TimePoint now) override {
    dispatch_message<EpochUpdate>(message, [&](const auto& update) {
      announced_ = update.announced;
      write_refusal_ = durability_.check_log_backlog(update);
    });
    durability_.handle_message(message, now);
  }

  TimePoint poll(TimePoint now) override {
    for (Partition& partition : partitions_) {
      if (!partition.restore_result) {
        partition.restore_result = partition.store->poll_restore();
        if (partition.restore_result && partition.restore_result->is_ok()) {
          partition.position = **partition.restore_result;
        }
      }
      if (partition.restore_result && partition.restore_result->is_ok() &&
          partition.state.get_epoch() < announced_) {
        partition.append_record(RecordType::kEpochAdvance, encode_to_string(announced_));
        partition.append_record(RecordType::kEpochClose,
                                encode_to_string(announced_.generation, announced_.number - 1));
      }
    }
    return durability_.poll(now);
  }

 private:
  std::array<Partition, 2> partitions_;
  WorkerDurability durability_;
  Epoch announced_;
  Status write_refusal_;
};

// Confirms each announced watermark at once.
class TestArbitrator final : public Actor {
 public:
  explicit TestArbitrator(Transport& transport) : transport_(transport) {}

  void handle_message(const Message& message, TimePoint /*now*/) override {
    dispatch_message<EpochAnnouncement>(message, [&](const EpochAnnouncement& announcement) {
      transport_.send(message.sender, WatermarkConfirmation{announcement.watermark});
    });
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  Transport& transport_;
};

class DurabilityTestCluster {
 public:
  DurabilityTestCluster(std::uint16_t group_count, const DurabilitySettings& settings,
                        std::uint64_t seed = 1)
      : view(make_test_view(group_count)),
        simulation({.topology = view.topology, .durability = settings}, seed) {
    spdlog::set_level(spdlog::level::off);
    simulation.start_process(kArbitratorId, {kControlActor},
                             [](const ActorContext& context, FileSystem&) {
                               return std::make_unique<TestArbitrator>(context.transport);
                             });
  }

  // Starts the live nodes of `view` and gives them that view.
  void start_nodes(RestoreTarget target = RestoreTarget::kRestartEpoch) {
    std::vector<ActorIndex> actor_indexes = list_durability_actors(1);
    actor_indexes.insert(actor_indexes.end(), {kControlActor, kFirstWorkerActor});
    visit_live_members([&](Member& member) {
      simulation.start_process(member.node, actor_indexes, create_actor);
      member.incarnation = simulation.get_incarnation(member.node);
    });
    install_view();
    visit_live_members([&](const Member& member) {
      get_partition(0, member.node).store->start_restore(view, target);
      get_partition(1, member.node).store->start_restore(view, target);
    });
  }
  void install_view() {
    ++view.number.value;
    visit_live_members(
        [&](const Member& member) { get_control(member.node).install_view(view, {}); });
  }

  ControlDurability& get_control(NodeId node = {1}) {
    return static_cast<ControlDurability&>(simulation.get_actor(get_control_endpoint(node)));
  }
  TestWorker& get_worker(NodeId node = {1}) {
    return static_cast<TestWorker&>(simulation.get_actor(get_worker_endpoint(node, 0)));
  }
  TestWorker::Partition& get_partition(std::size_t index = 0, NodeId node = {1}) {
    return get_worker(node).get_partition(index);
  }
  Epoch get_durable_epoch(NodeId node = {1}) { return get_control(node).get_epochs().durable; }
  std::int64_t get_metric(const std::string& name) const {
    return simulation.sum_metrics({1})[name];
  }

  void run_for(Duration duration) { simulation.get_scheduler().run_for(duration); }
  // Returns false if `condition` does not hold within a minute.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (Duration elapsed{}; elapsed < 60s && !condition(); elapsed += 1ms) {
      run_for(1ms);
    }
    return condition();
  }

  View view;
  sim::Simulation simulation;

 private:
  static std::unique_ptr<Actor> create_actor(const ActorContext& context, FileSystem& files) {
    if (context.self.actor_index == kControlActor) {
      return std::make_unique<ControlDurability>(context);
    }
    if (context.self.actor_index == kFirstWorkerActor) {
      return std::make_unique<TestWorker>(context);
    }
    return create_durability_actor(context, files);
  }
  void visit_live_members(const std::function<void(Member&)>& visit) {
    for (GroupView& group : view.groups) {
      std::for_each(group.live.begin(), group.live.end(), visit);
    }
  }
};

}  // namespace tessdb
