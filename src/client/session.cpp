#include "client/session.h"

#include "protocol/client_messages.h"
#include "protocol/session_tag.h"

namespace tessdb {

TransactionId WriteSession::create_id(PartitionId home) {
  Home& state = homes_[home.value];
  const std::uint32_t sequence = state.first_unfinished + state.window.size();
  if (state.window.full()) {
    state.window.set_capacity(std::max<std::size_t>(16, 2 * state.window.size()));
  }
  state.window.push_back(SequenceState::kCreated);
  is_closed_ |= sequence == kMaxSequence;
  return {id_, home, sequence};
}

bool WriteSession::start_transaction(const TransactionId& id) {
  if (id.home.value >= homes_.size()) {
    return false;
  }
  Home& home = homes_[id.home.value];
  const std::uint32_t offset = id.sequence - home.first_unfinished;
  if (offset >= home.window.size() || home.window[offset] != SequenceState::kCreated) {
    return false;
  }
  home.window[offset] = SequenceState::kStarted;
  return true;
}

void WriteSession::finish_transaction(const TransactionId& id) {
  Home& home = homes_[id.home.value];
  home.window[id.sequence - home.first_unfinished] = SequenceState::kFinished;
  while (!home.window.empty() && home.window.front() == SequenceState::kFinished) {
    home.window.pop_front();
    ++home.first_unfinished;
  }
  if (!delays_acknowledgements_) {
    home.releasable_below = home.next_releasable_below = home.first_unfinished;
  }
}

void WriteSession::advance_acknowledgement_delay() {
  for (Home& home : homes_) {
    home.releasable_below = std::exchange(home.next_releasable_below, home.first_unfinished);
  }
}

bool WriteSession::is_holding_back() const {
  return std::ranges::any_of(
      homes_, [](const Home& home) { return home.releasable_below < home.first_unfinished; });
}

void WriteSession::mark_unused(const TransactionId& id) {
  Home& home = homes_[id.home.value];
  home.window[id.sequence - home.first_unfinished] = SequenceState::kCreated;
}

std::uint32_t WriteSession::take_acknowledgement(PartitionId home) {
  Home& state = homes_[home.value];
  state.acknowledged_below = state.releasable_below;
  state.is_idle = false;
  return state.acknowledged_below;
}

bool WriteSession::has_new_acknowledgement(PartitionId home) const {
  return homes_[home.value].acknowledged_below < homes_[home.value].releasable_below;
}

bool SessionManager::uses_owner_tags() const {
  return views_.get_view().value().active_version >= kOwnerTagVersion &&
         context_.latest_epoch.generation <= kMaxTaggedGeneration;
}

bool SessionManager::is_usable(const WriteSession& session) const {
  return !session.is_closed() &&
         get_opening_epoch(session.get_id()).generation >= context_.latest_epoch.generation &&
         context_.now - session.get_opening_time() < kSessionLifetime &&
         has_owner_tag(session.get_id()) == uses_owner_tags();
}

const LocalPointer<WriteSession>& SessionManager::get_open_session(SessionKind kind,
                                                                   SessionOwner owner) {
  const auto entry = open_sessions_.find({kind, owner});
  return entry != open_sessions_.end() && is_usable(*entry->second) ? entry->second
                                                                    : open_session(kind, owner);
}

const LocalPointer<WriteSession>& SessionManager::open_session(SessionKind kind,
                                                               SessionOwner owner) {
  std::erase_if(open_sessions_, [this](const auto& entry) { return !is_usable(*entry.second); });
  std::erase_if(sessions_, [this](const LocalPointer<WriteSession>& old_session) {
    return old_session.local_use_count() == 1 &&
           context_.now - old_session->get_opening_time() >= 2 * kSessionLifetime;
  });
  const SessionId id{context_.latest_epoch,
                     make_session_nonce(context_.cluster_id, context_.random())};
  sessions_.push_back(boost::make_local_shared<WriteSession>(
      uses_owner_tags() ? add_owner_tag(id, owner != 0 ? owner : context_.user) : id, context_.now,
      router_.get_partition_count(), kind == SessionKind::kApplication));
  return open_sessions_[{kind, owner}] = sessions_.back();
}

LocalPointer<WriteSession> SessionManager::find_session(const SessionId& id) const {
  const auto session = std::ranges::find(sessions_, id, &WriteSession::get_id);
  return session != sessions_.end() ? *session : nullptr;
}

void SessionManager::finish_transaction(WriteSession& session, const TransactionId& id) {
  session.finish_transaction(id);
  next_poll_time_ = std::min(next_poll_time_, context_.now + kAcknowledgementInterval);
}

TimePoint SessionManager::poll() {
  if (context_.now >= next_poll_time_ || context_.is_closing()) {
    next_poll_time_ = kNever;
    for (const LocalPointer<WriteSession>& session : sessions_) {
      // A client that is destroyed has not crashed, so it holds nothing back.
      for (int count = context_.is_closing() ? 2 : 1; count > 0; --count) {
        session->advance_acknowledgement_delay();
      }
      if (session->is_holding_back()) {
        next_poll_time_ = context_.now + kAcknowledgementInterval;
      }
      send_acknowledgements(*session);
    }
  }
  return next_poll_time_;
}

// A lost acknowledgement is harmless: the home also frees results after a bounded time.
void SessionManager::send_acknowledgements(WriteSession& session) {
  for (PartitionId home; home.value < router_.get_partition_count(); ++home.value) {
    const WorkerLink* link = router_.get_route(home).link;
    if (link == nullptr || !session.has_new_acknowledgement(home)) {
      continue;
    }
    // A write carries the acknowledgement, so only a home without writes needs a packet for it.
    if (session.mark_idle(home) || context_.is_closing()) {
      context_.transport.send(
          link->endpoint,
          AcknowledgeResults{home, session.get_id(), session.take_acknowledgement(home)},
          context_.is_closing() ? Urgency::kImmediate : Urgency::kDeferred);
    } else {
      next_poll_time_ = context_.now + kAcknowledgementInterval;
    }
  }
}

}  // namespace tessdb
