#pragma once

#include "engine/program/bound_program.h"

namespace tessdb {

// An entry to add to or remove from a unique key, in the partition of entry.get_hash().
struct IndexChange {
  friend bool operator==(const IndexChange& left, const IndexChange& right) {
    return left.entry.index == right.entry.index && left.entry.key == right.entry.key &&
           left.is_insert == right.is_insert && left.primary_key == right.primary_key;
  }

  IndexKey entry;
  bool is_insert = false;
  ByteView primary_key;
  std::uint32_t operation_index = 0;  // From Overlay::find_key_operation.
  bool allows_duplicate = false;      // See ConditionAction::kDeferUniqueChecks.
};

}  // namespace tessdb
