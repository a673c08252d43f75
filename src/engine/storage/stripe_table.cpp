#include "engine/storage/stripe_table.h"

namespace tessdb {

std::size_t StripeTable::get_bytes() const {
  return dense_.capacity() * sizeof(RowVersion) +
         sparse_.capacity() * sizeof(decltype(sparse_)::value_type);
}

RowVersion& StripeTable::add_version(std::uint16_t index) {
  constexpr std::size_t kMaxSparseCount = 256;
  total_bytes_ -= get_bytes();
  if (sparse_.size() == kMaxSparseCount) {
    dense_.resize(kStripeCount);
    for (const auto& [stored_index, version] : std::exchange(sparse_, {})) {
      dense_[stored_index] = version;
    }
  }
  RowVersion& version = dense_.empty() ? sparse_[index] : dense_[index];
  total_bytes_ += get_bytes();
  return version;
}

}  // namespace tessdb
