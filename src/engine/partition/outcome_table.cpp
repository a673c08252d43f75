#include "engine/partition/outcome_table.h"

#include "common/errors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr std::size_t kPagesFreedPerStep = 16;
// One session may use this fraction of the reply limit, so it cannot displace all others.
constexpr std::size_t kSessionShareDivisor = 4;
constexpr std::size_t kMaxSmallReplySize = kKiB;

// The limits count only the contents of `replies`, which had `peak_bytes` before some were freed.
void release_excess_capacity(RetainedReplies& replies, std::size_t peak_bytes) {
  constexpr std::size_t kMaxExcessBytes = 64 * kKiB;
  if (peak_bytes > 4 * replies.get_byte_count() + kMaxExcessBytes) [[unlikely]] {
    replies = RetainedReplies(replies.get_encoding());
  }
}

}  // namespace

template <typename Predicate>
bool OutcomeTable::free_replies_while(const SessionId& id, ActiveSession& session,
                                      Predicate&& is_obsolete) {
  const std::size_t peak_bytes = session.replies.get_byte_count();
  reply_bytes_ -= peak_bytes;
  session.replies.free_replies_while(is_obsolete);
  release_excess_capacity(session.replies, peak_bytes);
  reply_bytes_ += session.replies.get_byte_count();
  if (session.get_reply_bytes() > 0) {
    return false;
  }
  active_outcome_bytes_ -= session.outcome_bytes;
  archive_.put_value(id, encode_to_string(session.outcomes));
  return true;
}

const SequenceOutcomes* OutcomeTable::find_session(const SessionId& id) const {
  if (is_expired(id)) [[unlikely]] {
    return nullptr;
  }
  if (const ActiveSession* session = find_active_session(id)) [[likely]] {
    return &session->outcomes;
  }
  const std::optional<ByteView> archived = archive_.find_value(id);
  return archived ? &decode_archived_outcomes(*archived) : nullptr;
}

std::optional<RetainedReply> OutcomeTable::find_reply(const SessionId& id,
                                                      std::uint32_t sequence) const {
  const ActiveSession* session = find_active_session(id);
  if (session == nullptr) {
    return std::nullopt;
  }
  const std::optional<RetainedReply> kept = session->kept_replies.find_reply(sequence);
  return kept ? kept : session->replies.find_reply(sequence);
}

bool OutcomeTable::add_outcome(const OutcomeRecord& record, Epoch epoch) {
  const WriteIdentity& identity = record.identity;
  // A handed-off transaction can end after its session has expired. That session may be freed at
  // any time, so the outcome could not be undone.
  if (is_expired(identity.session)) [[unlikely]] {
    return false;
  }
  ActiveSession& session = activate_session(identity.session);
  const std::optional<bool> earlier_outcome = session.outcomes.find_outcome(identity.sequence);
  // A snapshot's sessions are newer than its recent commits, so a replay adds only to the latter.
  if (record.is_committed && earlier_outcome.value_or(true)) {
    recent_commits_.add_commit(
        {identity.session.nonce, epoch.number, epoch.generation, identity.sequence});
  }
  if (earlier_outcome.has_value()) {
    return false;
  }
  const std::size_t gap_bytes =
      session.outcomes.add_outcome(identity.sequence, record.is_committed);
  if (gap_bytes > 0 && session.outcome_bytes < kMaxSequence / 8) [[unlikely]] {
    session.outcome_bytes += gap_bytes;
    active_outcome_bytes_ += gap_bytes;
  }

  const bool is_kept = identity.acknowledged_below == kKeepResultMarker;
  const std::uint32_t acknowledged_below = is_kept ? 0 : identity.acknowledged_below;
  RetainedReplies& replies = is_kept ? session.kept_replies : session.replies;
  const std::size_t other_bytes = reply_bytes_ - replies.get_byte_count();
  const std::size_t limit_bytes = record.reply.bytes.size() > kMaxSmallReplySize
                                      ? large_reply_limit_bytes_
                                      : small_reply_limit_bytes_;
  const std::size_t session_limit = std::min(reply_limit_bytes_ / kSessionShareDivisor,
                                             limit_bytes - std::min(limit_bytes, other_bytes));
  if (!record.reply.bytes.empty()) {
    replies.add_reply({identity.sequence, epoch, record.reply.bytes});
  }
  session.acknowledged_below = std::max(session.acknowledged_below, acknowledged_below);
  const std::size_t peak_bytes = replies.get_byte_count();
  replies.free_replies_while([&](const RetainedReply& reply) {
    return reply.sequence < acknowledged_below || replies.get_byte_count() > session_limit;
  });
  release_excess_capacity(replies, peak_bytes);
  reply_bytes_ = other_bytes + replies.get_byte_count();
  return true;
}

