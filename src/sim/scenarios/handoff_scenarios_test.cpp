#include "sim/scenarios/scenario_fixture.h"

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

}  // namespace
}  // namespace tessdb::sim
