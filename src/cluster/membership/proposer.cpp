#include "cluster/membership/proposer.h"

#include "cluster/membership/view_delta.h"

namespace tessdb {

ProposerRound::ProposerRound(Transport& transport, const View& view, Ballot ballot,
                             bool has_proposed)
    : transport_(transport),
      view_(view),
      request_{get_instance(view), ballot},
      responders_(view.topology),
      memory_acceptors_(view.topology),
      may_send_provisional_view_(!has_proposed && !ballot.is_recovery),
      highest_ballot_(ballot) {
  send_requests();
}

void ProposerRound::handle_vote(Member voter, ViewVote vote) {
  if (vote.instance != request_.instance || vote.ballot != request_.ballot ||
      (vote.accepted && !is_well_formed(vote.accepted->proposal.view))) {
    return;
  }
  if (vote.kind == ViewVoteKind::kRejected) {
    is_rejected_ = true;
    highest_ballot_ = std::max(highest_ballot_, vote.promised);
  } else if (vote.kind == ViewVoteKind::kAccepted || vote.kind == ViewVoteKind::kAcceptedInMemory) {
    handle_acceptance(voter, vote.kind == ViewVoteKind::kAccepted);
  } else if (!request_.proposal) {
    handle_promise(voter, std::move(vote));
  }
}

// An unsynced promise is no part of a quorum. Its proposal is safe to adopt all the same, because
// it was safe at its own ballot, and the quorum has accepted no higher one.
void ProposerRound::handle_promise(Member voter, ViewVote vote) {
  if (vote.kind == ViewVoteKind::kPromised) {
    responders_.add_process(view_, voter);
  }
  may_send_provisional_view_ &= !vote.is_contested;
  if (vote.accepted && (!prior_ || prior_->ballot < vote.accepted->ballot)) {
    prior_ = std::move(vote.accepted);
  }
}

void ProposerRound::handle_acceptance(Member voter, bool is_synced) {
  if (!request_.proposal) {
    return;
  }
  memory_acceptors_.add_process(view_, voter);
  if (is_synced) {
    responders_.add_process(view_, voter);
  }
  if (may_send_provisional_view_ && is_provisional_quorum(view_, memory_acceptors_.verified)) {
    may_send_provisional_view_ = false;
    ViewBroadcast message(view_, ProvisionalView{request_.proposal->view});
    for (const Member receiver : list_voters(view_)) {
      message.send_to(transport_, receiver.node, /*has_base=*/true);
    }
  }
}

void ProposerRound::propose(Proposal proposal) {
  TESSDB_CHECK(!request_.proposal, "the ballot already has a proposal");
  TESSDB_CHECK(!prior_ || prior_->proposal.view == proposal.view,
               "view {} differs from the accepted proposal", proposal.view.number);
  TESSDB_CHECK(prior_ || proposal.view.number > view_.number, "view {} does not follow view {}",
               proposal.view.number, view_.number);
  may_send_provisional_view_ &= can_be_provisional(view_, proposal.view);
  request_.proposal = std::move(proposal);
  responders_ = Responders(view_.topology);
  send_requests(/*may_send_delta=*/true);
}

// The second condition does without a stalled disk that belongs to every quorum. The disk of a
// restarted voter shows the proposal to a recovery round like any other.
bool ProposerRound::has_verified_quorum() const {
  NodeSet synced;
  std::ranges::transform(responders_.verified, responders_.unverified, std::back_inserter(synced),
                         std::logical_or());
  return is_quorum(view_, responders_.verified) ||
         (is_quorum(view_, memory_acceptors_.verified) &&
          is_visible_to_every_recovery(view_, memory_acceptors_.verified, synced));
}

void ProposerRound::send_requests(bool may_send_delta) {
  ViewBroadcast request(view_, request_);
  for (const Member voter : list_voters(view_)) {
    if (!responders_.contains(voter.node)) {
      request.send_to(transport_, voter.node, may_send_delta);
    }
  }
}

}  // namespace tessdb
