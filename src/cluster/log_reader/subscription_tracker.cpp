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

void SubscriptionTracker::poll(const View* view, Epoch announced_epoch, Epoch stable_epoch) {
  for (; !unstable_summaries_.empty() &&
         (view == nullptr || unstable_summaries_.front().epoch <= stable_epoch);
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
  const Term term = view.get_group(context_.self.node).term;
  // A process that has just started does not know the current epoch yet.
  const bool knows_epoch = summary_.epoch.generation >= view.get_generation();
  if (knows_epoch && term > (term_starts_.empty() ? released_term_ : term_starts_.back().first)) {
    if (term_starts_.size() == kMaxTrackedCount) {
      term_starts_.pop_back();
    }
    term_starts_.emplace_back(term, announced_epoch);
  }
  for (; !term_starts_.empty() &&
         (!summary_.retained_epoch || *summary_.retained_epoch >= term_starts_.front().second);
       term_starts_.pop_front()) {
    released_term_ = term_starts_.front().first;
  }
}

}  // namespace tessdb
