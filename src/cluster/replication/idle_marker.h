#pragma once

#include "cluster/replication/replication_context.h"

namespace tessdb {

// A file in FileSystem::get_shared_memory that lists the groups whose log one worker of the
// arbitrator does not hold in its installed view. A view can make the arbitrator a witness without
// its knowledge. The file then proves to its successor that it has acknowledged nothing.
class IdleMarker {
 public:
  explicit IdleMarker(const ReplicationContext& context) : context_(context) {}

  // Call it for each view, before any witness acts on it. It has no effect on a data node.
  void install_view();
  // Call it when the generation ends with a cluster stop.
  void remove_file();
  // Returns true if the view's arbitrator, an earlier process, has acknowledged no record of this
  // worker's partitions in any witness set of `group_id`.
  [[nodiscard]] bool was_predecessor_idle(GroupId group_id) const;

 private:
  [[nodiscard]] std::string format_name(Incarnation incarnation) const;
  Status create_file();
  void remove_earlier_files();

  const ReplicationContext& context_;
  // The file's content, by group: the view since which it is idle, or nothing for a log holder.
  std::vector<std::optional<ViewNumber>> first_idle_views_;
  bool has_file_ = false;
  bool is_admitted_ = false;
};

bool is_idle_marker(const std::string& name);

}  // namespace tessdb
