#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <memory>
#include <vector>

#include "client/router.h"

namespace tessdb {

// Assigns dense sequence numbers for each home, and tracks which of them may still be sent.
class WriteSession {
 public:
  WriteSession(SessionId id, TimePoint opening_time, std::size_t partition_count,
               bool delays_acknowledgements)
      : id_(id),
        opening_time_(opening_time),
        homes_(partition_count),
        delays_acknowledgements_(delays_acknowledgements) {}

  [[nodiscard]] const SessionId& get_id() const { return id_; }
  [[nodiscard]] TimePoint get_opening_time() const { return opening_time_; }
  // A closed session creates no further ID.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  void close() { is_closed_ = true; }

  TransactionId create_id(PartitionId home);
  // Returns true if `id` came from create_id and this is its first use.
  bool start_transaction(const TransactionId& id);
  // Both require that start_transaction returned true for `id`.
  void finish_transaction(const TransactionId& id);
  void mark_unused(const TransactionId& id);

  // Returns the sequence below which all are finished, and records that the home is told so.
  std::uint32_t take_acknowledgement(PartitionId home);
  [[nodiscard]] bool has_new_acknowledgement(PartitionId home) const;
  // With `delays_acknowledgements`, a finished sequence is acknowledged only after two calls.
  void advance_acknowledgement_delay();
  [[nodiscard]] bool is_holding_back() const;
  // Returns true if take_acknowledgement was not called for `home` since the previous call.
  bool mark_idle(PartitionId home) { return std::exchange(homes_[home.value].is_idle, true); }

 private:
  enum class SequenceState : std::uint8_t { kCreated, kStarted, kFinished };

  struct Home {
    std::uint32_t first_unfinished = 0;
    std::uint32_t acknowledged_below = 0;
    std::uint32_t releasable_below = 0;
    std::uint32_t next_releasable_below = 0;
    bool is_idle = false;
    boost::circular_buffer<SequenceState> window;  // Starts at `first_unfinished`.
  };

  SessionId id_;
  TimePoint opening_time_;
  bool is_closed_ = false;
  std::vector<Home> homes_;
  bool delays_acknowledgements_;
};

// IDs that the application requests have sessions of their own, because one that is never used
// blocks the acknowledgement of all later results of its session and home. Their results are also
// acknowledged at least kAcknowledgementInterval late, so that get_outcome finds them if the
// application crashes before it has stored them.
enum class SessionKind : std::uint8_t { kAutomatic, kApplication };

// Opens and rotates sessions, and acknowledges results that no later write acknowledges.
class SessionManager {
 public:
  static constexpr Duration kSessionLifetime = 10min;
  static constexpr Duration kAcknowledgementInterval = 1s;

  SessionManager(ClientContext& context, const ViewTracker& views, const Router& router)
      : context_(context), views_(views), router_(router) {}

  // An `owner` of 0 is the client's user. The result is valid until the next call.
  // Precondition: the view and an epoch are known.
  const LocalPointer<WriteSession>& get_open_session(SessionKind kind, SessionOwner owner = 0);
  // Returns null for a session of another client, or one that was rotated long ago.
  [[nodiscard]] LocalPointer<WriteSession> find_session(const SessionId& id) const;
  void finish_transaction(WriteSession& session, const TransactionId& id);
  // Later IDs belong to new sessions.
  void close_sessions() { open_sessions_.clear(); }

  TimePoint poll();

 private:
  [[nodiscard]] bool uses_owner_tags() const;
  [[nodiscard]] bool is_usable(const WriteSession& session) const;
  const LocalPointer<WriteSession>& open_session(SessionKind kind, SessionOwner owner);
  void send_acknowledgements(WriteSession& session);

  ClientContext& context_;
  const ViewTracker& views_;
  const Router& router_;
  std::vector<LocalPointer<WriteSession>> sessions_;
  std::map<std::pair<SessionKind, SessionOwner>, LocalPointer<WriteSession>> open_sessions_;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb
