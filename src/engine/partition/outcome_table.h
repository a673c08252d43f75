#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/partition/recent_commits.h"
#include "engine/partition/retained_replies.h"
#include "engine/partition/sequence_outcomes.h"
#include "engine/partition/session_archive.h"
#include "engine/records/state_records.h"

namespace tessdb {

// One session in a snapshot piece.
struct StoredSession {
  SessionId id;
  ByteView outcomes;  // An encoded SequenceOutcomes.
  // Encoded RetainedReply values, without a count. Those that no acknowledgement frees follow one
  // whose sequence is kKeepResultMarker.
  ByteView replies;
};

// The outcomes of the transactions whose home is one partition. Outcomes are a function of the
// log. A retained reply exists only with its outcome, but replicas may free it at different times.
//
// A session is active while it has retained replies. Any other one is archived in its encoded form,
// which is about 30 bytes for a client that wrote a few times, until its next write.
class OutcomeTable {
 public:
  explicit OutcomeTable(std::size_t reply_limit_bytes) : reply_limit_bytes_(reply_limit_bytes) {}

  [[nodiscard]] bool is_expired(const SessionId& id) const {
    return get_opening_epoch(id) < expiry_epoch_;
  }
  // Returns nullptr if the session is unknown or expired. The result is valid until the next call
  // of any method.
  [[nodiscard]] const SequenceOutcomes* find_session(const SessionId& id) const;
  // Precondition: the ID has an outcome. The result is valid until the table changes.
  [[nodiscard]] std::optional<RetainedReply> find_reply(const SessionId& id,
                                                        std::uint32_t sequence) const;
  [[nodiscard]] const RecentCommits& get_recent_commits() const { return recent_commits_; }
  void install_recent_commit(const RecentCommit& commit) { recent_commits_.add_commit(commit); }

  // Returns true if the client has acknowledged the reply of `identity`, or its session has no
  // retained reply. Precondition: the ID has an outcome.
  [[nodiscard]] bool is_reply_acknowledged(const WriteIdentity& identity) const {
    const ActiveSession* session = find_active_session(identity.session);
    return session == nullptr || (identity.sequence < session->acknowledged_below &&
                                  identity.acknowledged_below != kKeepResultMarker);
  }
  [[nodiscard]] std::size_t get_session_count() const { return archive_.get_session_count(); }
  [[nodiscard]] std::size_t get_active_session_count() const { return active_sessions_.size(); }
  [[nodiscard]] std::size_t get_archive_bytes() const {
    return archive_.get_allocated_bytes() + active_outcome_bytes_;
  }
  [[nodiscard]] std::size_t get_reply_bytes() const { return reply_bytes_; }

  // Returns false, without a change, if the ID has expired or already has an outcome.
  bool add_outcome(const OutcomeRecord& record, Epoch epoch);
  // Undoes an add_outcome that returned true, and removes its reply.
  void remove_outcome(const SessionId& id, std::uint32_t sequence);

  // Sets by how much the retained replies may grow from now on, through a small reply and through a
  // large one. The limit of the constructor applies too.
  void limit_reply_growth(std::size_t small_reply_bytes, std::size_t large_reply_bytes) {
    small_reply_limit_bytes_ = std::min(reply_limit_bytes_, reply_bytes_ + small_reply_bytes);
    large_reply_limit_bytes_ = std::min(reply_limit_bytes_, reply_bytes_ + large_reply_bytes);
  }
  void free_acknowledged_replies(const SessionId& id, std::uint32_t acknowledged_below);
  // Takes time linear in the number of active sessions.
  void free_replies_before(Epoch epoch);

  [[nodiscard]] Epoch get_expiry_epoch() const { return expiry_epoch_; }
  // Expired sessions stay in memory, so setting the previous epoch undoes the call.
  void set_expiry_epoch(Epoch epoch) {
    expiry_epoch_ = epoch;
    may_have_expired_sessions_ = true;
  }
  // Frees a bounded number of expired sessions. Returns true if more may remain.
  bool free_expired_sessions();

  // Appends the StoredSession values from `first` on, until about `target_bytes` are written.
  // Returns the session at which to continue, if any remains.
  std::optional<SessionId> write_sessions(SessionId first, std::size_t target_bytes,
                                          Buffer& output) const;
  // Returns an error unless install_sessions accepts `encoded`.
  static Status verify_sessions(ByteView encoded);
  // Adds or replaces the sessions in `encoded`, an output of write_sessions.
  Status install_sessions(ByteView encoded);
  // Appends each unexpired session that has outcomes, with its numbers of outcomes and aborts.
  void write_summary(Buffer& output) const;

 private:
  struct ActiveSession {
    [[nodiscard]] std::size_t get_reply_bytes() const {
      return replies.get_byte_count() + kept_replies.get_byte_count();
    }

    SequenceOutcomes outcomes;
    RetainedReplies replies;
    RetainedReplies kept_replies;  // Those with kKeepResultMarker.
    std::uint32_t acknowledged_below = 0;
    std::size_t outcome_bytes = 0;  // Of the last encoding and the later gaps.
  };

  [[nodiscard]] const ActiveSession* find_active_session(const SessionId& id) const;
  [[nodiscard]] const SequenceOutcomes& decode_archived_outcomes(ByteView encoded) const;
  ActiveSession& activate_session(const SessionId& id);
  void install_replies(ActiveSession& session, ByteView encoded);
  void erase_active_session(const SessionId& id);
  // Returns true if no reply is left. The outcomes are then archived, and the caller erases
  // `session`.
  template <typename Predicate>
  bool free_replies_while(const SessionId& id, ActiveSession& session, Predicate&& is_obsolete);

  std::size_t reply_limit_bytes_;
  std::size_t small_reply_limit_bytes_ = reply_limit_bytes_;
  std::size_t large_reply_limit_bytes_ = reply_limit_bytes_;
  std::size_t reply_bytes_ = 0;
  std::size_t active_outcome_bytes_ = 0;
  Epoch expiry_epoch_;
  bool may_have_expired_sessions_ = false;
  // Has every session. The value of an active one is empty.
  SessionArchive archive_;
  boost::unordered_flat_map<SessionId, std::unique_ptr<ActiveSession>> active_sessions_;
  RecentCommits recent_commits_;
  mutable SequenceOutcomes decoded_outcomes_;
};

}  // namespace tessdb
