#pragma once

#include <map>

#include "common/buffer.h"
#include "tessdb/subscription.h"

namespace tessdb::transfer {

struct ChangeJsonOptions {
  bool has_commit_lines = false;
  bool has_schema_lines = false;  // For kCreateTable and kAlterTable.
};

// Writes changes to standard output, in the format of docs/manual/subscriptions.md.
class ChangeJsonWriter {
 public:
  explicit ChangeJsonWriter(ChangeJsonOptions options) : options_(options) {}

  // Returns once the operating system has all lines.
  Status write_batch(const ChangeBatch& batch);

 private:
  // The text that every line of a table repeats.
  struct TableText {
    std::string line_prefix;                // Up to the operation.
    std::vector<std::string> member_names;  // For each column, with its colon.
  };

  const TableText& get_table_text(const TableSchema& table);
  void append_change(const Change& change);
  void append_values(const TableSchema& table, const TableText& text,
                     std::span<const ColumnValue> values);
  Status flush_output();

  ChangeJsonOptions options_;
  std::string epoch_member_;
  std::map<const TableSchema*, TableText> table_texts_;  // Of the current batch.
  Buffer output_;
};

// Appends numbers and booleans as such, and other values as strings of their text in a CSV file.
void append_json_value(Buffer& output, ValueView value, TypeVariant variant = {});

}  // namespace tessdb::transfer