void OutcomeTable::remove_outcome(const SessionId& id, std::uint32_t sequence) {
  ActiveSession& session = activate_session(id);
  session.outcomes.remove_outcome(sequence);
  recent_commits_.remove_newest_commit(id, sequence);
  reply_bytes_ -= session.get_reply_bytes();
  session.replies.erase_reply(sequence);
  session.kept_replies.erase_reply(sequence);
  reply_bytes_ += session.get_reply_bytes();
}

void OutcomeTable::free_acknowledged_replies(const SessionId& id,
                                             std::uint32_t acknowledged_below) {
  const auto entry = active_sessions_.find(id);
  if (entry != active_sessions_.end() &&
      free_replies_while(id, *entry->second, [&](const RetainedReply& reply) {
        return reply.sequence < acknowledged_below;
      })) {
    active_sessions_.erase(entry);
  }
}

void OutcomeTable::free_replies_before(Epoch epoch) {
  erase_if(active_sessions_, [&](const auto& entry) {
    const auto is_obsolete = [&](const RetainedReply& reply) { return reply.epoch < epoch; };
    RetainedReplies& kept_replies = entry.second->kept_replies;
    const std::size_t peak_bytes = kept_replies.get_byte_count();
    kept_replies.free_replies_while(is_obsolete);
    release_excess_capacity(kept_replies, peak_bytes);
    reply_bytes_ -= peak_bytes - kept_replies.get_byte_count();
    return free_replies_while(entry.first, *entry.second, is_obsolete);
  });
}

bool OutcomeTable::free_expired_sessions() {
  for (std::size_t count = 0; may_have_expired_sessions_ && count < kPagesFreedPerStep; ++count) {
    const std::vector<SessionId> ids = archive_.erase_first_page_before(expiry_epoch_);
    may_have_expired_sessions_ = !ids.empty();
    for (const SessionId& id : ids) {
      erase_active_session(id);
    }
  }
  return may_have_expired_sessions_;
}

std::optional<SessionId> OutcomeTable::write_sessions(SessionId first, std::size_t target_bytes,
                                                      Buffer& output) const {
  const std::size_t start_size = output.size();
  std::optional<SessionId> next_session;
  archive_.visit_sessions(
      std::max(first, SessionId{expiry_epoch_}, SessionOrder()),
      [&](const SessionId& id, ByteView archived) {
        if (output.size() - start_size > target_bytes) {
          next_session = id;
        } else if (const ActiveSession* session = find_active_session(id)) {
          std::string replies(session->replies.get_encoding());
          if (const ByteView kept = session->kept_replies.get_encoding(); !kept.empty()) {
            replies += encode_to_string(RetainedReply{kKeepResultMarker}, TrailingBytes{kept});
          }
          encode(output, StoredSession{id, encode_to_string(session->outcomes), replies});
        } else {
          encode(output, StoredSession{id, archived});
        }
        return !next_session;
      });
  return next_session;
}

