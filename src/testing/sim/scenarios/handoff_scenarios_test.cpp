#include "engine/transaction/transaction_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

using history::StepKind;

// A is the home of each transfer, and the first witness is its decider.
TEST_P(ScenarioTest, HandoffsStallBrieflyWhenAnyOfTheirNodesFails) {
  start_cluster();
  for (const NodeId node : {kA, kB, witnesses_.front(), witnesses_.back()}) {
    for (const bool is_crash : {false, true}) {
      SCOPED_TRACE(fmt::format("node {}, {}", node, is_crash ? "crash" : "pause"));
      std::vector<const history::Operation*> transfers;
      for (int index = 0; index < 100; ++index) {
        const bool is_refund = index % 2 == 1;
        transfers.push_back(
            &start_call({{is_refund ? StepKind::kCredit : StepKind::kDebit, key_, 1},
                         {.kind = is_refund ? StepKind::kDebit : StepKind::kCredit,
                          .key = remote_key_,
                          .value = 1,
                          .has_derived_key = true}}));
        run_for(300us);
        if (index == 20) {
          is_crash ? crash_nodes({node}) : pause_nodes({node}, 300ms);
        }
        run_for(4ms);
      }
      for (const history::Operation* transfer : transfers) {
        EXPECT_EQ(wait_for_completion(*transfer), Completion::kSucceeded);
        EXPECT_LE(Duration(transfer->end_time - transfer->start_time) / 1.0ms, 50);
      }
      start_nodes({node});
      wait_until_healthy();
    }
  }
  EXPECT_GE(get_counter("handoffs_total"), 800);
}

// Backups relay messages, so those of one sender can arrive in any order. A retry would hide a
// message that was dropped for that reason.
TEST_P(ScenarioTest, NoStepIsLostWhenLinksOvertakeEachOther) {
  start_cluster();
  const std::int64_t lost_count = get_counter("lost_steps_total");
  // A request for any other attempt can cross its abort after a lock conflict.
  std::vector<AttemptId> requested_handoffs;
  count_deliveries<ResolutionRequest>([&](const FrameEvent&, const ResolutionRequest& request) {
    if (request.attempt.initiator) {
      requested_handoffs.push_back(request.attempt);
    }
    return false;
  });
  count_deliveries<CommitStatusRequest>([&](const FrameEvent&, const CommitStatusRequest& request) {
    for (const OverduePrepare& prepare : request.prepares) {
      if (prepare.attempt.initiator) {
        requested_handoffs.push_back(prepare.attempt);
      }
    }
    return false;
  });
  const int& lost_handoff_count = count_deliveries<Resolution>([&](const FrameEvent&,
                                                                   const Resolution& resolution) {
    return !resolution.decision && std::ranges::count(requested_handoffs, resolution.attempt) > 0;
  });
  get_network().get_conditions().delay_probability = 0.2;
  get_network().get_conditions().delay = {100us, 1ms};
  for (int index = 0; index < 100; ++index) {
    const StepKind kind = index % 2 == 0 ? StepKind::kReadRow : StepKind::kSetStamp;
    commit_steps({{kind, key_}, {.kind = kind, .key = remote_key_, .has_derived_key = true}});
  }
  EXPECT_EQ(get_counter("lost_steps_total"), lost_count);
  EXPECT_EQ(lost_handoff_count, 0);
}

}  // namespace
}  // namespace tessdb::sim
