#include "testing/history/analysis.h"

#include <algorithm>

#include "protocol/session_owner.h"
#include "testing/history/history_file.h"

namespace tessdb::history {

Analysis::Analysis(const History& checked_history, const CheckOptions& check_options)
    : history(checked_history),
      options(check_options),
      ledger(checked_history.ledger),
      graph(checked_history.operations.size()) {
  std::sort(ledger.begin(), ledger.end());
  operations.reserve(history.operations.size());
  for (const Operation& operation : history.operations) {
    const bool is_unknown = operation.completion == Completion::kUnknown;
    // A transaction executes only in the generation of its ID.
    const Epoch epoch = operation.epoch.generation != 0
                            ? operation.epoch
                            : get_opening_epoch(operation.transaction_id.session);
    operations.push_back({.operation = &operation,
                          .vertex = static_cast<PrecedenceGraph::Vertex>(operations.size()),
                          .earliest_time = operation.start_time,
                          .latest_time = is_unknown
                                             ? kNoCompletion
                                             : operation.end_time + options.clock_tolerance.count(),
                          .generation = epoch.generation});
    if (!vertex_by_id.emplace(operation.id, operations.back().vertex).second) {
      add_violation("answer", "two clients have the same number", {&operations.back()});
    }
  }
}

AnalyzedOperation* Analysis::find_operation(OperationId id) {
  const auto entry = vertex_by_id.find(id);
  return entry == vertex_by_id.end() ? nullptr : &operations[entry->second];
}

void Analysis::add_violation(std::string_view promise, std::string description,
                             std::initializer_list<const AnalyzedOperation*> evidence) {
  constexpr std::size_t kMaxViolationCount = 10;
  if (violations.size() == kMaxViolationCount) {
    return;
  }
  for (const AnalyzedOperation* analyzed : evidence) {
    if (analyzed != nullptr) {
      description += "\n  " + to_string(*analyzed->operation);
    }
  }
  violations.push_back({std::string(promise), std::move(description)});
}

void Analysis::add_precedence(const AnalyzedOperation* first, const AnalyzedOperation* second,
                              const char* reason) {
  if (first != nullptr && second != nullptr) {
    graph.add_edge({first->vertex, second->vertex, reason});
  }
}

}  // namespace tessdb::history
