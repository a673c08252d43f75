#pragma once

#include <span>
#include <vector>

#include "engine/storage/row_access.h"

namespace tessdb {

// The accesses of an execution, merged and divided by partition. It reuses its buffers.
class AccessBatch {
 public:
  struct Part {
    PartitionId partition;
    std::span<const RowAccess> accesses;
  };

  // Returns the parts of the accesses that satisfy `is_included`, valid until the next call. Their
  // keys point to those of `accesses`.
  template <typename Predicate>
  std::span<const Part> split_accesses(std::span<const RowAccess> accesses,
                                       Predicate&& is_included) {
    accesses_.clear();
    std::ranges::copy_if(accesses, std::back_inserter(accesses_), is_included);
    return list_parts();
  }
  // Returns the ParticipantRequest::accesses of `part`, valid until the next call.
  ByteView encode_accesses(const Part& part);

 private:
  std::span<const Part> list_parts();

  std::vector<RowAccess> accesses_;
  std::vector<Part> parts_;
  Buffer encoded_;
};

}  // namespace tessdb
