#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "partition/session_outcomes.h"
#include "partition/state_records.h"

namespace tessdb {

// The outcomes of the transactions whose home is one partition. Outcomes are a function of the
// log. Retained replies are a cache: replicas may free them at different times.
class OutcomeTable {
 public:
  explicit OutcomeTable(std::size_t reply_limit_bytes) : reply_limit_bytes_(reply_limit_bytes) {}

  [[nodiscard]] bool is_expired(const SessionId& id) const {
    return id.opening_epoch < expiry_epoch_;
  }
  // Returns nullptr if the session has no outcome. Precondition: it is not expired.
  [[nodiscard]] const SessionOutcomes* find_session(const SessionId& id) const;
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  [[nodiscard]] std::size_t get_reply_bytes() const { return reply_bytes_; }

  // Returns false, without a change, if the ID has an outcome, as it may during replay.
  bool add_outcome(const OutcomeRecord& record, Epoch epoch);
  // Undoes an add_outcome that returned true.
  void remove_outcome(const SessionId& id, std::uint32_t sequence);

  void free_acknowledged_replies(const SessionId& id, std::uint32_t acknowledged_below);
  // Takes time linear in the number of sessions that have written recently.
  void free_replies_before(Epoch epoch);

  [[nodiscard]] Epoch get_expiry_epoch() const { return expiry_epoch_; }
  // Expired sessions stay in memory, so setting the previous epoch undoes the call.
  void set_expiry_epoch(Epoch epoch) { expiry_epoch_ = epoch; }
  // Frees a bounded number of expired sessions. Returns true if more may remain.
  bool free_expired_sessions();

  // Appends whole sessions from `first` on, until about `target_bytes` are written. Returns the
  // session at which to continue, if any remains.
  std::optional<SessionId> write_sessions(SessionId first, std::size_t target_bytes,
                                          Buffer& output) const;
  // Adds or replaces the sessions in `encoded`, an output of write_sessions.
  Status install_sessions(ByteView encoded);
  // Appends each unexpired session with its numbers of outcomes and aborts.
  void write_summary(Buffer& output) const;

 private:
  using SessionMap = std::map<SessionId, SessionOutcomes>;

  SessionOutcomes& activate_session(const SessionId& id);
  void erase_session(SessionMap::iterator entry);
  template <typename Predicate>
  void free_replies_while(SessionOutcomes& session, Predicate&& is_obsolete);

  std::size_t reply_limit_bytes_;
  std::size_t reply_bytes_ = 0;
  Epoch expiry_epoch_;
  SessionMap sessions_;  // Ordered by opening epoch.
  // The sessions that have written recently, including all that have replies.
  boost::unordered_flat_map<SessionId, SessionOutcomes*> active_sessions_;
};

}  // namespace tessdb
