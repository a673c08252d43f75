// Decodes the write sets and catalog changes of a batch.

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/stream/batch_contents.h"
#include "common/errors.h"
#include "engine/program/decimal.h"
#include "engine/program/hidden_tables.h"
#include "engine/records/write_set.h"

namespace tessdb {
namespace {

using ChangeVisitor = std::function<Status(const Change&)>;

const Table* find_table_by_id(const Catalog& catalog, TableId id) {
  const auto entry = std::ranges::find(catalog.get_tables(), id,
                                       [](const auto& element) { return element.second->id; });
  return entry == catalog.get_tables().end() ? nullptr : entry->second.get();
}

bool was_empty_before_replacement(ByteView logged_change, std::string_view table_name) {
  const auto change = Decoder(logged_change).read<CatalogChange>();
  const auto* list = std::get_if<ReplaceTables>(&change);
  return list != nullptr && std::ranges::any_of(list->replacements, [&](const auto& replacement) {
           return replacement.table == table_name && replacement.requires_empty_table;
         });
}

class StepDecoder {
 public:
  StepDecoder(const BatchStep& step, const SubscriptionIdentity& subscription,
              const ChangeVisitor& visit)
      : step_(step), subscription_(subscription), visit_(visit) {}

  Status visit_step() {
    for (PartitionId partition; partition.value < step_.write_sets.size(); ++partition.value) {
      TESSDB_RETURN_IF_ERROR(visit_write_set(step_.write_sets[partition.value], [&](TableId id) {
        const Table* table = find_included_table(id);
        return table != nullptr && table->schema.is_reference && partition != kReferencePartition
                   ? nullptr
                   : table;
      }));
    }
    return step_.catalog_change.empty() ? Status() : visit_catalog_change();
  }

 private:
  const Table* find_included_table(TableId id) {
    const auto [entry, is_new] = tables_.try_emplace(id);
    if (is_new) {
      const Table* table = find_table_by_id(step_.catalog, id);
      entry->second =
          table != nullptr && subscription_.includes_table(table->schema.name) ? table : nullptr;
    }
    return entry->second;
  }

  template <typename TableFinder>
  Status visit_write_set(ByteView write_set, const TableFinder& find_table) {
    for (Decoder decoder(write_set); !decoder.get_remainder().empty();) {
      const auto write = decoder.read<RowWrite>();
      if (!decoder.is_ok() || write.kind > WriteKind::kErase) {
        return {ErrorCode::kCorruption, "the log has a malformed write set"};
      }
      // An update that has changed no value has no payload.
      if (const Table* table = find_table(write.table);
          table != nullptr && (write.kind != WriteKind::kUpdate || !write.payload.empty())) {
        TESSDB_RETURN_IF_ERROR(visit_write(*table, write));
      }
    }
    return {};
  }

  Status visit_write(const Table& table, const RowWrite& write) {
    key_.clear();
    values_.clear();
    // The body may have another form of the same key, such as -0 or 1.50.
    const bool is_valid = decode_key(table, write.key) &&
                          (write.kind == WriteKind::kPut ? decode_row(table, write.payload)
                                                         : decode_update(table, write.payload));
    if (!is_valid) {
      return make_error(ErrorCode::kCorruption, "the log has a malformed write of table '{}'",
                        table.schema.name);
    }
    constexpr ChangeKind kKinds[] = {ChangeKind::kInsert, ChangeKind::kUpdate, ChangeKind::kDelete};
    return visit_({kKinds[static_cast<int>(write.kind)], table.schema, key_, values_});
  }

  bool decode_row(const Table& table, ByteView body) {
    if (!table.layout.is_valid_body(body)) {
      return false;
    }
    for (std::size_t index = 0; index < table.layout.get_column_count(); ++index) {
      values_.push_back({index, table.layout.read_column(body.data(), index)});
    }
    return true;
  }

  bool decode_key(const Table& table, ByteView key) {
    key_storage_.resize(std::max(key_storage_.size(), table.key_columns.size()));
    for (const std::uint16_t index : table.key_columns) {
      const ColumnSchema& column = table.schema.columns[index];
      std::string& storage = key_storage_[key_.size()];
      ValueView value = consume_key_value(key, column.type, storage);
      if (value.is_null()) {
        return false;
      }
      if (column.type == ValueType::kDecimal && column.modifier.precision) {
        storage = round_decimal(value.get_string(), column.modifier.scale);
        value = {column.type, storage};
      }
      key_.push_back({index, value});
    }
    return key.empty();
  }

