#pragma once

#include <deque>

#include "protocol/actor.h"
#include "protocol/subscription_summary.h"
#include "protocol/view.h"

namespace tessdb {

// What the control thread of a data node knows about the subscriptions.
class SubscriptionTracker {
 public:
  explicit SubscriptionTracker(const ActorContext& context) : context_(context) {}

  // Returns true if `message` is the summary of a worker.
  bool handle_message(const Message& message);
  // Call with a summary that another node has accepted.
  void merge_summary(const SubscriptionSummary& summary) { summary_.merge(summary); }
  // Accepts the workers' summaries up to `stable_epoch`, which no recovery or promotion loses.
  // Without a view, the process is a standby, whose workers pass on the primary's summaries.
  void poll(const View* view, Epoch announced_epoch, Epoch durable_epoch, Epoch stable_epoch);

  [[nodiscard]] const SubscriptionSummary& get_summary() const { return summary_; }
  // See NodeReport::subscription_term.
  [[nodiscard]] std::optional<Term> get_released_term() const {
    return summary_.retained_epoch || has_periodic_summaries_ ? std::optional(released_term_)
                                                              : std::nullopt;
  }

 private:
  // Returns true if `summary` differs from the accepted one only in its epoch and LSN.
  [[nodiscard]] bool is_repetition(const SubscriptionSummary& summary) const;
  void track_terms(const View& view, Epoch announced_epoch);

  ActorContext context_;
  SubscriptionSummary summary_;
  std::deque<SubscriptionSummary> unstable_summaries_;
  // The views after `released_term_` in which a node retires, with the epochs at their starts.
  std::deque<std::pair<Term, Epoch>> term_starts_;
  Term released_term_;
  // A node retires, and every epoch has a summary, so the lack of subscriptions has a proof too.
  bool has_periodic_summaries_ = false;

  Metric& count_gauge_ =
      context_.metrics.get_gauge("subscriptions", "Subscriptions of the cluster");
  Metric& failed_gauge_ = context_.metrics.get_gauge(
      "failed_subscriptions", "Subscriptions that cannot continue, because changes are missing");
};

}  // namespace tessdb
