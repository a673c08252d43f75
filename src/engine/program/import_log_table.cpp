#include "engine/program/import_log_table.h"

#include "engine/program/catalog.h"

namespace tessdb {

TableSchema make_import_log_schema() {
  return {.name = kImportLogTable,
          .columns = {{"run_id", ValueType::kInt64, false},
                      {"batch_id", ValueType::kInt64, false},
                      {"table_id", ValueType::kInt64, false},
                      {"path_hash", ValueType::kInt64, false},
                      {"file_digest", ValueType::kInt64, false},
                      {"head_line", ValueType::kInt64, false},
                      {"row_hashes", ValueType::kBytes, false}},
          .primary_key = {"run_id", "batch_id"}};
}

bool creates_import_log(ByteView encoded_change) {
  constexpr std::size_t kMaxSize = 1024;  // The sender may not be allowed to make larger changes.
  const std::optional<CatalogChange> change =
      encoded_change.size() <= kMaxSize ? decode<CatalogChange>(encoded_change) : std::nullopt;
  const auto* creation = change ? std::get_if<CreateTable>(&*change) : nullptr;
  return creation != nullptr &&
         encode_to_string(creation->schema) == encode_to_string(make_import_log_schema());
}

}  // namespace tessdb
