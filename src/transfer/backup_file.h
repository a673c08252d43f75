#pragma once

// The backup file format, which docs/design/file_formats.md describes. It is independent of the
// topology.

#include <functional>
#include <span>
#include <vector>

#include "engine/program/codecs.h"
#include "tessdb/ids.h"
#include "transfer/stream_file.h"

namespace tessdb::transfer {

// Identifies a set of rows regardless of their order.
struct TableDigest {
  void add_row(ByteView encoded_values);
  friend bool operator==(const TableDigest&, const TableDigest&) = default;

  std::uint64_t row_count = 0;
  std::uint64_t hash_sum = 0;
};

struct SequenceValue {
  static constexpr bool kIsExtensible = true;
  std::string table;
  std::string column;
  std::int64_t last_value = 0;
};

struct BackupManifest {
  Epoch epoch;
  std::vector<TableSchema> tables;
  std::vector<SequenceValue> sequences;
  std::vector<TableDigest> digests;  // Parallel to `tables`.
  std::uint64_t id = 0;              // Not 0 once the file is read. It depends on all contents.
  std::vector<SqlObject> sql_objects{};
};

class BackupWriter {
 public:
  explicit BackupWriter(std::function<Status(ByteView)> write) : write_(std::move(write)) {}

  // The calls come in this order. `values` holds whole rows, with all columns in schema order.
  Status write_header(Epoch epoch, const std::vector<TableSchema>& tables,
                      const std::vector<SequenceValue>& sequences = {},
                      const std::vector<SqlObject>& sql_objects = {});
  Status write_rows(std::uint32_t table_index, std::span<const ValueView> values);
  // Like write_rows for one row, which it may buffer.
  Status write_row(std::uint32_t table_index, std::span<const ValueView> values);
  Status write_trailer();

  // Writes one block with its size and checksum. The methods above are built on it.
  Status write_payload(ByteView payload);

  [[nodiscard]] const BackupManifest& get_manifest() const { return manifest_; }

 private:
  Status flush_rows();

  std::function<Status(ByteView)> write_;
  BackupManifest manifest_;
  std::uint64_t last_checksum_ = 0;
  bool has_signature_ = false;
  Buffer payload_;  // The rows of `table_index_` that are not written yet.
  std::uint32_t table_index_ = 0;
};

// Receives the encoded values of one row. An error ends the reading.
using BackupRowVisitor = std::function<Status(std::uint32_t table_index, ByteView row)>;
// Receives the manifest, without digests and ID, before the first row.
using BackupHeaderVisitor = std::function<Status(const BackupManifest&)>;

// Reads and validates a whole backup. A damaged or incomplete file is kCorruption, which may be
// detected only after rows were visited.
Result<BackupManifest> read_backup(InputFile& file, const BackupRowVisitor& visit_row,
                                   const BackupHeaderVisitor& visit_header = nullptr);

}  // namespace tessdb::transfer
