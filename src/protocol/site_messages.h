#pragma once

// The requests with which an operator's tool creates, promotes and drops a standby.

#include <algorithm>
#include <optional>
#include <variant>

#include "protocol/frame.h"
#include "protocol/view.h"

namespace tessdb {

// What makes a process part of a standby. All its processes have the same, apart from the age of
// `primary_view`.
struct StandbyDescription {
  static constexpr bool kIsExtensible = true;
  PairingId pairing;
  Topology topology;        // The standby's nodes, with the primary's partitions.
  std::string primary_key;  // The primary's cluster key. Empty in a SiteReply.
  View primary_view;

  // Returns false until the primary's view names this standby, and after it has dropped it.
  [[nodiscard]] bool is_paired() const { return primary_view.site.pairing == pairing; }
  // Returns the number of processes whose votes protect an epoch or choose a promotion.
  [[nodiscard]] std::size_t get_majority() const {
    return topology.list_processes().size() / 2 + 1;
  }
};

// The synced vote of one standby process. A promotion is one Paxos instance.
struct StandbyVote {
  static constexpr bool kIsExtensible = true;
  PairingId pairing;
  Epoch watermark;  // A disk of every group has restored it. It stops at the first promise.
  std::uint64_t promised_ballot = 0;
  std::uint64_t accepted_ballot = 0;
  std::optional<View> accepted_view;
  FailoverTerm released_term;  // It promises nothing to the observer of this or an earlier term.
  // The highest term of the observers that it has made promises to. Absent after any other promise.
  std::optional<FailoverTerm> promised_term{};

  [[nodiscard]] bool is_frozen() const { return promised_ballot != 0; }
};

// The epochs that a disk restores in all its partitions, as ascending, inclusive ranges.
struct RestorableEpochs {
  std::vector<std::pair<Epoch, Epoch>> ranges;

  friend bool operator==(const RestorableEpochs&, const RestorableEpochs&) = default;

  [[nodiscard]] bool contains(Epoch epoch) const {
    return std::ranges::any_of(
        ranges, [&](const auto& range) { return range.first <= epoch && epoch <= range.second; });
  }
  [[nodiscard]] Epoch get_last() const { return ranges.empty() ? Epoch{} : ranges.back().second; }
};

struct QuerySite {};

// To any process. It saves `description` and restarts as a standby process, without its view.
struct BecomeStandby {
  StandbyDescription description;
  bool keeps_data = false;  // Its log is a prefix of the primary's, apart from lost epochs.
};

// To the processes of a primary. The reply does not wait for the view.
struct ChangeSite {
  SiteChange change;
};

// To the processes of a primary, which then refuse requests for good.
struct FencePrimary {
  PairingId pairing;
};

// The phases of a promotion, to the processes of a standby. The first two are answered once the
// vote is synced.
struct PreparePromotion {
  PairingId pairing;
  std::uint64_t ballot = 0;
  std::optional<FailoverTerm> term{};  // From an observer.
};

struct AcceptPromotion {
  PairingId pairing;
  std::uint64_t ballot = 0;
  View view;
};

struct InstallPromotion {
  View view;
};

using SiteCommand = std::variant<QuerySite, BecomeStandby, ChangeSite, FencePrimary,
                                 PreparePromotion, AcceptPromotion, InstallPromotion>;

// To a control thread; requires Role::kAdmin. Every command is idempotent.
struct SiteRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 52);
  std::uint64_t request_id = 0;
  SiteCommand command;
};

// The state of the process after the command.
struct SiteReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 53);
  std::uint64_t request_id = 0;
  Status status;
  Member process;
  Epoch protected_epoch;
  std::string reason;  // Why it does not serve or follow.

  // These describe a process with a view.
  std::optional<View> view;
  bool is_serving = false;
  bool is_fenced = false;
  Epoch durable_epoch;
  // During a switchover, once its workers have stopped answering: the last epoch of their commits.
  std::optional<Epoch> last_commit_epoch;

  // These describe a standby process.
  std::optional<StandbyDescription> standby;
  std::optional<StandbyVote> vote;  // Absent until a process that has lost its vote is admitted.
  RestorableEpochs restorable;
};

}  // namespace tessdb
