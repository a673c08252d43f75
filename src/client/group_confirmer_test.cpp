#include "client/test_fixture.h"

namespace tessdb {
namespace {

class GroupConfirmerTest : public ClientCoreFixture {
 protected:
  static constexpr std::uint16_t kGroupCount = 8;

  GroupConfirmerTest() {
    view.topology = Topology::make_uniform({.group_count = kGroupCount});
    view.live_since.resize(view.topology.nodes.size());
    view.groups.assign(kGroupCount, {});
    for (const NodeId node : view.topology.list_members()) {
      GroupView& group = view.groups[view.topology.get_group(node).value];
      group.live.push_back({node, {1}});
      group.primaries.push_back(node);
    }
  }

  [[nodiscard]] Duration get_pacing_delay() const override { return pacing_delay_; }

  void remove_replica(std::size_t group_index) {
    GroupView& group = view.groups[group_index];
    group.live.pop_back();
    group.primaries.assign(group.primaries.size(), group.live.front().node);
    ++view.number.value;
    notify_subscribers();
  }

  // Sends batches of `call_count` writes 1 ms apart. Returns true if the last write has a ticket.
  bool confirms_batches_of(int call_count) {
    bool has_ticket = false;
    for (int batch_index = 0; batch_index < 100; ++batch_index) {
      for (int index = 0; index < call_count; ++index) {
        client->execute_async(debit_, {index}, {}, [](const TransactionResult&) {});
      }
      run_for(1ms);
      for (const auto& request : take_messages<TermConfirmationRequest>()) {
        deliver(request.receiver, TermConfirmation{request->ticket});
      }
      for (const Send& send : take_messages<ExecuteRequest>()) {
        has_ticket = send->read_ticket.has_value();
        commit(send);
      }
    }
    return has_ticket;
  }

  Duration pacing_delay_{};
};

TEST_F(GroupConfirmerTest, BatchesOfOnePacingIntervalCountTogether) {
  EXPECT_FALSE(confirms_batches_of(kGroupCount / 2));
  pacing_delay_ = 4ms;
  EXPECT_TRUE(confirms_batches_of(kGroupCount / 2));
  EXPECT_FALSE(confirms_batches_of(1));
}

TEST_F(GroupConfirmerTest, ConfirmsAFewLastReplicasOnlyOnPacedLinks) {
  EXPECT_TRUE(confirms_batches_of(2 * kGroupCount));
  remove_replica(1);
  EXPECT_FALSE(confirms_batches_of(2 * kGroupCount));
  pacing_delay_ = 4ms;
  remove_replica(2);
  EXPECT_TRUE(confirms_batches_of(2 * kGroupCount));
  remove_replica(3);
  EXPECT_FALSE(confirms_batches_of(2 * kGroupCount));
}

}  // namespace
}  // namespace tessdb
