// Decodes, compiles and executes a program. The bytes after the program are its parameters.

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// Replaces names by those of the test tables, which a fuzzer would rarely guess.
void substitute_names(Operation& operation, const Catalog& catalog) {
  const Table& table = *std::next(catalog.get_tables().begin(), operation.table.size() % 3)->second;
  const auto choose_column = [&](std::size_t seed) {
    return table.schema.columns[seed % table.schema.columns.size()].name;
  };
  const auto substitute_columns = [&](Expression& expression) {
    std::vector<ExpressionNode> nodes = expression.get_nodes();
    for (ExpressionNode& node : nodes) {
      if (node.opcode == Opcode::kColumn || node.opcode == Opcode::kNewColumn) {
        node.value = choose_column(static_cast<std::size_t>(node.value.get_type()));
      }
    }
    expression = Expression(std::move(nodes));
  };
  operation.table = table.schema.name;
  operation.key.unique_key = "phone";
  for (auto* assignments : {&operation.assignments, &operation.conflict_assignments}) {
    for (Assignment& assignment : *assignments) {
      assignment.column = choose_column(assignment.column.size() + 2);
      substitute_columns(assignment.value);
    }
  }
  for (Condition& condition : operation.conditions) {
    substitute_columns(condition.predicate);
  }
  std::for_each(operation.returned_values.begin(), operation.returned_values.end(),
                substitute_columns);
}

void execute_input(ByteView input) {
  Decoder decoder(input);
  auto program = decoder.read<Program>();
  TestDatabase database(2);
  create_test_tables(database);
  for (Operation& operation : program.operations) {
    substitute_names(operation, database.get_catalog());
  }
  const auto compiled = compile_program(program, database.get_catalog());
  if (!compiled.is_ok()) {
    return;
  }
  Program setup;
  setup.insert("account", {0}).set("phone", "");
  setup.insert("session", {0, 0}).set("note", "note");
  setup.insert("tariff", {""}).set("price", 1);
  TESSDB_CHECK(database.commit(setup).is_ok());
  database.undo.clear();
  const std::uint64_t digest = TestDatabase::compute_digest(database.stores[0]);
  if (database.commit_compiled(**compiled, decoder.get_remainder()).is_ok()) {
    TESSDB_CHECK(database.results.size() == program.operations.size());
    database.stores[0].revert(database.undo.get_view());
  }
  TESSDB_CHECK(TestDatabase::compute_digest(database.stores[0]) == digest);
}

}  // namespace
}  // namespace tessdb

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  tessdb::execute_input({data, size});
  return 0;
}
