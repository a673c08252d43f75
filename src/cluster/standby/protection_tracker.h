#pragma once

#include <deque>

#include "cluster/standby/standby_messages.h"
#include "cluster/standby/standby_view.h"

namespace tessdb {

// A supervisor's conclusions from the reports of the standby's processes. They rest only on synced
// facts, so any number of supervisors may run at once. Performs no I/O.
//
// An epoch becomes the watermark when a disk of every group restores it, and so does every other
// disk that keeps up. It is protected once a majority of the processes has synced that watermark,
// because a promotion freezes a majority and starts from its highest one. They must have held it at
// one time: a process could otherwise lose it with its disk, and be admitted again by voters that
// lack it. So each also answers an announcement from after the last one's report.
class ProtectionTracker {
 public:
  // `description` outlives the tracker, and only its `primary_view` changes.
  explicit ProtectionTracker(const StandbyDescription& description) : description_(description) {}

  // `echo_time` is the time of the announcement that `report` answers, or TimePoint::min().
  void record_report(Member sender, const StandbyReport& report, TimePoint echo_time,
                     TimePoint now);
  // The first watermark of the standby is at least `min_epoch`. There is none without that.
  // Returns true if the voters must now get an announcement, whose echo protects an epoch.
  bool update_epochs(TimePoint now, std::optional<Epoch> min_epoch = Epoch{});

  void request_release(FailoverTerm term) {
    requested_release_ = std::max(requested_release_, term);
  }

  // Returns the highest term that the primary has asked to release, or that a voter has released.
  [[nodiscard]] FailoverTerm get_requested_release() const { return requested_release_; }
  // Returns that term if a majority has held its release at one time, and otherwise 0.
  [[nodiscard]] FailoverTerm find_released_term() const;
  [[nodiscard]] Epoch get_watermark() const { return watermark_; }
  [[nodiscard]] Epoch get_protected_epoch() const { return protected_epoch_; }
  // Returns an epoch that every node has closed.
  [[nodiscard]] Epoch get_retained_epoch() const;
  // See StandbyPing::max_version.
  [[nodiscard]] ProtocolVersion find_common_version(TimePoint now) const;
  // Returns a time after which a majority of the voters was not frozen.
  [[nodiscard]] TimePoint get_unfrozen_time() const;
  [[nodiscard]] bool can_protect(TimePoint now) const;
  // Returns the process of `node` if it has no vote, and get_watermark covers any that it has lost.
  [[nodiscard]] std::optional<Incarnation> find_admissible_process(NodeId node) const;
  // Returns true if `node` has reported an older description than this one.
  [[nodiscard]] bool needs_description(NodeId node) const;

 private:
  struct Process {
    Incarnation incarnation;
    StandbyReport report;
    TimePoint first_report_time;
    TimePoint report_time;
    TimePoint echo_time;
    TimePoint release_time;  // Of the first report with its released term.
    // The node keeps up if it has reached, within a short time, what the other groups had.
    Epoch target;
    TimePoint target_time;
    bool has_reached_last_target = false;
  };

  // The watermarks that the voters had reported by `time`.
  struct ReportedWatermarks {
    TimePoint time;
    Epoch majority_epoch;
    std::map<Member, Epoch> watermarks;
  };

  bool record_watermarks(TimePoint now);
  void confirm_watermarks();
  [[nodiscard]] DiskEpochs collect_disks(TimePoint now) const;
  [[nodiscard]] bool is_voter(const Process& process) const {
    return process.report.is_voter && process.report.pairing == description_.pairing;
  }

  const StandbyDescription& description_;
  std::map<NodeId, Process> processes_;
  Epoch watermark_;
  Epoch protected_epoch_;
  std::deque<ReportedWatermarks> unconfirmed_watermarks_;  // In the order of their times.
  FailoverTerm requested_release_;
};

}  // namespace tessdb
