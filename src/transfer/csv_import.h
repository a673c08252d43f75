#pragma once

#include "transfer/bulk_loader.h"
#include "transfer/csv_reader.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {

struct ImportOptions {
  std::string table;
  std::vector<std::string> ignored_columns;  // Names in the file's header.
  std::optional<char> delimiter;
  CsvDialect dialect;  // As CsvReader takes it.
  // Without a decimal separator, a period is unambiguous unless the delimiter is a semicolon.
  TextConventions conventions{.decimal_separator = std::nullopt};
  ConflictPolicy conflict_policy = ConflictPolicy::kError;
  // For rows with generated keys: continue an unfinished import, or forget it. At most one is set.
  bool is_resuming = false;
  bool is_restarting = false;
  std::uint64_t max_error_count = 100;  // The import stops at the next rejected row.
  unsigned thread_count = 1;            // For parsing.
};

struct ImportReport {
  LoadCounts counts;
  std::uint64_t rejected_count = 0;
};

// Prints each rejected row to standard error and continues. Succeeds only if every row is stored
// and durable. `report` is filled in either case. `report_success` is the last step that can fail,
// and runs while a repetition would still omit the stored rows.
// Precondition: `client` is caller-driven.
Status import_csv(Client& client, InputFile& file, const ImportOptions& options,
                  ImportReport& report, const std::function<Status()>& report_success);

}  // namespace tessdb::transfer
