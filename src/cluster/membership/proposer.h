#pragma once

#include "cluster/membership/messages.h"
#include "cluster/membership/quorum.h"
#include "protocol/actor.h"

namespace tessdb {

// One ballot of the Paxos instance that chooses the successor of a view. The caller decides when
// the responders of a phase are a quorum.
class ProposerRound {
 public:
  // Starts phase 1. `transport` and `view` must outlive the round. `has_proposed` tells whether an
  // earlier ballot of this proposer has reached phase 2.
  ProposerRound(Transport& transport, const View& view, Ballot ballot, bool has_proposed);

  // Ignores a vote for another instance, ballot or phase. Sends ProvisionalView as soon as the
  // votes allow it.
  void handle_vote(Member voter, ViewVote vote);
  // Starts phase 2. Precondition: a quorum has promised, and `proposal` equals get_prior_proposal()
  // if there is one.
  void propose(Proposal proposal);
  // Sends the request of the current phase to the voters that have not answered it.
  void send_requests(bool may_send_delta = false);

  [[nodiscard]] bool is_recovery() const { return request_.ballot.is_recovery; }
  // In phase 2, returns the voters that have synced the proposal.
  [[nodiscard]] const Responders& get_responders() const { return responders_; }
  // Returns true if the verified voters alone complete the current phase.
  [[nodiscard]] bool has_verified_quorum() const;
  // Returns the accepted proposal with the highest ballot among the promises.
  [[nodiscard]] const std::optional<AcceptedProposal>& get_prior_proposal() const { return prior_; }
  // Returns std::nullopt in phase 1.
  [[nodiscard]] const std::optional<Proposal>& get_proposal() const { return request_.proposal; }
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }
  // Returns the highest of this ballot and those that voters have preferred to it.
  [[nodiscard]] Ballot get_highest_ballot() const { return highest_ballot_; }

 private:
  void handle_promise(Member voter, ViewVote vote);
  void handle_acceptance(Member voter, bool is_synced);

  Transport& transport_;
  const View& view_;
  VoteRequest request_;
  Responders responders_;
  Responders memory_acceptors_;
  std::optional<AcceptedProposal> prior_;
  // Requires that no other ballot has reached phase 2: a recovery round that misses the provisional
  // view would adopt that ballot's proposal.
  bool may_send_provisional_view_;
  bool is_rejected_ = false;
  Ballot highest_ballot_;
};

}  // namespace tessdb
