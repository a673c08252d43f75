#pragma once

// The files that earlier processes have left in shared memory. An exit with code 0 lets the host
// restart, so it needs their contents on disk.

#include "common/file_system.h"
#include "common/ids.h"

namespace tessdb {

// Returns the names of the files in which processes other than `self` have left votes or records.
// `shared_memory` may be nullptr.
std::vector<std::string> list_inherited_mirrors(FileSystem* shared_memory, Incarnation self);
// Returns those that are the TailMirrors of an arbitrator.
std::vector<std::string> list_inherited_tail_mirrors(FileSystem* shared_memory, Incarnation self);

// Returns the exit status of a process that has not saved them.
Status make_unsaved_mirror_error();

// Call it when the process `self` exits with code 0.
void remove_saved_mirrors(FileSystem* shared_memory, Incarnation self);

}  // namespace tessdb
