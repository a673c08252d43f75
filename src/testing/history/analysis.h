#pragma once

// The state that the passes of check_history share.

#include <boost/unordered/unordered_flat_map.hpp>
#include <initializer_list>
#include <string_view>

#include "testing/history/checker.h"
#include "testing/history/precedence_graph.h"

namespace tessdb::history {

// An operation, with what the rest of the history shows about it.
struct AnalyzedOperation {
  const Operation* operation = nullptr;
  PrecedenceGraph::Vertex vertex = 0;
  // It took effect between these times, if at all. They include the clock tolerance.
  Timestamp earliest_time = 0;
  Timestamp latest_time = kNoCompletion;
  std::uint32_t generation = 0;
  bool is_in_ledger = false;
  bool may_be_lost = false;  // It ran, or may have run, in an epoch that a recovery discarded.

  [[nodiscard]] bool has_epoch() const { return operation->epoch.generation != 0; }
  [[nodiscard]] bool ends_before(const AnalyzedOperation& other) const {
    return latest_time < other.earliest_time;
  }
  // Returns true if the cluster executed it, so that its reads are facts.
  [[nodiscard]] bool was_executed() const {
    return is_in_ledger || operation->completion == Completion::kSucceeded ||
           operation->completion == Completion::kRejected;
  }
};

struct Analysis {
  Analysis(const History& checked_history, const CheckOptions& check_options);

  // Returns nullptr if the history has no operation `id`.
  AnalyzedOperation* find_operation(OperationId id);
  // Null elements of `evidence` are skipped.
  void add_violation(std::string_view promise, std::string description,
                     std::initializer_list<const AnalyzedOperation*> evidence = {});
  // Ignored if either is null, which stands for the initial state or the end of the history.
  void add_precedence(const AnalyzedOperation* first, const AnalyzedOperation* second,
                      const char* reason);

  const History& history;
  const CheckOptions& options;
  std::vector<AnalyzedOperation> operations;  // Indexed by vertex.
  boost::unordered_flat_map<OperationId, PrecedenceGraph::Vertex> vertex_by_id;
  std::vector<LedgerEntry> ledger;  // Sorted.
  PrecedenceGraph graph;
  std::vector<Violation> violations;
};

// The passes, in the order in which they run. Each requires that the earlier ones found nothing.

// Compares the ledger with replies, outcomes and epoch statuses (P1, P2, P3, P6), and sets
// `is_in_ledger` and `may_be_lost`.
void check_outcomes(Analysis& analysis);
// Replays each key's writes, matches each read with a version (P3, P4), and adds their order.
void check_versions(Analysis& analysis);
// Checks the answers about the unique key, and adds the order that they imply.
void check_aliases(Analysis& analysis);

}  // namespace tessdb::history
