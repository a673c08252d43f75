#pragma once

// The proposer of the Paxos instance that promotes a standby. `replies` are the standby's.

#include "cluster/standby/site_procedures.h"

namespace tessdb {

enum class PromotionKind : std::uint8_t { kFailover, kLossyFailover, kSwitchover };

struct PromotionRequest {
  PromotionKind kind = PromotionKind::kFailover;
  // Called once a majority is frozen. It succeeds when the primary takes no more writes.
  std::function<Status()> stop_primary;
  std::optional<FailoverTerm> term{};  // From an observer.
};

// Fails if a promotion of a standby that may still be following would fail. It changes nothing.
Status check_promotion(SiteClient& standby, const SiteReplies& replies, PromotionKind kind);

// Runs Paxos among the processes that have answered in `replies`.
Result<View> choose_promotion(const SiteProcedure& procedure, const SiteReplies& replies,
                              const PromotionRequest& request);

// Returns once the cluster has made an epoch of its own durable.
Result<Epoch> install_promotion(const SiteProcedure& procedure, const View& view,
                                const std::vector<NodeId>& nodes);

// Returns the view of a standby that is already promoted, or std::nullopt.
Result<std::optional<View>> find_promoted_view(const SiteReplies& replies);

}  // namespace tessdb
