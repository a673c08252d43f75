#include <algorithm>
#include <map>

#include "testing/history/analysis.h"

namespace tessdb::history {
namespace {

// The part of the serial order in which one key has one alias.
struct Assignment {
  Key key = 0;
  const AnalyzedOperation* acquirer = nullptr;
  const AnalyzedOperation* releaser = nullptr;  // nullptr if the key still has the alias.

  [[nodiscard]] bool is_released_after(const AnalyzedOperation& operation) const {
    return releaser == nullptr || operation.ends_before(*releaser);
  }
};

std::map<std::int64_t, std::vector<Assignment>> list_assignments(Analysis& analysis) {
  std::map<std::int64_t, std::vector<Assignment>> assignments_by_alias;
  std::map<Key, std::int64_t> alias_by_key;
  for (const LedgerEntry& entry : analysis.ledger) {
    const AnalyzedOperation* writer = analysis.find_operation(entry.writer);
    for (const Write& write : writer->operation->writes) {
      if (write.key != entry.key || write.field != kAlias ||
          write.value == alias_by_key[write.key]) {
        continue;
      }
      if (const std::int64_t old_alias = std::exchange(alias_by_key[write.key], write.value)) {
        assignments_by_alias[old_alias].back().releaser = writer;
      }
      if (write.value != 0) {
        assignments_by_alias[write.value].push_back({write.key, writer, nullptr});
      }
    }
  }
  return assignments_by_alias;
}

// `operation` is serialized before the acquisition or after the release. If real time excludes one
// of these, the other is a constraint.
void order_outside(Analysis& analysis, const AnalyzedOperation& operation,
                   const Assignment& assignment) {
  if (assignment.is_released_after(operation)) {
    analysis.add_precedence(&operation, assignment.acquirer, "did not see the alias set by");
  } else if (assignment.acquirer->ends_before(operation)) {
    analysis.add_precedence(assignment.releaser, &operation, "released the alias used by");
  }
}

void check_duplicate(Analysis& analysis, const AnalyzedOperation& rejected,
                     const std::vector<Assignment>& assignments) {
  const auto may_conflict = [&](const Assignment& assignment) {
    return assignment.key != rejected.operation->writes.back().key &&
           !rejected.ends_before(*assignment.acquirer) &&
           (assignment.releaser == nullptr || !assignment.releaser->ends_before(rejected));
  };
  if (std::none_of(assignments.begin(), assignments.end(), may_conflict)) {
    analysis.add_violation("P3", "a duplicate was reported for an unused alias", {&rejected});
  }
}

}  // namespace

void check_aliases(Analysis& analysis) {
  auto assignments_by_alias = list_assignments(analysis);
  for (const auto& [alias, assignments] : assignments_by_alias) {
    for (const Assignment& first : assignments) {
      for (const Assignment& second : assignments) {
        if (first.key != second.key) {
          order_outside(analysis, *first.acquirer, second);
        }
      }
    }
  }
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    if (analyzed.may_be_lost) {
      continue;
    }
    if (const std::int64_t alias = analyzed.operation->absent_alias) {
      for (const Assignment& assignment : assignments_by_alias[alias]) {
        order_outside(analysis, analyzed, assignment);
      }
    }
    if (const std::int64_t alias = analyzed.operation->duplicate_alias) {
      check_duplicate(analysis, analyzed, assignments_by_alias[alias]);
    }
  }
}

}  // namespace tessdb::history
