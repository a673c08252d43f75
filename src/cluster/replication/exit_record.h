#pragma once

// What a process leaves for its successor at an orderly exit, and the messages between the control
// thread and the workers that write and read it.

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/actor.h"
#include "protocol/log_record.h"

namespace tessdb {

// A `commit_lsn` of 0 stands for the position at which the generation started.
struct ReplicaLogEnd {
  Lsn commit_lsn = 0;
  LogPosition tail;
};

// The ends of the logs of a process that acknowledges nothing more.
struct LogEnds {
  std::uint32_t generation = 0;  // Of the workers' view; 0 if they had none.
  // An empty replica, or one that receives a copy, has no entry.
  std::map<PartitionId, ReplicaLogEnd> replicas;
  // A witness that has acknowledged nothing has no entry.
  std::map<PartitionId, LogPosition> witnesses;
  std::set<ViewNumber> views;  // Those on which the logs may depend. See ViewDependencies.
  bool is_mirrored = false;    // Their writer has crashed, or its exit has failed.
};

// States that logs which reach `ends` have every record that `incarnations` have acknowledged. It
// is written after their last acknowledgement and vote, so it is also true in an old copy of the
// data directory. It does not state that the logs have reached the disk.
struct ExitRecord {
  static constexpr bool kIsExtensible = true;
  // The writer, preceded by the processes whose logs it had inherited and not yet served.
  std::vector<Incarnation> incarnations;
  LogEnds ends;
  Epoch announced_epoch;
  Epoch durable_epoch;

  [[nodiscard]] bool covers(Incarnation incarnation) const {
    return std::ranges::count(incarnations, incarnation) > 0;
  }
};

// Control to workers, before their first view. A later message with an empty record withdraws it.
struct InheritLogs {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 5);
  ExitRecord record;
};

// Control to workers. A worker stops acknowledging, answers with LogsClosed, writes its logs, and
// answers with LogsSaved.
struct CloseLogs {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 6);
  // The cluster stops, and must start with a recovery. Only the witness logs are closed, and
  // LogsClosed is not sent.
  bool ends_generation = false;
};

struct LogsClosed {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 7);
  LogEnds ends;
  bool lacks_inherited_log = false;  // See WorkerReport.
};

struct LogsSaved {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 8);
  bool is_ok = false;
  bool has_unsaved_mirror = false;  // Records of a predecessor are still only in shared memory.
};

inline bool is_from_disk_actor(const Message& message) {
  return !message.sender.is_client() && message.sender.actor_index >= kFirstDiskActor;
}

}  // namespace tessdb
