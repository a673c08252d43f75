#include "engine/transaction/slices/net_writes.h"

#include "common/errors.h"
#include "engine/storage/table_store.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// Unlike their comparison, it distinguishes 0 from -0 and 1.5 from 1.50.
bool is_identical_value(ValueView left, ValueView right) {
  return encode_to_string(left) == encode_to_string(right);
}

bool is_update_applied(const Table& table, const Row& row, ByteView payload) {
  bool is_applied = true;
  visit_encoded<ColumnWrite>(payload, [&](const ColumnWrite& write) {
    is_applied = is_applied &&
                 is_identical_value(write.value, table.layout.read_column(row.get_body().data(),
                                                                          write.column_index));
  });
  return is_applied;
}

// For the readers of the log, a put is an insertion.
void append_replacement(const Table& table, const Row& row, const RowWrite& put, Buffer& output) {
  Buffer payload;
  bool needs_erasure = table.key_columns.empty();  // The entries of a unique key have no columns.
  for (std::size_t index = 0; index < table.layout.get_column_count() && !needs_erasure; ++index) {
    const ValueView value = table.layout.read_column(put.payload.data(), index);
    if (!is_identical_value(value, table.layout.read_column(row.get_body().data(), index))) {
      needs_erasure = std::ranges::count(table.key_columns, index) > 0;
      encode(payload, ColumnWrite{static_cast<std::uint8_t>(index), value});
    }
  }
  if (needs_erasure) {
    encode(output, RowWrite{WriteKind::kErase, put.table, put.key});
  }
  encode(output, needs_erasure
                     ? put
                     : RowWrite{WriteKind::kUpdate, put.table, put.key, payload.get_view()});
}

}  // namespace

void append_net_writes(ByteView write_set, const SliceLocks& locks, const RowStore& store,
                       Buffer& output) {
  for (Decoder decoder(write_set); !decoder.get_remainder().empty();) {
    const char* const start = decoder.get_remainder().data();
    auto write = decoder.read<RowWrite>();
    const RowLock* lock = locks.find_lock(write.table, write.key);
    TESSDB_CHECK(lock != nullptr, "a write of a slice in table {} has no lock", write.table);
    const TableStore* rows = store.find_table(write.table);
    if (lock->write.data() != start || rows == nullptr) {
      continue;
    }
    const Row* row = rows->find_row(write.key);
    if (row != nullptr && write.kind == WriteKind::kPut) {
      append_replacement(rows->get_table(), *row, write, output);
    } else if (row != nullptr || write.kind == WriteKind::kPut) {
      if (write.kind == WriteKind::kUpdate &&
          is_update_applied(rows->get_table(), *row, write.payload)) {
        write.payload = {};
      }
      encode(output, write);
    }
  }
}

}  // namespace tessdb
