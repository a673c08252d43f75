#include "engine/transaction/coordinator/access_batch.h"

namespace tessdb {

std::span<const AccessBatch::Part> AccessBatch::encode_parts() {
  merge_accesses(accesses_);
  encoded_.clear();
  end_offsets_.clear();
  parts_.clear();
  for (const RowAccess& access : accesses_) {
    if (parts_.empty() || parts_.back().partition != access.partition) {
      parts_.push_back({access.partition});
      end_offsets_.push_back(0);
    }
    encode(encoded_, access);
    end_offsets_.back() = encoded_.size();
  }
  std::size_t offset = 0;
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    parts_[index].accesses = encoded_.get_view().substr(offset, end_offsets_[index] - offset);
    offset = end_offsets_[index];
  }
  return parts_;
}

}  // namespace tessdb
