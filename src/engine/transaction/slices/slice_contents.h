#pragma once

// The contents of a SliceRecord. Only a primary reads them.

#include "engine/records/write_set.h"
#include "protocol/slice_messages.h"

namespace tessdb {

// A row or a prefix that a slice has read but not written.
struct SliceRead {
  TableId table;
  // The row exists, and only its key was read. Its writers do not wait, and its erasure is a
  // conflict.
  bool is_existence = false;
  bool is_prefix = false;
  ByteView key;
};

struct SliceTableUse {
  TableId table;
  std::uint64_t encoding_hash = 0;
  std::uint32_t moved_indexes = 0;  // As in OpenWrite.
};

struct SliceContents {
  std::uint64_t previous_token = 0;
  SliceFlags flags{};  // `finishes_sweep` is set only if the sweep has ended.
  // All that it reads or writes. For a sweep, the first is the swept table.
  std::vector<SliceTableUse> tables{};
  ByteView sweep_program{};  // These two are set with flags.starts_sweep.
  ByteView sweep_parameters{};
  ByteView write_set{};
  ByteView reads{};  // Encoded SliceReads.
  SliceReply reply{};
};

// A small write counts for more, because the time to apply it delays the durable epoch.
inline std::size_t count_written_bytes(const SliceContents& contents) {
  constexpr std::size_t kMinBytesPerWrite = 48;
  std::size_t write_count = 0;
  visit_writes(contents.write_set, [&](const RowWrite& /*write*/) { ++write_count; });
  return std::max(contents.write_set.size(), kMinBytesPerWrite * write_count);
}

inline std::size_t count_slice_bytes(const SliceContents& contents) {
  constexpr std::size_t kFixedBytes = 256;
  return kFixedBytes + contents.write_set.size() + contents.reads.size() +
         contents.reply.items.size() + contents.reply.index_changes.bytes.size();
}

}  // namespace tessdb