  bool decode_update(const Table& table, ByteView payload) {
    for (Decoder decoder(payload); !decoder.get_remainder().empty();) {
      const auto write = decoder.read<ColumnWrite>();
      if (!decoder.is_ok() || write.column_index >= table.schema.columns.size()) {
        return false;
      }
      values_.push_back({write.column_index, write.value});
    }
    return true;
  }

  // Drops come last, because a replacement may name the dropped table.
  Status visit_catalog_change() {
    for (const auto& [name, table] : step_.next_catalog.get_tables()) {
      if (subscription_.includes_table(name)) {
        TESSDB_RETURN_IF_ERROR(visit_table_change(*table));
      }
    }
    for (const auto& [name, table] : step_.catalog.get_tables()) {
      if (subscription_.includes_table(name) && !step_.next_catalog.get_tables().contains(name)) {
        TESSDB_RETURN_IF_ERROR(visit_({ChangeKind::kDropTable, table->schema}));
      }
    }
    return {};
  }

  Status visit_table_change(const Table& table) {
    const TableSchema& schema = table.schema;
    const Result<const Table*> previous = step_.catalog.find_table(schema.name);
    if (!previous.is_ok()) {
      TESSDB_RETURN_IF_ERROR(visit_({ChangeKind::kCreateTable, schema}));
    } else if (encode_to_string((*previous)->schema.columns) != encode_to_string(schema.columns)) {
      TESSDB_RETURN_IF_ERROR(visit_({ChangeKind::kAlterTable, schema}));
    }
    if (previous.is_ok() && (*previous)->id == table.id) {
      return {};
    }
    const auto staged = step_.staged_writes.find(table.id);
    if (const Table* source = find_table_by_id(step_.catalog, table.id);
        source != nullptr && staged == step_.staged_writes.end()) {
      return visit_({ChangeKind::kReplaceTable, schema, {}, {}, source->schema.name});
    }
    if (previous.is_ok() && !was_empty_before_replacement(step_.catalog_change, schema.name)) {
      TESSDB_RETURN_IF_ERROR(visit_({ChangeKind::kTruncateTable, schema}));
    }
    return staged == step_.staged_writes.end()
               ? Status()
               : visit_write_set(staged->second, [&](TableId /*id*/) { return &table; });
  }

  const BatchStep& step_;
  const SubscriptionIdentity& subscription_;
  const ChangeVisitor& visit_;
  boost::unordered_flat_map<TableId, const Table*> tables_;  // Null for the other IDs.
  std::vector<ColumnValue> key_;
  std::vector<ColumnValue> values_;
  std::vector<std::string> key_storage_;
};

}  // namespace

std::string_view to_string(ChangeKind kind) {
  constexpr std::string_view kNames[] = {"insert", "update",   "delete",  "create",
                                         "alter",  "truncate", "replace", "drop"};
  return kind <= ChangeKind::kDropTable ? kNames[static_cast<int>(kind)] : "unknown";
}

bool SubscriptionIdentity::includes_table(std::string_view table_name) const {
  return tables.empty() ? !is_hidden_table(table_name) && !is_staged_table_name(table_name)
                        : std::ranges::find(tables, table_name) != tables.end();
}

bool has_visible_change(const BatchStep& step, const SubscriptionIdentity& subscription) {
  const ChangeVisitor stop = [](const Change& /*change*/) {
    return Status(ErrorCode::kCancelled, "");
  };
  return !StepDecoder(step, subscription, stop).visit_step().is_ok();
}

Epoch ChangeBatch::get_epoch() const { return contents_->epoch; }

Timestamp ChangeBatch::get_time() const { return contents_->time; }

bool ChangeBatch::is_empty() const { return contents_->last_change_epoch != contents_->epoch; }

Status ChangeBatch::visit_changes(const ChangeVisitor& visit) const {
  for (const BatchStep& step : contents_->steps) {
    TESSDB_RETURN_IF_ERROR(StepDecoder(step, *contents_->subscription, visit).visit_step());
  }
  return {};
}

}  // namespace tessdb
