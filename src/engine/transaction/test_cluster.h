#pragma once

// TransactionServices connected by a network and logs that the caller controls, for the unit tests,
// the fuzz target and the benchmark. Node n is at first the primary of partition n - 1.

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "common/errors.h"
#include "engine/transaction/transaction_messages.h"
#include "engine/transaction/transaction_service.h"
#include "protocol/clock_messages.h"
#include "protocol/local_messages.h"

namespace tessdb::transaction_testing {

inline constexpr Endpoint kClient{kClientNodeId, 1};

struct SentFrame {
  Endpoint sender;
  Endpoint receiver;
  MessageType type{};
  std::string payload;
};

// Replicates to one backup when the caller says so.
class ManualLog final : public PrimaryLog {
 public:
  ManualLog(ReplicatedState& primary, ReplicatedState& backup)
      : primary_(&primary), backup_(&backup) {}

  LogPosition append_record(RecordType type, ByteView payload) override {
    ++last_.lsn;
    appended_bytes[type] += payload.size();
    append_log_record(unconfirmed_records_, {type, last_, payload});
    primary_->apply_record({type, last_, payload}, true);
    request_barrier();
    return last_;
  }
  Barrier request_barrier() override { return requested_barrier_ = confirmed_barrier_ + 1; }
  [[nodiscard]] Barrier get_confirmed_barrier() const override { return confirmed_barrier_; }
  [[nodiscard]] bool is_congested() const override { return false; }
  [[nodiscard]] Term get_term() const override { return last_.term; }

  // Returns true if a barrier was pending.
  bool confirm_records() {
    ByteView records = unconfirmed_records_.get_view();
    while (const std::optional<LogRecord> record = consume_log_record(records)) {
      backup_->apply_record(*record, false);
    }
    unconfirmed_records_.clear();
    primary_->confirm_records(last_.lsn);
    return std::exchange(confirmed_barrier_, requested_barrier_) != requested_barrier_;
  }

  // Loses the unconfirmed records.
  void promote_backup(Term term) {
    primary_->revoke_records();
    unconfirmed_records_.clear();
    std::swap(primary_, backup_);
    last_.term = term;
  }

  std::map<RecordType, std::size_t> appended_bytes;

 private:
  ReplicatedState* primary_;
  ReplicatedState* backup_;
  LogPosition last_{{1}, 0};
  Buffer unconfirmed_records_;
  Barrier requested_barrier_ = 0;
  Barrier confirmed_barrier_ = 0;
};

struct TestNode final : Transport, ProcessControl {
  TestNode(const ClusterConfig& config, NodeId id)
      : endpoint(get_worker_endpoint(id, 0)),
        service({config, endpoint, {id.value}, id.value, *this, metrics, *this}) {}

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override {
    deferred_frame_count += urgency == Urgency::kDeferred ? 1 : 0;
    return send_buffers[receiver];
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  [[nodiscard]] Duration get_pacing_delay() const override { return pacing_delay; }
  void close_link(Endpoint /*peer*/) override {}
  void set_cluster_id(ClusterId /*cluster_id*/) override {}
  void request_exit(Status /*status*/) override {}
  [[nodiscard]] Grants get_grants(std::string_view /*user*/) const override { return grants; }

  Grants grants;  // Set them before the first request of a user who needs them.
  Endpoint endpoint;
  std::map<Endpoint, Buffer> send_buffers;
  std::size_t deferred_frame_count = 0;  // They are delivered like all others.
  Duration pacing_delay{};               // Reported, but not applied.
  MetricRegistry metrics;
  TransactionService service;
};

class TestCluster {
 public:
  explicit TestCluster(const TransactionSettings& settings = {}, std::uint16_t group_count = 2) {
    config_.transaction = settings;
    config_.topology = Topology::make_uniform({.group_count = group_count});
    view_ = {.number = {1}, .topology = config_.topology};
    for (GroupId group; group.value < group_count; ++group.value) {
      GroupView& members = view_.groups.emplace_back();
      members.term = view_.number;
      for (const std::uint32_t index : {0, 1}) {
        const NodeId node = config_.topology.list_members(group)[index];
        members.live.push_back({node, {node.value}});
        members.primaries.push_back(node);
        nodes_.emplace_back(config_, node);
      }
    }
    broadcast_message(InstallView{view_});
    broadcast_message(ServingUpdate{true});
    broadcast_message(ClusterTimeUpdate{});
    for (PartitionId partition; partition.value < nodes_.size(); ++partition.value) {
      TransactionService& primary = get_primary(partition).service;
      logs_.emplace_back(primary.get_state(partition),
                         get_backup(partition).service.get_state(partition));
      primary.start_primary(partition, logs_.back(), now_);
    }
    run_until_idle();
  }

