#include "protocol/commit_proof.h"

#include <algorithm>

namespace tessdb {
namespace {

// A log that closes the last restart epoch has every surviving record of the earlier generations.
bool has_earlier_generations(const View& view, Epoch closed_epoch) {
  return !view.restart_epochs.empty() && view.restart_epochs.back() != Epoch{} &&
         closed_epoch >= view.restart_epochs.back() &&
         !may_have_discarded_history(view, closed_epoch.generation);
}

}  // namespace

bool has_all_commits(const View& view, PartitionId partition, const CommitEvidence& evidence) {
  const GroupView& group = view.get_group(partition);
  const LogPosition end = evidence.end;
  // A seal fixes the log before the group's return, whatever the witnesses hold.
  Term return_term;
  if (const PartitionSeal* seal = find_complete_seal(view, partition)) {
    return_term = group.find_complete_seal()->return_term;
    if (end < seal->end || (end != seal->end && end.term < return_term)) {
      return false;
    }
  }
  const auto includes_any_log = [&](const std::vector<Member>& members) {
    return std::ranges::any_of(members, [&](Member member) {
      const std::optional<LogPosition> other_end = evidence.find_log_end(member);
      return other_end && (*other_end <= end || other_end->term < return_term);
    });
  };
  if (!evidence.replica_sets.empty() &&
      std::ranges::all_of(evidence.replica_sets, includes_any_log)) {
    return true;
  }
  // Each member of a set holds every record that was committed from its term until the next set's
  // term. A primary had all earlier commits when it wrote a record, so `end.term` ends the search.
  const Term first_unknown_term = std::max(
      {end.term, evidence.suspension_term, return_term,
       has_earlier_generations(view, evidence.closed_epoch) ? view.generation_term : Term{}});
  const std::vector<WitnessSet> sets = group.list_witness_sets();
  for (auto set = sets.rbegin(); set != sets.rend() && includes_any_log(set->members); ++set) {
    if (set->term <= first_unknown_term) {
      return true;
    }
  }
  return false;
}

}  // namespace tessdb
