#pragma once

#include <memory>

#include "engine/storage/row_store.h"

namespace tessdb {

// The rows of one table that a scan has returned. Each replica has its own hash order, so it has a
// cursor for each order in which a page was read. A row is returned once any cursor has visited it.
struct TableScanProgress {
  struct OrderCursor {
    std::uint64_t hash_seed = 0;  // 0 for an ordered table.
    TableCursor cursor;
  };

  std::vector<OrderCursor> cursors;
};

// One partition's part of a snapshot scan. It shows every write that is applied to the store,
// except those announced with preserve_rows. It keeps the rows of a table that is dropped later.
// Not thread-safe.
class TableScan {
 public:
  // `program` comes from Program::scan. Copies `parameters`. `store` must outlive the scan.
  // The scan fails once its before-images exceed `memory_limit` bytes.
  static Result<std::unique_ptr<TableScan>> create(const RowStore& store,
                                                   std::shared_ptr<const CompiledProgram> program,
                                                   ByteView parameters, std::size_t memory_limit);
  virtual ~TableScan() = default;

  // Call it before applying a write set whose epoch is above that of the snapshot. Keeps the
  // before-images of the rows that are not returned yet. Once `has_snapshot_writes` says that all
  // writes of the snapshot are applied, inserted rows need none: their `version` identifies them.
  virtual void preserve_rows(ByteView write_set, RowVersion version, bool has_snapshot_writes) = 0;
  [[nodiscard]] virtual std::size_t get_image_bytes() const = 0;
  // Returns the memory of the compiled program and its parameters.
  [[nodiscard]] virtual std::size_t get_program_bytes() const = 0;
  // Returns kOutOfMemory once the before-images have exceeded their limit.
  [[nodiscard]] virtual const Status& get_error() const = 0;
  // Returns kSchemaChanged if the table has left the catalog.
  [[nodiscard]] virtual Status check_table_exists() const = 0;

  // Examines about `target_bytes` of the rows that follow the last set_progress, and appends the
  // matching ones to `output`, as a ResultSet of one operation. Returns the progress after that
  // page, or std::nullopt if no row remains. Fails with get_error or the error of an expression.
  // Precondition: all writes up to the snapshot's epoch are applied.
  virtual Result<std::optional<TableScanProgress>> read_page(Buffer& output,
                                                             std::size_t target_bytes) = 0;
  // Frees the before-images of returned rows. `progress` comes from read_page on any replica, and
  // includes the previous argument.
  virtual void set_progress(TableScanProgress progress) = 0;
};

}  // namespace tessdb
