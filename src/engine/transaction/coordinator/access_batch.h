#pragma once

#include <span>
#include <vector>

#include "engine/storage/row_access.h"

namespace tessdb {

// The accesses of an execution, merged and encoded for each partition. It reuses its buffers.
class AccessBatch {
 public:
  struct Part {
    PartitionId partition;
    ByteView accesses;  // For StepRequest::accesses.
  };

  // Returns the parts of the accesses that satisfy `is_included`, valid until the next call.
  template <typename Predicate>
  std::span<const Part> split_accesses(std::span<const RowAccess> accesses,
                                       Predicate&& is_included) {
    accesses_.clear();
    std::ranges::copy_if(accesses, std::back_inserter(accesses_), is_included);
    return encode_parts();
  }

 private:
  std::span<const Part> encode_parts();

  std::vector<RowAccess> accesses_;
  Buffer encoded_;
  std::vector<std::size_t> end_offsets_;
  std::vector<Part> parts_;
};

}  // namespace tessdb
