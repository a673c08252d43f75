#include "cluster/replication/inherited_mirrors.h"

#include "cluster/replication/idle_marker.h"
#include "cluster/replication/tail_mirror.h"

namespace tessdb {

std::vector<std::string> list_inherited_mirrors(FileSystem* shared_memory, Incarnation self) {
  if (shared_memory == nullptr) {
    return {};
  }
  std::vector<std::string> names = list_mirror_names(*shared_memory);
  std::erase_if(names, [&](const std::string& name) {
    return is_mirror_of(name, self) || is_idle_marker(name) ||
           name.starts_with(format_mirror_name(self, ""));
  });
  return names;
}

std::vector<std::string> list_inherited_tail_mirrors(FileSystem* shared_memory, Incarnation self) {
  std::vector<std::string> names = list_inherited_mirrors(shared_memory, self);
  std::erase_if(names, [](const std::string& name) { return name.starts_with(kMirrorFilePrefix); });
  return names;
}

Status make_unsaved_mirror_error() {
  return {ErrorCode::kIoError,
          "the last records of the crashed predecessor are still only in shared memory, so this "
          "exit counts as a crash; start the process again before its host restarts"};
}

void remove_saved_mirrors(FileSystem* shared_memory, Incarnation self) {
  if (shared_memory == nullptr) {
    return;
  }
  for (const std::string& name : list_mirror_names(*shared_memory)) {
    if (name.starts_with(kMirrorFilePrefix) || is_idle_marker_of(name, self)) {
      std::ignore = shared_memory->remove_file(name);  // The next process tries again.
    }
  }
}

}  // namespace tessdb