  [[nodiscard]] const Topology& get_topology() const { return config_.topology; }
  [[nodiscard]] const View& get_view() const { return view_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  TestNode& get_primary(PartitionId partition) {
    return nodes_[view_.get_primary(partition).value - 1];
  }
  TestNode& get_backup(PartitionId partition) {
    return nodes_[(view_.get_primary(partition).value - 1) ^ 1];
  }
  ManualLog& get_log(PartitionId partition) { return logs_[partition.value]; }
  const PartitionState& get_state(PartitionId partition) {
    return static_cast<PartitionState&>(get_primary(partition).service.get_state(partition));
  }
  std::int64_t sum_counter(std::string_view name) {
    std::int64_t sum = 0;
    for (TestNode& node : nodes_) {
      sum += node.metrics.get_counter(name, "").get();
    }
    return sum;
  }

  void deliver_frame(SentFrame frame, Role role = Role::kNode) {
    if (frame.receiver == kClient) {
      client_frames.push_back(std::move(frame));
    } else if (frame.receiver.node.value - 1U < nodes_.size()) {
      const std::string& payload = unpolled_payloads_.emplace_back(std::move(frame.payload));
      nodes_[frame.receiver.node.value - 1].service.handle_message(
          {frame.sender, {frame.sender.node.value}, role, "tester", frame.type, payload}, now_);
    }
  }

  // Sends a message of the control thread to every worker.
  template <typename M>
  void broadcast_message(const M& message) {
    for (const TestNode& node : nodes_) {
      deliver_frame({get_control_endpoint(node.endpoint.node), node.endpoint, M::kType,
                     encode_to_string(message)});
    }
  }

  // Makes the backup the primary. It lacks the records that are not confirmed.
  void fail_over(PartitionId partition) {
    TestNode& predecessor = get_primary(partition);
    TestNode& successor = get_backup(partition);
    GroupView& group = view_.groups[config_.topology.get_group(partition).value];
    group.term.value = ++view_.number.value;
    group.primaries[config_.topology.get_index_in_group(partition)] = successor.endpoint.node;
    broadcast_message(InstallView{view_});
    predecessor.service.stop_primary(partition, now_);
    get_log(partition).promote_backup(group.term);
    stalled_partitions.erase(partition);
    successor.service.start_primary(partition, get_log(partition), now_);
    run_until_idle();
  }

  // Installs a view in which `group` has `seal`. If that makes it offline, its own primaries keep
  // running, as if cut off.
  void install_seal(GroupId group, std::optional<Seal> seal) {
    ++view_.number.value;
    view_.groups[group.value].seal = std::move(seal);
    view_.groups[group.value].witnesses = view_.groups[group.value ^ 1].live;
    for (const TestNode& node : nodes_) {
      if (!view_.get_group(node.endpoint.node).is_offline()) {
        deliver_frame({get_control_endpoint(node.endpoint.node), node.endpoint, InstallView::kType,
                       encode_to_string(InstallView{view_})});
      }
    }
    run_until_idle();
  }

  void install_outage(GroupId group, Outage outage) {
    ++view_.number.value;
    view_.groups[group.value].last_outage = outage;
    broadcast_message(InstallView{view_});
  }

  // Installs the view of a declaration that discards the next `skipped_view_count` views.
  void install_fork(std::uint32_t skipped_view_count) {
    const ViewNumber last_common_view = view_.number;
    view_.number.value += skipped_view_count + 1;
    view_.forks.push_back({view_.get_generation(), last_common_view, view_.number});
    broadcast_message(InstallView{view_});
  }

  // Polls, replicates and delivers until nothing is left to do at the current time.
  void run_until_idle() {
    for (bool has_progress = true; has_progress;) {
      has_progress = false;
      for (TestNode& node : nodes_) {
        has_progress |= node.service.poll(now_) <= now_;
      }
      unpolled_payloads_.clear();
      for (PartitionId partition; partition.value < logs_.size(); ++partition.value) {
        has_progress |=
            !stalled_partitions.contains(partition) && get_log(partition).confirm_records();
      }
      for (TestNode& node : nodes_) {
        has_progress |= deliver_sent_frames(node);
      }
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += 1ms;
      run_until_idle();
    }
  }

  // Stops holding frames and delivers those that were held.
  void release_held_frames() {
    should_hold = nullptr;
    deliver_held_frames();
  }
  void deliver_held_frames() {
    for (SentFrame& frame : std::exchange(held_frames, {})) {
      deliver_frame(std::move(frame));
    }
    run_until_idle();
  }

  std::set<PartitionId> stalled_partitions;  // Their logs confirm nothing.
  std::function<bool(const SentFrame&)> should_hold;
  std::vector<SentFrame> held_frames;
  std::deque<SentFrame> client_frames;

 private:
  bool deliver_sent_frames(TestNode& node) {
    const std::map<Endpoint, Buffer> buffers = std::exchange(node.send_buffers, {});
    for (const auto& [receiver, buffer] : buffers) {
      ByteView frames = buffer.get_view();
      while (const std::optional<Frame> frame = consume_frame(frames)) {
        SentFrame sent{node.endpoint, receiver, frame->type, std::string(frame->payload)};
        if (should_hold && should_hold(sent)) {
          held_frames.push_back(std::move(sent));
        } else {
          deliver_frame(std::move(sent));
        }
      }
    }
    return !buffers.empty();
  }

  ClusterConfig config_;
  View view_;
  TimePoint now_{1000s};
  std::deque<ManualLog> logs_;  // Indexed by PartitionId.
  std::deque<TestNode> nodes_;
  std::deque<std::string> unpolled_payloads_;
};

}  // namespace tessdb::transaction_testing
