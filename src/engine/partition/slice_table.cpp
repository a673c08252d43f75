#include "engine/partition/slice_table.h"

namespace tessdb {

void SliceTable::add_slice(const SliceRecord& record, RowMemory& memory) {
  const Key key(record.owner, record.index);
  remove_slice(key, memory);
  slices_.emplace(key, Slice{record.reserved_bytes, std::string(record.contents.bytes)});
  reserved_bytes_ += record.reserved_bytes;
  memory.record_growth(record.reserved_bytes);
}

std::optional<SliceTable::Slice> SliceTable::remove_slice(const Key& key, RowMemory& memory) {
  auto removed = slices_.extract(key);
  if (removed.empty()) {
    return std::nullopt;
  }
  reserved_bytes_ -= removed.mapped().reserved_bytes;
  memory.record_growth(-std::int64_t{removed.mapped().reserved_bytes});
  return std::move(removed.mapped());
}

}  // namespace tessdb
