#pragma once

#include <optional>

#include "common/time.h"
#include "engine/partition/switch_gate.h"
#include "protocol/actor.h"
#include "protocol/log_record.h"

namespace tessdb {

// The sequence number of a replication batch. It increases for as long as a node stays primary.
using Barrier = std::uint64_t;

// Identifies a period in which one follower, on one stream, is the rest of the ack set.
using RelayId = std::uint64_t;
inline constexpr RelayId kNoRelay = 0;

// A partition's log as its primary uses it.
class PrimaryLog {
 public:
  virtual ~PrimaryLog() = default;

  // Appends a record and applies it revocably to the partition's state before returning.
  virtual LogPosition append_record(RecordType type, ByteView payload) = 0;

  // Implements the reply rule. Schedules a batch, which may be empty, and returns its barrier. A
  // result computed before this call may be released once get_confirmed_barrier reaches it.
  virtual Barrier request_barrier() = 0;
  // Returns the last batch that the whole ack set has acknowledged, and whose records are
  // committed.
  [[nodiscard]] virtual Barrier get_confirmed_barrier() const = 0;

  // Saves a hop under the reply rule. If the ack set has only one other member, that member sends
  // `frame` to the worker `receiver` as it accepts the batch of the last request_barrier. Returns
  // kNoRelay if it will not. If get_relay still returns the same ID once that barrier is confirmed,
  // the frame has been sent; otherwise it may not have been.
  virtual RelayId relay_frame(Endpoint /*receiver*/, ByteView /*frame*/) { return kNoRelay; }
  [[nodiscard]] virtual RelayId get_relay() const { return kNoRelay; }

  // Returns the commit position if it is in the current term and one backup is the rest of the ack
  // set. That backup's word that it is in this term is then as good as its acknowledgement.
  [[nodiscard]] virtual std::optional<LogPosition> find_confirmable_commit() const {
    return std::nullopt;
  }

  // Returns true if new writes must wait or be refused. Decisions and epoch records may continue.
  // Large records do not count up to the size of one frame, so that they cannot exclude the small
  // ones.
  [[nodiscard]] virtual bool is_congested() const = 0;
  // Returns true if large writes must wait.
  [[nodiscard]] virtual bool has_backlog() const { return is_congested(); }
  // The term increases, without a PrimaryObserver call, if a view changes the group but not the
  // primary. Pending barriers and records then stay valid, and the new ack set confirms them.
  [[nodiscard]] virtual Term get_term() const = 0;

  SwitchGate& get_switch_gate() { return switch_gate_; }

 private:
  SwitchGate switch_gate_;
};

// Learns when this worker starts and stops being the primary of a partition.
class PrimaryObserver {
 public:
  virtual ~PrimaryObserver() = default;

  // The state includes the whole adopted log, and the term-start record precedes every barrier.
  // `log` is valid until stop_primary.
  virtual void start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) = 0;
  // Called before unconfirmed records are revoked. The next primary may still commit them, so the
  // outcome of every waiting write is unknown. The observer must not append in this call.
  virtual void stop_primary(PartitionId partition, TimePoint now) = 0;
};

}  // namespace tessdb
