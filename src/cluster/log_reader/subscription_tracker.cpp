#include "cluster/log_reader/subscription_tracker.h"

namespace tessdb {
namespace {

// Dropping an element of either queue only delays a release.
constexpr std::size_t kMaxTrackedCount = 256;

}  // namespace

bool SubscriptionTracker::handle_message(const Message& message) {
  return dispatch_message<SubscriptionSummary>(message, [&](const SubscriptionSummary& summary) {
    if (unstable_summaries_.size() == kMaxTrackedCount) {
      unstable_summaries_.pop_back();
    }
    unstable_summaries_.push_back(summary);
  });
}

bool SubscriptionTracker::is_repetition(const SubscriptionSummary& summary) const {
  SubscriptionSummary repetition = summary_;
  repetition.epoch = summary.epoch;
  repetition.lsn = summary.lsn;
  return summary == repetition;
}

void SubscriptionTracker::poll(const View* view, Epoch announced_epoch, Epoch durable_epoch,
                               Epoch stable_epoch) {
  // A repetition releases no log, so an absent standby does not delay a retirement.
  const auto is_acceptable = [&](const SubscriptionSummary& summary) {
    return view == nullptr ||
           summary.epoch <= (is_repetition(summary) ? durable_epoch : stable_epoch);
  };
  for (; !unstable_summaries_.empty() && is_acceptable(unstable_summaries_.front());
       unstable_summaries_.pop_front()) {
    const SubscriptionSummary& summary = unstable_summaries_.front();
    if (view == nullptr || !is_epoch_lost(view->restart_epochs, summary.epoch)) {
      summary_.merge(summary);
    }
  }
  if (view != nullptr && view->topology.is_member(context_.self.node)) {
    track_terms(*view, announced_epoch);
  }
  count_gauge_.set(summary_.count);
  failed_gauge_.set(summary_.failed_count);
}

void SubscriptionTracker::track_terms(const View& view, Epoch announced_epoch) {
  const bool has_retiring_node =
      std::ranges::count(view.topology.nodes, NodeStage::kRetiring, &NodePlacement::stage) > 0;
  has_periodic_summaries_ = has_retiring_node && view.active_version >= kVersion6;
  // Before kVersion6, a leader of 0.5.0 asks the retiring node itself.
  const NodeId self = context_.self.node;
  const bool reports_own_log =
      !has_periodic_summaries_ && view.topology.nodes[self.value].stage == NodeStage::kRetiring;
  // Another node may have missed announcements, and a process that has just started has none.
  const bool knows_epoch = announced_epoch.generation == view.get_generation() &&
                           (view.leader == self || reports_own_log);
  if (has_retiring_node && knows_epoch &&
      view.number > (term_starts_.empty() ? released_term_ : term_starts_.back().first)) {
    if (term_starts_.size() == kMaxTrackedCount) {
      term_starts_.pop_back();
    }
    term_starts_.emplace_back(view.number, announced_epoch);
  }
  const Epoch first_needed_epoch = summary_.retained_epoch.value_or(summary_.epoch);
  for (; !term_starts_.empty() && first_needed_epoch >= term_starts_.front().second;
       term_starts_.pop_front()) {
    released_term_ = term_starts_.front().first;
  }
}

}  // namespace tessdb
