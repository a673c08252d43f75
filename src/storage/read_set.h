#pragma once

#include "storage/write_set.h"

namespace tessdb {

// An element of ExecuteRequest::read_set. It names the partition because each one has its own
// versions for the rows of a reference table.
struct ReadSetEntry {
  PartitionId partition;
  RowVersion partition_version = 0;  // Each write that is applied after the read has a higher one.
  RowRead read;
};

}  // namespace tessdb
