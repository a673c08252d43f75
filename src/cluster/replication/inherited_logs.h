#pragma once

#include "cluster/replication/mirror_files.h"
#include "cluster/replication/witness_store_messages.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// A worker's side of the ExitRecord of its predecessors: where each log must end for this process
// to replace them, and the records of their replicas that were not durable. The witness actor
// stores those as one tail for each partition.
class InheritedLogs {
 public:
  // Both arguments outlive this object. `view` is the worker's current one.
  InheritedLogs(const ActorContext& actor, const View& view) : actor_(actor), view_(view) {}

  void set_record(ExitRecord record) { record_ = std::move(record); }
  // Takes the tail out of `stored` if it ends an inherited replica log.
  void take_tail(StoredWitnessLog& stored);
  // Removes the tails from memory and disk once no view can ask for them.
  void discard_obsolete_tails();

  [[nodiscard]] bool covers(Incarnation incarnation) const { return record_.covers(incarnation); }
  // Returns true if the view lists a process that the record covers.
  [[nodiscard]] bool is_predecessor_listed() const;
  // Returns true if the ends come from the mirror of a crashed process.
  [[nodiscard]] bool has_mirrored_ends() const { return record_.ends.is_mirrored; }
  [[nodiscard]] Epoch get_durable_epoch() const { return record_.durable_epoch; }
  // Returns true if the predecessors have left any record in shared memory.
  [[nodiscard]] bool has_records_in_shared_memory() const;
  // Returns std::nullopt if the predecessors had no complete replica of `partition`.
  [[nodiscard]] std::optional<ReplicaLogEnd> find_replica_end(PartitionId partition) const;
  // Returns the last records of `partition` that the predecessors have left on disk or in shared
  // memory. Each piece ends where the record says.
  [[nodiscard]] std::vector<LogPiece> list_tails(PartitionId partition) const;
  // Returns the longest of those pieces, unless it is on disk or has no record.
  [[nodiscard]] std::optional<LogPiece> find_unsaved_tail(PartitionId partition) const;
  // Returns the request that stores `tail`, the last records of a replica up to `last`, in place of
  // any inherited one. It refers to `tail`, and has no ID.
  [[nodiscard]] WriteWitnessPiece make_tail_request(PartitionId partition, const LogPiece& tail,
                                                    LogPosition last) const;
  // Returns the position that a witness log must reach: 0 if nothing was acknowledged.
  [[nodiscard]] LogPosition get_witness_end(PartitionId partition) const;
  // Returns the records up to that position that a crashed predecessor has left in shared memory.
  [[nodiscard]] std::optional<MirroredTail> find_witness_tail(PartitionId partition) const;

 private:
  struct Tail {
    WitnessPieceId id = 0;
    ViewNumber view;
    LogPiece piece;
  };

  const ActorContext& actor_;
  const View& view_;
  ExitRecord record_;
  std::map<PartitionId, Tail> tails_;
};

}  // namespace tessdb
