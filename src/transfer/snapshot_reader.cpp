#include "transfer/snapshot_reader.h"

#include "common/errors.h"
#include "transfer/schema_text.h"

namespace tessdb::transfer {

std::vector<ScanQuery> build_table_queries(const std::vector<TableSchema>& tables) {
  std::vector<ScanQuery> queries(tables.size());
  for (std::size_t index = 0; index < tables.size(); ++index) {
    queries[index]
        .program.scan(tables[index].name)
        .returning_columns(list_column_names(tables[index]));
  }
  return queries;
}

Status retry_interrupted_scan(const std::function<Status()>& attempt) {
  constexpr int kMaxAttemptCount = 5;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = attempt();
    const bool is_interrupted =
        status.get_code() == ErrorCode::kAborted || status.get_code() == ErrorCode::kSchemaChanged;
    if (!is_interrupted || attempt_count == kMaxAttemptCount) {
      return status;
    }
    fmt::print(stderr, "restarting with a new snapshot: {}\n", status.get_message());
  }
}

Status write_snapshot_file(const std::string& path,
                           const std::function<Status(OutputFile&)>& write_snapshot) {
  const auto attempt = [&]() -> Status {
    TESSDB_ASSIGN_OR_RETURN(file, OutputFile::create(path));
    TESSDB_RETURN_IF_ERROR(write_snapshot(file));
    return file.commit();
  };
  return is_replaceable_path(path) ? retry_interrupted_scan(attempt) : attempt();
}

}  // namespace tessdb::transfer