Status OutcomeTable::verify_sessions(ByteView encoded) {
  bool are_sessions_valid = true;
  const bool is_complete = visit_encoded<StoredSession>(encoded, [&](const StoredSession& session) {
    are_sessions_valid &= decode<SequenceOutcomes>(session.outcomes).has_value() &&
                          visit_encoded<RetainedReply>(session.replies, [](const auto&) {});
  });
  return is_complete && are_sessions_valid
             ? Status()
             : make_error(ErrorCode::kCorruption, "malformed session in a piece of {} bytes",
                          encoded.size());
}

Status OutcomeTable::install_sessions(ByteView encoded) {
  TESSDB_RETURN_IF_ERROR(verify_sessions(encoded));
  may_have_expired_sessions_ = true;
  visit_encoded<StoredSession>(encoded, [&](const StoredSession& stored) {
    erase_active_session(stored.id);
    archive_.put_value(stored.id, stored.outcomes);
    if (!stored.replies.empty()) {
      install_replies(activate_session(stored.id), stored.replies);
    }
  });
  return {};
}

// Releases up to 0.5.0 also stored the replies of undone outcomes. The sequence of such a reply has
// no outcome, or a later reply.
void OutcomeTable::install_replies(ActiveSession& session, ByteView encoded) {
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> remaining_counts;
  visit_encoded<RetainedReply>(
      encoded, [&](const RetainedReply& reply) { ++remaining_counts[reply.sequence]; });
  RetainedReplies* replies = &session.replies;
  visit_encoded<RetainedReply>(encoded, [&](const RetainedReply& reply) {
    if (reply.sequence == kKeepResultMarker) {
      replies = &session.kept_replies;
    } else if (--remaining_counts[reply.sequence] == 0 &&
               session.outcomes.find_outcome(reply.sequence).has_value()) {
      replies->add_reply(reply);
    }
  });
  reply_bytes_ += session.get_reply_bytes();
}

void OutcomeTable::write_summary(Buffer& output) const {
  archive_.visit_sessions({expiry_epoch_}, [&](const SessionId& id, ByteView archived) {
    const ActiveSession* session = find_active_session(id);
    const SequenceOutcomes& outcomes =
        session != nullptr ? session->outcomes : decode_archived_outcomes(archived);
    // A revocation can leave a session without outcomes on one replica only.
    if (const std::uint64_t outcome_count = outcomes.count_outcomes(); outcome_count > 0) {
      encode(output, id, outcome_count, outcomes.count_aborts());
    }
    return true;
  });
}

const OutcomeTable::ActiveSession* OutcomeTable::find_active_session(const SessionId& id) const {
  const auto entry = active_sessions_.find(id);
  return entry != active_sessions_.end() ? entry->second.get() : nullptr;
}

const SequenceOutcomes& OutcomeTable::decode_archived_outcomes(ByteView encoded) const {
  Decoder decoder(encoded);
  decoder.read_into(decoded_outcomes_);
  TESSDB_CHECK(decoder.is_complete(), "malformed archived session of {} bytes", encoded.size());
  return decoded_outcomes_;
}

OutcomeTable::ActiveSession& OutcomeTable::activate_session(const SessionId& id) {
  std::unique_ptr<ActiveSession>& session = active_sessions_[id];
  if (session == nullptr) [[unlikely]] {
    session = std::make_unique<ActiveSession>();
    if (const std::optional<ByteView> archived = archive_.find_value(id)) {
      session->outcomes = decode_archived_outcomes(*archived);
      session->outcome_bytes = archived->size();
      active_outcome_bytes_ += archived->size();
    }
    archive_.put_value(id, {});
  }
  return *session;
}

void OutcomeTable::erase_active_session(const SessionId& id) {
  if (const ActiveSession* session = find_active_session(id)) {
    reply_bytes_ -= session->get_reply_bytes();
    active_outcome_bytes_ -= session->outcome_bytes;
    active_sessions_.erase(id);
  }
}

}  // namespace tessdb
