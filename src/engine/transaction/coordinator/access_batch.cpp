#include "engine/transaction/coordinator/access_batch.h"

namespace tessdb {

std::span<const AccessBatch::Part> AccessBatch::list_parts() {
  if (accesses_.size() > 1) {
    merge_accesses(accesses_);
  }
  parts_.clear();
  for (const RowAccess& access : accesses_) {
    if (parts_.empty() || parts_.back().partition != access.partition) {
      parts_.push_back({access.partition, {&access, 1}});
    } else {
      parts_.back().accesses = {parts_.back().accesses.data(), &access + 1};
    }
  }
  return parts_;
}

ByteView AccessBatch::encode_accesses(const Part& part) {
  encoded_.clear();
  for (const RowAccess& access : part.accesses) {
    encode(encoded_, access);
  }
  return encoded_.get_view();
}

}  // namespace tessdb
