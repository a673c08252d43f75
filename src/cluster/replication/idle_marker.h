#pragma once

#include "cluster/replication/replication_context.h"

namespace tessdb {

// A file in FileSystem::get_shared_memory that lists the groups whose log one worker of the
// arbitrator does not hold in its installed view. A view can make the arbitrator a witness without
// its knowledge. The file then proves to its successor that it has acknowledged nothing.
//
// A view can also admit a restarted arbitrator without its knowledge. Until its admission, a worker
// therefore keeps another file, the admission marker. Its name has the process that it replaces,
// and its content the term in which that process holds the log of each group, if it does.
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
  // Writes missing files again. Returns the time of the next call. Precondition: the context has
  // shared memory and a view.
  TimePoint poll(TimePoint now);
  // Returns the coverages of which each proves that a log of `group_id` has all that the view's
  // arbitrator, an earlier process, must hold. The first names that process. If it never learned of
  // its admission, the next names the one that it has replaced, and so on. Term{} needs no log.
  [[nodiscard]] std::vector<AckCoverage> list_sufficient_coverages(GroupId group_id) const;
  // Returns true if `process`, which one of those names, has acknowledged no record of this
  // worker's partitions in any witness set of `group_id`.
  [[nodiscard]] bool was_process_idle(Incarnation process, GroupId group_id) const;

 private:
  [[nodiscard]] std::string format_admission_marker_prefix(Incarnation incarnation) const;
  // Returns what the admission marker of `process` requires of the process that it has replaced.
  [[nodiscard]] std::optional<AckCoverage> read_admission_marker(Incarnation process,
                                                                 GroupId group_id) const;
  void update_admission_marker();
  void remove_admission_marker();
  [[nodiscard]] std::string format_name(Incarnation incarnation) const;
  void update_file(bool should_remove_held_groups);
  void write_file();
  // Removes the previous file after an error.
  void replace_marker(const std::string& name, ByteView contents);
  void remove_marker(const std::string& name);
  void remove_earlier_files();

  const ReplicationContext& context_;
  MirrorHealth health_{context_.actor.metrics};
  // The file's content, by group: the view since which it is idle, or nothing for a log holder.
  // Empty without that file.
  std::vector<std::optional<ViewNumber>> first_idle_views_;
  std::string admission_marker_name_;  // Empty without that file.
  bool is_admitted_ = false;
};

bool is_idle_marker(const std::string& name);
bool is_idle_marker_of(const std::string& name, Incarnation incarnation);

}  // namespace tessdb
