// The first byte selects a decoder: SQL text, a value in text or binary format, or COPY data.

#include "gateway/catalog/schema_statements.h"
#include "gateway/protocol/copy_format.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

// Bytes from 128 on stand for these words, which a fuzzer would rarely guess.
// clang-format off
constexpr auto kWords = std::to_array<std::string_view>({
    "SELECT", "FROM t", "WHERE", "a = 1", "b", "c", "INSERT INTO t VALUES (", "UPDATE t SET c =",
    "DELETE", "RETURNING", "ON CONFLICT", "DO NOTHING", "DO UPDATE SET", "excluded.", "ORDER BY",
    "LIMIT", "AND", "OR", "NOT", "IN (", "BETWEEN", "IS", "NULL", "CASE WHEN", "THEN", "END",
    "sum(", "count(*)", "coalesce(", "now()", "::", "int", "text", "float8", "varchar(", "$1",
    "CREATE TABLE u (", "PRIMARY KEY", "UNIQUE", "CHECK (", "DEFAULT", "ALTER TABLE t ADD",
    "DROP TABLE", "COPY t", "FROM STDIN", "WITH (", "LEFT JOIN t u ON", "GROUP BY", "DISTINCT", "= ANY (", "WITH w AS (", "CREATE INDEX ON t ("});
// clang-format on

void translate_sql(std::string_view input) {
  std::string sql;
  for (const std::uint8_t byte : input) {
    sql += byte < 128 ? std::string(1, byte) : fmt::format(" {} ", kWords[byte % kWords.size()]);
  }
  SchemaCache schema;
  schema.update_tables({{1},
                        {{.name = "t",
                          .columns = {{"a"}, {"b"}, {"c", ValueType::kText}},
                          .primary_key = {"a", "b"},
                          .partition_key = {"a"},
                          .unique_keys = {{"c", {"c"}}}}},
                        {0}});
  const ParseTree tree(sql);
  for (const ParseNode& statement : tree.get_statements()) {
    const std::string_view type = statement.get_type();
    if (is_definition(statement)) {
      translate_definition(statement, schema, {}, sql, tree.get_statement_sql(statement));
    } else if (type == "CopyStmt") {
      const CopyFormat format(statement.get_list("options"));
      plan_statement(statement, schema, {});
    } else {
      plan_statement(statement, schema, {});
    }
  }
}

void read_copy_data(bool is_csv, std::string_view input) {
  const ParseTree tree(is_csv ? "COPY t FROM STDIN CSV" : "COPY t FROM STDIN");
  CopyFormat format(tree.get_statements()[0].get_list("options"));
  while (format.consume_record(input)) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (size == 0) {
    return 0;
  }
  const auto selector = static_cast<std::uint8_t>(data[0]);
  const SqlType type(static_cast<SqlTypeId>(selector / 4), selector % 4 >= 2);
  const std::string_view input(data + 1, size - 1);
  try {
    if (type.id <= SqlTypeId::kInterval) {
      selector % 2 == 0 ? parse_text_value(type, input, {}) : parse_binary_value(type, input);
    } else if (type.id == SqlTypeId::kVoid) {
      read_copy_data(selector % 2 == 0, input);
    } else {
      translate_sql(input);
    }
  } catch (const SqlError&) {
    // Any other exception is a defect.
  }
  return 0;
}

}  // namespace tessdb::gateway
