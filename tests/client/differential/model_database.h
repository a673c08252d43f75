#pragma once

// The semantics of docs/manual/data_model.md and docs/reference/programs.md on ordered maps. It
// shares no logic with the engine, and supports the types int64, bool and text.

#include <tessdb/program.h>
#include <tessdb/schema.h>
#include <tessdb/status.h>

#include <map>
#include <variant>

namespace tessdb::differential {

using Null = std::monostate;
// Null is the last alternative, so it sorts last, as in an index.
using Cell = std::variant<std::int64_t, bool, std::string, Null>;
using Cells = std::vector<Cell>;
// A list is the parameter of read_list.
using Argument = std::variant<Cell, Cells>;

Cell convert_to_cell(ValueView value);
Value convert_to_value(const Cell& cell);

struct OperationOutcome {
  friend bool operator==(const OperationOutcome&, const OperationOutcome&) = default;

  std::vector<Cells> rows;
  bool is_skipped = false;
  bool is_return = false;
};

struct ProgramOutcome {
  [[nodiscard]] bool is_ok() const { return code == ErrorCode::kOk; }

  ErrorCode code = ErrorCode::kOk;
  std::optional<std::uint32_t> failed_operation{};
  std::vector<OperationOutcome> operations{};
};

struct ModelTable {
  [[nodiscard]] std::size_t get_column_index(std::string_view name) const;
  [[nodiscard]] Cells project_row(const Cells& row, const std::vector<std::string>& names) const;
  // Returns the columns by which `key` selects, or null if its index or unique key does not exist.
  [[nodiscard]] const std::vector<std::string>* find_key_columns(const KeySelector& key) const;
  [[nodiscard]] bool has_duplicates(const UniqueKeySchema& key) const;

  TableSchema schema;
  std::map<Cells, Cells> rows{};  // By primary key.
};

using ModelDatabase = std::map<std::string, ModelTable>;

// Changes `database` only if the program commits.
ProgramOutcome execute_in_model(ModelDatabase& database, const Program& program,
                                const std::vector<Argument>& arguments);

}  // namespace tessdb::differential
