#include "membership/proposer.h"

namespace tessdb {

ProposerRound::ProposerRound(Transport& transport, const View& view, Ballot ballot)
    : transport_(transport),
      view_(view),
      request_{get_instance(view), ballot},
      responders_(view.topology),
      highest_round_(ballot.round) {
  send_requests();
}

void ProposerRound::handle_vote(Member voter, ViewVote vote) {
  if (vote.instance != request_.instance || vote.ballot != request_.ballot ||
      (vote.accepted && !is_well_formed(vote.accepted->proposal.view))) {
    return;
  }
  if (vote.kind == ViewVoteKind::kRejected) {
    is_rejected_ = true;
    highest_round_ = std::max(highest_round_, vote.promised.round);
    return;
  }
  if (vote.kind != (request_.proposal ? ViewVoteKind::kAccepted : ViewVoteKind::kPromised)) {
    return;
  }
  responders_.add_process(view_, voter);
  if (vote.accepted && (!prior_ || prior_->ballot < vote.accepted->ballot)) {
    prior_ = std::move(vote.accepted);
  }
}

void ProposerRound::propose(Proposal proposal) {
  request_.proposal = std::move(proposal);
  responders_ = Responders(view_.topology);
  send_requests();
}

void ProposerRound::send_requests() {
  for (const Member voter : list_voters(view_)) {
    if (!responders_.contains(voter.node)) {
      transport_.send(get_control_endpoint(voter.node), request_);
    }
  }
}

}  // namespace tessdb
