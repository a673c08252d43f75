#pragma once

#include <map>
#include <set>

#include "cluster/durability/disk_messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/cluster_monitor.h"

namespace tessdb::sim {

// Checks at each watermark that the synced witness files still lead from the disk of every absent
// replica to the close record of that epoch. That applies once they have done so, and from the
// start if the replica's disk was current when it left. It derives the contents of the disks from
// the messages of the disk actors, and assumes that no disk has lost data.
//
// A gap may last as long as a backfill sends requests. It is excused until it closes if it may stem
// from a process that has failed meanwhile, a slow or bad witness disk, a size limit, or a time
// without witnesses.
class WitnessedLogCheck {
 public:
  // Construct it before any node becomes absent. It must outlive every run of the scheduler.
  WitnessedLogCheck(Simulation& simulation, ClusterMonitor& monitor);

  // Call it when a disk loses data.
  void disable() { is_enabled_ = false; }
  // Returns true if the last watermark had no gap for the absent `node`, not even an excused one.
  [[nodiscard]] bool is_covered(NodeId node) const;

 private:
  using PieceKey = std::pair<Member, WitnessPieceId>;

  struct Piece {
    Lsn base_lsn = 0;
    Lsn last_lsn = 0;
    bool is_synced = false;
  };
  struct Close {
    Lsn lsn = 0;
    TimePoint time;  // At which the first replica logged it, or a witness learned of its commit.
  };
  struct Replica {
    Lsn synced_lsn = 0;
    bool has_been_covered = false;  // By witness files, during this absence.
    // The last watermark for which the replica was live, if its disk had that epoch.
    std::optional<TimePoint> current_time;
    TimePoint absence_time = kNever;  // The first watermark after that.
    bool is_covered = false;
    bool is_excused = false;
  };
  struct PartitionLog {
    std::map<PieceKey, Piece> pieces;
    std::map<Epoch, std::set<Lsn>> sent_close_lsns;  // They may be uncommitted.
    std::map<Epoch, Close> closes;
    std::map<Lsn, TimePoint> witnessed_commit_times;  // When a witness first learned each one.
    std::map<NodeId, Replica> replicas;
    bool has_overflowed = false;
    // Of the last close that the files covered for every absent replica.
    TimePoint covered_time = TimePoint::min();
    TimePoint backfill_time = TimePoint::min();  // Of the last sign of an unfinished backfill.
    TimePoint request_time = TimePoint::min();   // Of the last request, or of the first such sign.
  };

  void observe_frame(const FrameEvent& event);
  void observe_witness_files(const FrameEvent& event, Member process);
  void record_commit(const FrameEvent& event, PartitionId partition, Lsn commit_lsn);
  [[nodiscard]] bool is_replica(NodeId node, PartitionId partition) const;
  void record_backfill_state(PartitionLog& log);
  void record_entry(const LogEntry& entry);
  void check_watermark(PartitionId partition, PartitionLog& log);
  void report_coverage();
  void excuse_interrupted_backfills();
  // Returns true if the first witnesses of the absent `replica` must have started their backfill.
  [[nodiscard]] bool expects_backfill(const Replica& replica, const Close& close) const;
  [[nodiscard]] bool has_slow_witness(const Close& close) const;
  // Returns the last LSN that the synced pieces reach without a gap from `lsn`.
  static Lsn find_reachable_lsn(const PartitionLog& log, Lsn lsn);

  Simulation& simulation_;
  ClusterMonitor& monitor_;
  bool is_enabled_ = true;
  std::map<PartitionId, PartitionLog> logs_;
  Epoch watermark_;
  std::vector<Member> processes_;  // Those that were live at `process_time_`.
  TimePoint process_time_;
  std::map<NodeId, TimePoint> failure_times_;  // When each process last stopped being live.
  std::set<Endpoint> bad_disk_workers_;
  TimePoint bad_disk_time_ = TimePoint::min();  // The last one at which that set was not empty.
};

}  // namespace tessdb::sim
