#include "engine/program/subscription_table.h"

#include "common/errors.h"

namespace tessdb {

TableSchema make_subscription_schema() {
  const auto make_number = [](const char* name) {
    return ColumnSchema{name, ValueType::kInt64, false, 0};
  };
  return {.name = kSubscriptionTable,
          .columns = {{"shard", ValueType::kInt64, false},
                      {"name", ValueType::kText, false},
                      {"part", ValueType::kInt64, false},
                      make_number("id"),
                      make_number("generation"),
                      make_number("number"),
                      {"time", ValueType::kTimestamp, false, Timestamp()},
                      make_number("retained_generation"),
                      make_number("retained_number"),
                      make_number("catalog_version"),
                      {"error", ValueType::kText, false, ""},
                      {"data", ValueType::kBytes, false, Bytes()}},
          .primary_key = {"shard", "name", "part"},
          .partition_key = {"shard"}};
}

const Table* find_subscription_table(const Catalog& catalog) {
  static const std::string kEncodedSchema = encode_to_string(make_subscription_schema());
  const auto entry = catalog.get_tables().find(kSubscriptionTable);
  return entry != catalog.get_tables().end() && entry->second->encoding.ends_with(kEncodedSchema)
             ? entry->second.get()
             : nullptr;
}

Status check_subscription_table(const Catalog& catalog, const Catalog& next) {
  const Table* table = find_subscription_table(catalog);
  const Table* next_table = find_subscription_table(next);
  const bool is_valid = table != nullptr ? next_table != nullptr && next_table->id == table->id
                                         : next_table != nullptr ||
                                               !next.get_tables().contains(kSubscriptionTable) ||
                                               catalog.get_tables().contains(kSubscriptionTable);
  return is_valid
             ? Status()
             : make_error(ErrorCode::kInvalidArgument,
                          "the table name '{}' is reserved for subscriptions", kSubscriptionTable);
}

std::uint64_t get_subscription_key_hash() {
  Buffer key;
  append_key_value(key, 0);
  return hash_partition_key(key.get_view());
}

}  // namespace tessdb
