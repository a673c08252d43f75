// Defines a function whose body is the input, and compiles it. The first byte selects its
// signature.

#include "gateway/routine/object_statements.h"
#include "gateway/routine/routine_compiler.h"

namespace tessdb::gateway {
namespace {

// clang-format off
constexpr auto kSignatures = std::to_array<std::string_view>({
    "FUNCTION f(p int, q text) RETURNS int LANGUAGE plpgsql",
    "FUNCTION f(p int, INOUT q text, OUT v numeric) LANGUAGE plpgsql",
    "FUNCTION f(p int, q text[]) RETURNS SETOF t LANGUAGE plpgsql",
    "PROCEDURE f(p int, INOUT q t) LANGUAGE plpgsql",
    "FUNCTION f(p int, q text) RETURNS t LANGUAGE sql"});

// Bytes from 128 on stand for these words, which a fuzzer would rarely guess.
constexpr auto kRoutineWords = std::to_array<std::string_view>({
    "DECLARE v int; r record; w t%ROWTYPE; BEGIN", "BEGIN", "END", "END;", "IF FOUND THEN", "IF", "THEN",
    "ELSIF", "ELSE", "END IF;", "CASE", "WHEN", "END CASE;", "LOOP", "END LOOP;", "WHILE",
    "FOR i IN 1..p LOOP", "FOR r IN", "FOREACH v IN ARRAY", "EXIT", "CONTINUE", "<<l>>", "RETURN",
    "RETURN NEXT", "RETURN QUERY", "RAISE 'm %',", "RAISE NOTICE", "USING ERRCODE =", "ASSERT",
    "EXCEPTION WHEN unique_violation THEN", "EXCEPTION WHEN OTHERS THEN", "SQLERRM",
    "GET DIAGNOSTICS v = ROW_COUNT;", "PERFORM", "CALL", "v :=", "r :=", "w.c :=", "r.a", "w.*",
    "INTO r", "INTO STRICT w", "INTO v", "SELECT", "SELECT * FROM t", "FROM t", "WHERE a = p",
    "WHERE c = q", "AND b IN (1, p, v)", "ORDER BY c DESC", "LIMIT", "UPDATE t SET c = c || 'x'",
    "DELETE FROM t", "INSERT INTO t VALUES (p, v, q)", "ON CONFLICT DO NOTHING", "RETURNING *",
    "EXISTS (", "IN (SELECT", "UNION ALL", "VALUES (", "LEFT JOIN LATERAL", "ON true", "WITH x AS (",
    "ROW(", "ARRAY[", "unnest(", "generate_series(", "g(", "f(", "sum(", "count(*)", "ceil(", "substr(",
    "concat(", "coalesce(", "now()", "interval '1 day'", "LIKE", "IS NULL", "NULL", "::t", "::text",
    "%TYPE"});
// clang-format on

void define_routine(std::string_view signature, std::string_view input) {
  std::string sql = fmt::format("CREATE OR REPLACE {} AS $body$", signature);
  for (const std::uint8_t byte : input) {
    sql += byte < 128 ? std::string(1, byte)
                      : fmt::format(" {} ", kRoutineWords[byte % kRoutineWords.size()]);
  }
  sql += "$body$";
  const auto tree = std::make_shared<const ParseTree>(sql);
  SchemaSnapshot snapshot{{1},
                          {{.name = "t",
                            .columns = {{"a"}, {"b"}, {"c", ValueType::kText}},
                            .primary_key = {"a", "b"},
                            .partition_key = {"a"},
                            .unique_keys = {{"c", {"c"}}}}},
                          {0}};
  snapshot.sql_objects = {{"function g(bigint)",
                           "CREATE FUNCTION g(n bigint) RETURNS t LANGUAGE sql AS 'DELETE FROM t "
                           "WHERE a = n RETURNING *'"}};
  SchemaCache schema;
  schema.update_tables(snapshot);
  const Definition definition =
      translate_object_definition(tree, tree->get_statements()[0], schema, {}, [] {});
  snapshot.sql_objects.push_back(
      {std::get<ChangeSqlObjects>(*definition.change).changes[0].name, sql});
  schema.update_tables(snapshot);
  RoutineCache routines;
  ProgramCache cache;
  const auto yield = [] {};
  compile_routine_program(schema.find_routines("f")[0], {schema, routines, {}, yield}, cache);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  try {
    if (size > 0) {
      define_routine(kSignatures[static_cast<std::uint8_t>(data[0]) % kSignatures.size()],
                     {data + 1, size - 1});
    }
  } catch (const SqlError&) {
    // Any other exception is a defect.
  }
  return 0;
}

}  // namespace tessdb::gateway
