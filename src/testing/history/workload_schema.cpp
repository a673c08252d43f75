#include "testing/history/workload_schema.h"

namespace tessdb::history {
namespace {

ColumnSchema make_integer_column(std::string name, Value default_value = {}) {
  return {.name = std::move(name), .default_value = std::move(default_value)};
}

std::vector<TableSchema> list_schemas() {
  const ColumnSchema key = make_integer_column("key");
  const ColumnSchema sequence = make_integer_column("sequence", 0);
  const ColumnSchema stamp = make_integer_column("stamp", 0);
  const std::vector<ColumnSchema> account_columns = {
      key, sequence, make_integer_column("balance", kInitialBalance), stamp,
      make_integer_column("alias")};
  return {
      {.name = kAccountTable,
       .columns = account_columns,
       .primary_key = {"key"},
       .unique_keys = {{"alias", {"alias"}}}},
      {.name = kReferenceTable,
       .columns = account_columns,
       .primary_key = {"key"},
       .is_reference = true},
      {.name = kItemTable,
       .columns = {key, make_integer_column("item"), stamp, {"payload", ValueType::kBytes}},
       .primary_key = {"key", "item"},
       .partition_key = {"key"}},
      {.name = kLedgerTable,
       .columns = {key, sequence, make_integer_column("writer")},
       .primary_key = {"key", "sequence", "writer"},
       .partition_key = {"key"}},
  };
}

void insert_keys(AsyncClient& client, Key key_count, const StatusCallback& callback) {
  Program program;
  for (Key key = kReferenceKey; key < key_count; ++key) {
    program.insert(get_table_name(key), {key});
  }
  client.execute_async(
      program, {}, {.waits_for_durability = true},
      [callback](const TransactionResult& result) { callback(result.get_status()); });
}

void create_tables(AsyncClient& client, std::vector<TableSchema> schemas, Key key_count,
                   const StatusCallback& callback) {
  if (schemas.empty()) {
    insert_keys(client, key_count, callback);
    return;
  }
  TableSchema schema = std::move(schemas.back());
  schemas.pop_back();
  client.create_table_async(std::move(schema), [=, &client](const TransactionResult& result) {
    if (result.is_ok()) {
      create_tables(client, schemas, key_count, callback);
    } else {
      callback(result.get_status());
    }
  });
}

}  // namespace

std::string make_payload(std::int64_t stamp) {
  const std::uint64_t hash = static_cast<std::uint64_t>(stamp) * 0x9E3779B97F4A7C15 >> 16;
  std::string payload(hash % (hash >> 45 == 0 ? 3000 : 100), '\0');
  for (std::size_t index = 0; index < payload.size(); ++index) {
    payload[index] = static_cast<char>((hash >> index % 5 * 8) + index);
  }
  return payload;
}

void create_workload_tables(AsyncClient& client, Key key_count, const StatusCallback& callback) {
  create_tables(client, list_schemas(), key_count, callback);
}

}  // namespace tessdb::history
