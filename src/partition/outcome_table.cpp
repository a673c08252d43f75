#include "partition/outcome_table.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kSessionsFreedPerStep = 256;
// One session may use this fraction of the reply limit, so it cannot displace all others.
constexpr std::size_t kSessionShareDivisor = 4;

}  // namespace

template <typename Predicate>
void OutcomeTable::free_replies_while(SessionOutcomes& session, Predicate&& is_obsolete) {
  reply_bytes_ -= session.get_reply_bytes();
  session.free_replies_while(is_obsolete);
  reply_bytes_ += session.get_reply_bytes();
}

const SessionOutcomes* OutcomeTable::find_session(const SessionId& id) const {
  if (const auto active = active_sessions_.find(id); active != active_sessions_.end()) {
    return active->second;
  }
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second;
}

bool OutcomeTable::add_outcome(const OutcomeRecord& record, Epoch epoch) {
  const WriteIdentity& identity = record.identity;
  SessionOutcomes& session = activate_session(identity.session);
  if (session.has_outcome(identity.sequence)) {
    return false;
  }
  session.add_outcome(identity.sequence, record.is_committed);

  const std::size_t other_bytes = reply_bytes_ - session.get_reply_bytes();
  const std::size_t session_limit =
      std::min(reply_limit_bytes_ / kSessionShareDivisor,
               reply_limit_bytes_ - std::min(reply_limit_bytes_, other_bytes));
  session.retain_reply({identity.sequence, epoch, record.reply.bytes});
  session.free_replies_while([&](const RetainedReply& reply) {
    return reply.sequence < identity.acknowledged_below ||
           session.get_reply_bytes() > session_limit;
  });
  reply_bytes_ = other_bytes + session.get_reply_bytes();
  return true;
}

void OutcomeTable::remove_outcome(const SessionId& id, std::uint32_t sequence) {
  const auto entry = sessions_.find(id);
  entry->second.remove_outcome(sequence);
  if (entry->second.get_outcome_count() == 0) {
    erase_session(entry);
  }
}

void OutcomeTable::free_acknowledged_replies(const SessionId& id,
                                             std::uint32_t acknowledged_below) {
  if (const auto active = active_sessions_.find(id); active != active_sessions_.end()) {
    free_replies_while(*active->second, [&](const RetainedReply& reply) {
      return reply.sequence < acknowledged_below;
    });
  }
}

void OutcomeTable::free_replies_before(Epoch epoch) {
  erase_if(active_sessions_, [&](const auto& entry) {
    SessionOutcomes& session = *entry.second;
    free_replies_while(session, [&](const RetainedReply& reply) { return reply.epoch < epoch; });
    if (session.get_reply_bytes() > 0) {
      return false;
    }
    session.release_reply_buffer();
    return true;
  });
}

bool OutcomeTable::free_expired_sessions() {
  for (std::size_t count = 0; count < kSessionsFreedPerStep; ++count) {
    if (sessions_.empty() || !is_expired(sessions_.begin()->first)) {
      return false;
    }
    erase_session(sessions_.begin());
  }
  return true;
}

std::optional<SessionId> OutcomeTable::write_sessions(SessionId first, std::size_t target_bytes,
                                                      Buffer& output) const {
  const std::size_t start_size = output.size();
  for (auto entry = sessions_.lower_bound(std::max(first, SessionId{expiry_epoch_}));
       entry != sessions_.end(); ++entry) {
    if (output.size() - start_size > target_bytes) {
      return entry->first;
    }
    encode(output, entry->first, entry->second);
  }
  return std::nullopt;
}

Status OutcomeTable::install_sessions(ByteView encoded) {
  for (Decoder decoder(encoded); !decoder.get_remainder().empty();) {
    const auto id = decoder.read<SessionId>();
    auto installed = decoder.read<SessionOutcomes>();
    if (!decoder.is_ok()) {
      return make_error(ErrorCode::kCorruption, "malformed session in a piece of {} bytes",
                        encoded.size());
    }
    SessionOutcomes& session = activate_session(id);
    reply_bytes_ += installed.get_reply_bytes() - session.get_reply_bytes();
    session = std::move(installed);
  }
  return {};
}

void OutcomeTable::write_summary(Buffer& output) const {
  for (auto entry = sessions_.lower_bound({expiry_epoch_}); entry != sessions_.end(); ++entry) {
    encode(output, entry->first, entry->second.get_outcome_count(),
           entry->second.get_abort_count());
  }
}

SessionOutcomes& OutcomeTable::activate_session(const SessionId& id) {
  SessionOutcomes*& session = active_sessions_[id];
  if (session == nullptr) {
    session = &sessions_[id];
  }
  return *session;
}

void OutcomeTable::erase_session(SessionMap::iterator entry) {
  reply_bytes_ -= entry->second.get_reply_bytes();
  active_sessions_.erase(entry->first);
  sessions_.erase(entry);
}

}  // namespace tessdb
