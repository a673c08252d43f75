#pragma once

#include "cluster/replication/replication_context.h"

namespace tessdb {

// A file in FileSystem::get_shared_memory that lists the groups whose log one worker of the
// arbitrator does not hold in its installed view. A view can make the arbitrator a witness without
// its knowledge. The file then proves to its successor that it has acknowledged nothing.
//
// A view can also admit a restarted arbitrator without its knowledge. Until its admission, a worker
// therefore keeps an empty file, the admission marker, whose name has the process that it replaces.
class IdleMarker {
 public:
  explicit IdleMarker(const ReplicationContext& context) : context_(context) {}

  // Call both for each view: the first before a witness removes its TailMirror, and the second
  // after the new witnesses have written theirs, but before they acknowledge. So a crash always
  // leaves one of the two proofs. They have no effect on a data node.
  void add_released_groups() { update_file(/*should_remove_held_groups=*/false); }
  void remove_held_groups() { update_file(/*should_remove_held_groups=*/true); }
  // Call it when the generation ends with a cluster stop.
  void remove_file();
  // Returns true if the view's arbitrator, an earlier process, has acknowledged no record of this
  // worker's partitions in any witness set of `group_id`.
  [[nodiscard]] bool was_predecessor_idle(GroupId group_id) const;
  // Returns true if the view's arbitrator, an earlier process, was to replace `replaced`, and this
  // worker's predecessor never learned of that admission. So it has acknowledged nothing.
  [[nodiscard]] bool has_predecessor_missed_admission(Incarnation replaced) const;

 private:
  [[nodiscard]] std::string format_admission_marker_name(Incarnation incarnation,
                                                         Incarnation replaced) const;
  void update_admission_marker();
  void remove_admission_marker();
  [[nodiscard]] std::string format_name(Incarnation incarnation) const;
  void update_file(bool should_remove_held_groups);
  Status replace_file();
  void remove_earlier_files();

  const ReplicationContext& context_;
  // The file's content, by group: the view since which it is idle, or nothing for a log holder.
  std::vector<std::optional<ViewNumber>> first_idle_views_;
  std::string admission_marker_name_;  // Empty without that file.
  bool has_file_ = false;
  bool is_admitted_ = false;
};

bool is_idle_marker(const std::string& name);

}  // namespace tessdb
