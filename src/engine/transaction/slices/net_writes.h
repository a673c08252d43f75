#pragma once

#include "engine/transaction/slices/slice_locks.h"

namespace tessdb {

// Appends what the writes of one slice change in `store`, so that the readers of the log see each
// row change once. It omits the rows that a later write in `locks` replaces, and those that an
// earlier primary has applied. `write_set` must be the view that `locks` has got.
void append_net_writes(ByteView write_set, const SliceLocks& locks, const RowStore& store,
                       Buffer& output);

}  // namespace tessdb
