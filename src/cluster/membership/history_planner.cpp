#include "cluster/membership/history_planner.h"

#include <fmt/format.h>

#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kDiscardedEpochCount = 100'000'000;  // 46 days of 40 ms each.

// Returns std::nullopt until every group has started its term, or is sealed.
std::optional<Epoch> find_last_entered_epoch(const ClusterFacts& facts) {
  Epoch epoch = get_first_epoch(facts.get_view());
  for (const GroupView& group : facts.get_view().groups) {
    if (group.seal) {
      epoch = std::max({epoch, group.seal->epoch, group.seal->resume_epoch});
    }
    for (const Member member : group.live) {
      const WorkerReport& report = facts.get_replication_report(member);
      if (group.is_offline() || !report.is_started) {
        return std::nullopt;
      }
      epoch = std::max(epoch, report.start_epoch);
    }
  }
  return epoch;
}

}  // namespace

void plan_discarded_epochs(ViewDraft& draft) {
  const ClusterFacts& facts = draft.get_facts();
  View& next = draft.get_next_view();
  if (facts.may_discard_views()) {
    next.declaration_views.push_back(next.number);
    next.is_discarding_epochs = true;
    for (GroupView& group : next.groups) {
      group.term = group.has_ack_set() ? next.number : group.term;
    }
    return;
  }
  const std::optional<Epoch> last = next.is_discarding_epochs && !draft.has_cause()
                                        ? find_last_entered_epoch(facts)
                                        : std::nullopt;
  if (!last) {
    return;
  }
  const Outage range{{last->generation, last->number + 1},
                     {last->generation, last->number + kDiscardedEpochCount}};
  next.is_discarding_epochs = false;
  next.discarded_epochs.push_back(range);
  for (GroupView& group : next.groups) {
    if (group.has_ack_set()) {
      group.last_outage = {group.seal ? group.seal->epoch : range.first, range.end};
    }
  }
  draft.add_cause(fmt::format("discarded epochs {} to {}", range.first, range.end));
}

}  // namespace tessdb
