#pragma once

#include "cluster/replication/replication_context.h"

namespace tessdb {

// A file in FileSystem::get_shared_memory that exists only while no view that one worker of the
// arbitrator has installed gives it a log to hold. A view can make the arbitrator a witness without
// its knowledge. The file then proves to its successor that it has acknowledged nothing.
class IdleMarker {
 public:
  explicit IdleMarker(const ReplicationContext& context) : context_(context) {}

  // Call it for each view, before any witness acts on it. It has no effect on a data node.
  void install_view();
  // Call it when the generation ends with a cluster stop.
  void remove_file();
  // Returns true if the view's arbitrator, an earlier process, has acknowledged no record of this
  // worker's partitions in any witness set of `group`.
  [[nodiscard]] bool was_predecessor_idle(const GroupView& group) const;

 private:
  [[nodiscard]] std::string format_name(Incarnation incarnation) const;
  Status create_file();
  void remove_earlier_files();

  const ReplicationContext& context_;
  bool has_file_ = false;
  bool is_admitted_ = false;
};

bool is_idle_marker(const std::string& name);

}  // namespace tessdb
