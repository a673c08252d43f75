#pragma once

#include <memory>

#include "engine/storage/row_store.h"

namespace tessdb {

// One partition's part of a snapshot scan. It shows every write that is applied to the store,
// except those announced with preserve_rows. Not thread-safe.
class TableScan {
 public:
  // `program` comes from Program::scan. Copies `parameters`. `store` must outlive the scan.
  // The scan fails once its before-images exceed `memory_limit` bytes.
  static Result<std::unique_ptr<TableScan>> create(const RowStore& store,
                                                   std::shared_ptr<const CompiledProgram> program,
                                                   ByteView parameters, std::size_t memory_limit);
  virtual ~TableScan() = default;

  // Call it before applying a write set whose epoch is above that of the snapshot. Keeps the
  // before-images of the rows that are not scanned yet.
  virtual void preserve_rows(ByteView write_set) = 0;
  // Call it before installing `next` in an epoch above that of the snapshot. If that drops or
  // truncates the table, and its logical size is at most `max_bytes`, it keeps the remaining pages
  // and returns that size. Otherwise it returns 0.
  virtual std::uint64_t preserve_dropped_table(const Catalog& next, std::uint64_t max_bytes) = 0;
  [[nodiscard]] virtual std::size_t get_image_bytes() const = 0;
  // Returns the memory of the compiled program and its parameters.
  [[nodiscard]] virtual std::size_t get_program_bytes() const = 0;
  // Frees the before-images and the program, and makes read_page fail.
  virtual void set_error(Status error) = 0;

  // Examines about `target_bytes` of rows and appends the matching ones to `output`, as a ResultSet
  // of one operation. Returns true if rows remain. Fails with kOutOfMemory, with kSchemaChanged if
  // the table was dropped and not preserved, or with the error of an expression.
  // Precondition: all writes up to the snapshot's epoch are applied.
  virtual Result<bool> read_page(Buffer& output, std::size_t target_bytes) = 0;
};

}  // namespace tessdb
