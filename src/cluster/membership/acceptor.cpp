#include "cluster/membership/acceptor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/quorum.h"

namespace tessdb {
namespace {

// A view can name an older incarnation only if the process restarted this often without a vote.
constexpr std::size_t kMaxIncarnationCount = 32;

}  // namespace

void Acceptor::handle_message(const Message& message, TimePoint now) {
  dispatch_message<VoteRequest>(
      message, [&](VoteRequest& request) { handle_request(request, message.sender.node, now); });
  dispatch_message<EpochAnnouncement>(message, [&](const EpochAnnouncement& announcement) {
    record_watermark(announcement.watermark);
  });
  if (message.sender == Endpoint{context_.self.node, kVoterStoreActor}) {
    dispatch_message<VoterStateLoaded>(
        message, [&](VoterStateLoaded& loaded) { handle_loaded(loaded, now); });
    dispatch_message<VoterStateSaved>(
        message, [&](const VoterStateSaved& saved) { handle_saved(saved.status, now); });
  }
}

TimePoint Acceptor::poll(TimePoint now) {
  if (is_loaded_) {
    vote_mirror_.repair_file(state_, now);
  }
  if (is_store_busy_ || (is_loaded_ && !is_dirty_)) {
    return kNever;
  }
  if (now < retry_time_) {
    return retry_time_;
  }
  is_store_busy_ = true;
  const Endpoint store{context_.self.node, kVoterStoreActor};
  first_save_time_ = std::min(first_save_time_, now);
  if (is_loaded_) {
    is_dirty_ = false;
    saving_view_ = state_.chosen ? state_.chosen->view.number : ViewNumber{};
    saving_votes_ = std::exchange(unsaved_votes_, {});
    saving_watermark_ =
        std::exchange(needs_confirmation_, false) ? std::optional(state_.watermark) : std::nullopt;
    context_.transport.send(store, SaveVoterState{state_});
  } else {
    context_.transport.send(store, LoadVoterState{});
  }
  return kNever;
}

void Acceptor::record_chosen(Proposal chosen) {
  TESSDB_CHECK(is_ready_);
  TESSDB_CHECK(!state_.chosen || chosen.view.number > state_.chosen->view.number,
               "view {} does not follow the chosen view", chosen.view.number);
  state_.chosen = std::move(chosen);
  state_.promised = {};
  state_.accepted.reset();
  is_contested_ = false;
  reserved_until_ = TimePoint::min();
  unsaved_votes_.clear();
  record_change();
}

void Acceptor::record_change() {
  is_dirty_ = true;
  vote_mirror_.write_state(state_);
}

void Acceptor::stop_voting() {
  if (is_ready_ &&
      std::exchange(state_.stopped_incarnation, context_.incarnation) != context_.incarnation) {
    record_change();
  }
}

void Acceptor::record_exit(ExitRecord record) {
  // The state keeps those that a view may list.
  std::erase_if(record.incarnations, [&](Incarnation incarnation) {
    return std::ranges::count(state_.incarnations, incarnation) == 0;
  });
  state_.exit_record = std::move(record);
  record_change();
}

bool Acceptor::is_voter() const {
  const Member* voter =
      state_.chosen ? find_voter(state_.chosen->view, context_.self.node) : nullptr;
  return voter != nullptr && std::ranges::count(state_.incarnations, voter->incarnation) > 0;
}

bool Acceptor::has_stopped_voter() const {
  return is_voter() &&
         has_stopped(find_voter(state_.chosen.value().view, context_.self.node)->incarnation);
}

bool Acceptor::has_replaced_disk() const {
  const Member* replica =
      state_.chosen ? find_last_replica(state_.chosen->view, context_.self.node) : nullptr;
  return replica != nullptr && std::ranges::count(state_.incarnations, replica->incarnation) == 0;
}

void Acceptor::handle_loaded(VoterStateLoaded& loaded, TimePoint now) {
  if (loaded.status.get_code() == ErrorCode::kFailedPrecondition) {
    context_.process.request_exit(loaded.status);
    return;
  }
  record_disk_status(loaded.status, now);
  if (loaded.status.is_ok()) {
    state_ = std::move(loaded.state);
    add_own_incarnation();
    is_loaded_ = true;
    record_change();
  }
}

void Acceptor::handle_saved(const Status& status, TimePoint now) {
  record_disk_status(status, now);
  const std::map<NodeId, ViewVote> votes = std::exchange(saving_votes_, {});
  if (!status.is_ok()) {
    is_dirty_ = true;
    return;
  }
  is_ready_ = true;
  first_save_time_ = kNever;
  saved_view_ = saving_view_;
  for (const auto& [proposer, vote] : votes) {
    context_.transport.send(get_control_endpoint(proposer), vote);
  }
  if (saving_watermark_) {
    context_.transport.send(get_control_endpoint(state_.chosen->view.leader),
                            WatermarkConfirmation{*saving_watermark_});
  }
}

void Acceptor::record_disk_status(const Status& status, TimePoint now) {
  is_store_busy_ = false;
  if (!status.is_ok()) {
    if (disk_status_.is_ok()) {
      spdlog::error("cannot vote until the voter state is accessible: {}", status);
    }
    context_.metrics
        .get_counter("voter_store_errors_total", "Failed reads and writes of the voter state")
        .add();
    retry_time_ = now + kProposalTimeout;
  }
  disk_status_ = status;
}

void Acceptor::add_own_incarnation() {
  std::vector<Incarnation>& incarnations = state_.incarnations;
  if (incarnations.size() >= kMaxIncarnationCount) {
    const auto is_in_view = [&](Incarnation incarnation) {
      return state_.chosen &&
             std::ranges::any_of(std::array{find_voter, find_last_replica}, [&](auto find_process) {
               const Member* process = find_process(state_.chosen->view, context_.self.node);
               return process != nullptr && process->incarnation == incarnation;
             });
    };
    incarnations.erase(std::ranges::find_if_not(incarnations, is_in_view));
  }
  incarnations.push_back(context_.incarnation);
}

void Acceptor::record_watermark(Epoch watermark) {
  if (state_.chosen) {
    state_.watermark = std::max(state_.watermark, watermark);
    needs_confirmation_ = is_dirty_ = true;
  }
}

void Acceptor::handle_request(VoteRequest& request, NodeId proposer, TimePoint now) {
  if (!is_ready_ || !is_voter() || has_stopped(context_.incarnation) ||
      request.instance != get_instance(state_.chosen->view) ||
      (request.proposal && !is_well_formed(request.proposal->view))) {
    return;
  }
  ViewVote vote{request.instance, request.ballot, ViewVoteKind::kRejected, state_.promised};
  if (request.ballot < state_.promised || is_reserved_for_other_proposer(request, now)) {
    context_.transport.send(get_control_endpoint(proposer), vote);
    return;
  }
  record_promise(request.ballot, now);
  if (request.proposal) {
    if (!state_.accepted || state_.accepted->ballot != request.ballot) {
      state_.accepted = {request.ballot, std::move(*request.proposal)};
      record_change();
    }
    vote.kind = ViewVoteKind::kAcceptedInMemory;
    context_.transport.send(get_control_endpoint(proposer), vote);
    vote.kind = ViewVoteKind::kAccepted;
  } else {
    vote.accepted = state_.accepted;
    vote.is_contested = is_contested_;
    if (request.ballot.is_recovery && vote.accepted) {
      vote.kind = ViewVoteKind::kPromisedInMemory;
      context_.transport.send(get_control_endpoint(proposer), vote);
    }
    vote.kind = ViewVoteKind::kPromised;
  }
  if (request.proposal || request.ballot.is_recovery) {
    send_after_sync(proposer, std::move(vote));
  } else {
    context_.transport.send(get_control_endpoint(proposer), vote);
  }
}

void Acceptor::record_promise(Ballot ballot, TimePoint now) {
  TESSDB_CHECK(ballot >= state_.promised, "round {} is below the promised round {}", ballot.round,
               state_.promised.round);
  if (ballot.proposer != state_.promised.proposer) {
    reserved_until_ = now + kProposalTimeout;
    is_contested_ |= state_.promised != Ballot{};
  }
  if (std::exchange(state_.promised, ballot) != ballot) {
    is_dirty_ |= ballot.is_recovery;
    vote_mirror_.write_state(state_);
  }
}

void Acceptor::send_after_sync(NodeId proposer, ViewVote vote) {
  if (is_dirty_ || is_store_busy_) {
    (is_dirty_ ? unsaved_votes_ : saving_votes_)[proposer] = std::move(vote);
  } else {
    context_.transport.send(get_control_endpoint(proposer), vote);
  }
}

// The two sides of a split cannot hear each other, so only the arbitrator can keep their proposers
// from preempting each other.
bool Acceptor::is_reserved_for_other_proposer(const VoteRequest& request, TimePoint now) const {
  return context_.self.node == kArbitratorId && !request.proposal && now < reserved_until_ &&
         request.ballot.proposer != state_.promised.proposer;
}

}  // namespace tessdb
