#include "testing/history/checker.h"

#include <map>

#include "testing/history/analysis.h"
#include "testing/history/discarded_history.h"
#include "testing/history/history_file.h"

namespace tessdb::history {
namespace {

bool is_executed_transaction(const AnalyzedOperation& analyzed) {
  return analyzed.operation->kind == OperationKind::kTransaction && analyzed.was_executed();
}

// Nodes of an earlier generation must not serve once a later generation has served.
void check_generations(Analysis& analysis) {
  std::map<std::uint32_t, const AnalyzedOperation*> first_by_generation;
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    if (is_executed_transaction(analyzed)) {
      const AnalyzedOperation*& first = first_by_generation[analyzed.generation];
      first = first == nullptr || analyzed.latest_time < first->latest_time ? &analyzed : first;
    }
  }
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    const auto later = first_by_generation.upper_bound(analyzed.generation);
    if (is_executed_transaction(analyzed) && later != first_by_generation.end() &&
        later->second->ends_before(analyzed)) {
      analysis.add_violation("P5", "two generations serve", {later->second, &analyzed});
    }
  }
}

// One side may take over from the other, but their commits never alternate.
void check_split_commits(Analysis& analysis, const Split& split) {
  std::array<std::vector<const AnalyzedOperation*>, 2> commits;
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    const Operation& operation = *analyzed.operation;
    for (std::size_t side = 0; side < commits.size(); ++side) {
      if (operation.completion == Completion::kSucceeded && !operation.writes.empty() &&
          analyzed.earliest_time > split.start_time && operation.end_time < split.end_time &&
          split.clients[side].contains(operation.get_client())) {
        commits[side].push_back(&analyzed);
      }
    }
  }
  for (std::size_t side = 0; side < commits.size() && !commits[side].empty(); ++side) {
    const auto* first = std::ranges::min(commits[side], {}, &AnalyzedOperation::latest_time);
    const auto* last = std::ranges::max(commits[side], {}, &AnalyzedOperation::earliest_time);
    for (const AnalyzedOperation* other : commits[1 - side]) {
      if (first->ends_before(*other) && other->ends_before(*last)) {
        return analysis.add_violation("P5", "both sides of a split commit", {first, other, last});
      }
    }
  }
}

// A call of the side that does not serve must end, whether it started before or during the split.
void check_split_refusals(Analysis& analysis, const Split& split, std::size_t losing_side) {
  const Timestamp timeout =
      (analysis.options.refusal_timeout + analysis.options.clock_tolerance).count();
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    const Operation& operation = *analyzed.operation;
    if (split.clients[losing_side].contains(operation.get_client()) &&
        operation.end_time != kNoCompletion &&
        std::min(operation.end_time, split.end_time) >
            std::max(operation.start_time, split.start_time) + timeout) {
      return analysis.add_violation("P5", "the losing side of a split does not refuse a call",
                                    {&analyzed});
    }
  }
}

void check_splits(Analysis& analysis) {
  const CheckOptions& options = analysis.options;
  for (const Split& split : options.splits) {
    const Timestamp refusal_time =
        split.start_time + (options.refusal_timeout + options.clock_tolerance).count();
    std::array<const AnalyzedOperation*, 2> served{};
    for (const AnalyzedOperation& analyzed : analysis.operations) {
      const bool is_served =
          analyzed.was_executed() && analyzed.operation->kind != OperationKind::kEpochQuery &&
          analyzed.earliest_time > refusal_time && analyzed.latest_time < split.end_time;
      for (std::size_t side = 0; is_served && side < served.size(); ++side) {
        if (split.clients[side].contains(analyzed.operation->get_client())) {
          served[side] = &analyzed;
        }
      }
    }
    if (served[0] != nullptr && served[1] != nullptr) {
      analysis.add_violation("P5", "both sides of a split serve", {served[0], served[1]});
    } else if (served[0] != nullptr || served[1] != nullptr) {
      check_split_refusals(analysis, split, served[0] == nullptr ? 0 : 1);
    }
    check_split_commits(analysis, split);
  }
}

void check_serial_order(Analysis& analysis) {
  std::vector<PrecedenceGraph::Interval> intervals;
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    if (is_executed_transaction(analyzed)) {
      intervals.push_back({analyzed.vertex, analyzed.earliest_time, analyzed.latest_time});
    }
  }
  analysis.graph.add_real_time_order(std::move(intervals));
  std::string cycle;
  for (const PrecedenceGraph::Edge& edge : analysis.graph.find_cycle()) {
    cycle +=
        fmt::format("\n  {}\n    {} {}", to_string(*analysis.operations[edge.source].operation),
                    edge.reason, analysis.operations[edge.target].operation->id);
  }
  if (!cycle.empty()) {
    analysis.add_violation("serializability", "no serial order exists" + cycle);
  }
}

}  // namespace

std::vector<Violation> check_history(const History& history, const CheckOptions& options) {
  const std::optional<History> remaining =
      options.discard_time ? std::optional(remove_revoked_answers(history, *options.discard_time))
                           : std::nullopt;
  Analysis analysis(remaining ? *remaining : history, options);
  for (const auto run_pass : {check_generations, check_splits, check_outcomes, check_versions,
                              check_aliases, check_serial_order}) {
    if (analysis.violations.empty()) {
      run_pass(analysis);
    }
  }
  return std::move(analysis.violations);
}

}  // namespace tessdb::history
