#pragma once

#include "membership/messages.h"
#include "membership/quorum.h"
#include "protocol/actor.h"

namespace tessdb {

// One ballot of the Paxos instance that chooses the successor of a view. The caller decides when
// the responders of a phase are a quorum.
class ProposerRound {
 public:
  // Starts phase 1. `transport` and `view` must outlive the round.
  ProposerRound(Transport& transport, const View& view, Ballot ballot);

  // Ignores a vote for another instance, ballot or phase.
  void handle_vote(Member voter, ViewVote vote);
  // Starts phase 2. Precondition: a quorum has promised, and `proposal` equals get_prior_proposal()
  // if there is one.
  void propose(Proposal proposal);
  // Sends the request of the current phase to the voters that have not answered it.
  void send_requests();

  [[nodiscard]] const Responders& get_responders() const { return responders_; }
  // Returns the accepted proposal with the highest ballot among the promises.
  [[nodiscard]] const std::optional<AcceptedProposal>& get_prior_proposal() const { return prior_; }
  // Returns std::nullopt in phase 1.
  [[nodiscard]] const std::optional<Proposal>& get_proposal() const { return request_.proposal; }
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }
  // Returns the highest round of this ballot and of those that voters have preferred to it.
  [[nodiscard]] std::uint64_t get_highest_round() const { return highest_round_; }

 private:
  Transport& transport_;
  const View& view_;
  VoteRequest request_;
  Responders responders_;
  std::optional<AcceptedProposal> prior_;
  bool is_rejected_ = false;
  std::uint64_t highest_round_;
};

}  // namespace tessdb
