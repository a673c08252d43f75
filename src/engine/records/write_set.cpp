#include "engine/records/write_set.h"

namespace tessdb {
namespace {

ColumnMask get_written_columns(ByteView update_payload) {
  ColumnMask columns = 0;
  for (Decoder decoder(update_payload); !decoder.get_remainder().empty();) {
    columns |= get_column_bit(decoder.read<ColumnWrite>().column_index);
  }
  return columns;
}

}  // namespace

bool is_read_changed(const RowRead& read, ByteView write_set) {
  bool is_changed = false;
  visit_writes(write_set, [&](const RowWrite& write) {
    if (write.table == read.table &&
        (read.is_prefix ? read.is_range || write.key.starts_with(read.key)
                        : write.key == read.key)) {
      is_changed |= write.kind != WriteKind::kUpdate || read.reads_version ||
                    (get_written_columns(write.payload) & read.columns) != 0;
    }
  });
  return is_changed;
}

}  // namespace tessdb
