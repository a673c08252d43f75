#include "gateway/catalog/sequence_mapping.h"

#include "gateway/catalog/routine.h"
#include "gateway/routine/token_reader.h"

namespace tessdb::gateway {
namespace {

std::string read_relation_literal(const ParseNode& node) {
  if (node.get_type() != "A_Const" || !node["sval"]) {
    throw_unsupported("the name of a sequence that is not a literal");
  }
  return get_unqualified_name(TokenReader(node.get_constant_text()).read_qualified_name());
}

ParseNode strip_casts(ParseNode node) {
  while (node.get_type() == "TypeCast") {
    node = node["arg"];
  }
  return node;
}

// An identity with START has the default `next_value() + OFFSET`.
SequenceMapping map_own_sequence(const SqlTable& table, const ColumnSchema& column) {
  SequenceMapping mapping{table.get_real_name(), column.name, {.minimum = 1}};
  if (const std::vector<ExpressionNode>& nodes = column.computed_default.get_nodes();
      nodes.size() == 3 && nodes[2].opcode == Opcode::kAdd &&
      nodes[1].value.get_type() == ValueType::kInt64 && nodes[1].value.get_int64() < INT64_MAX) {
    mapping.options.start += nodes[1].value.get_int64();
    mapping.options.minimum = std::min<std::int64_t>(mapping.options.start, 1);
  }
  mapping.options.maximum = get_max_integer(SqlType(column.get_type()));
  return mapping;
}

}  // namespace

std::int64_t SequenceMapping::get_counter_before(__int128 value) const {
  const __int128 distance = value - options.start;
  const __int128 counter =
      distance / options.increment + (distance % options.increment > 0 ? 1 : 0);
  return static_cast<std::int64_t>(std::clamp<__int128>(counter, INT64_MIN, INT64_MAX));
}

std::int64_t SequenceMapping::get_assigned_counter(std::int64_t value, bool is_used) const {
  if (value < options.minimum || value > options.maximum) {
    throw SqlError(sqlstate::kNumericValueOutOfRange,
                   "setval: value {} is out of bounds for the sequence ({}..{})", value,
                   options.minimum, options.maximum);
  }
  return get_counter_before(__int128{value} + (is_used ? options.increment : 0));
}

std::string read_sequence_name(const ParseNode& argument) {
  const ParseNode node = strip_casts(argument);
  const std::vector<ParseNode> arguments = node.get_list("args");
  return node.get_builtin_name("funcname") == "pg_get_serial_sequence" && arguments.size() == 2 &&
                 arguments[1].get_type() == "A_Const"
             ? fmt::format("{}_{}_seq", read_relation_literal(arguments[0]),
                           arguments[1].get_constant_text())
             : read_relation_literal(node);
}

std::optional<SequenceMapping> find_named_sequence(const std::string& name,
                                                   const SchemaCache& schema) {
  const SchemaCache::TableMap& tables = schema.get_tables();
  if (const auto entry = tables.find(name); entry != tables.end()) {
    return SequenceMapping{name, entry->second->columns[0].name,
                           get_sequence_options(entry->second->get_schema())};
  }
  for (const auto& [table_name, table] : tables) {
    for (const ColumnSchema& column : table->get_schema().columns) {
      if (name.starts_with(table_name) && has_sequence(column) &&
          name == fmt::format("{}_{}_seq", table_name, column.name)) {
        return map_own_sequence(*table, column);
      }
    }
  }
  return std::nullopt;
}

std::optional<SequenceMapping> find_column_sequence(const SqlTable& table,
                                                    std::uint16_t column_index,
                                                    const SchemaCache& schema) {
  const SqlColumn& column = table.columns[column_index];
  if (!column.type.is_integer()) {
    return std::nullopt;
  }
  // A default that cannot be resolved fails the statements that use it, and no others.
  try {
    if (!column.default_text.empty()) {
      const auto tree = parse_embedded_sql(fmt::format("SELECT ({})", column.default_text));
      const ParseNode call =
          strip_casts(tree->get_statements()[0].get_list("targetList").at(0)["val"]);
      if (call.get_builtin_name("funcname") == "nextval" && call.get_list("args").size() == 1) {
        return find_named_sequence(read_sequence_name(call.get_list("args")[0]), schema);
      }
    }
  } catch (const SqlError&) {
    return std::nullopt;
  }
  const ColumnSchema& stored = table.get_schema().columns[column_index];
  return has_sequence(stored) ? std::optional(map_own_sequence(table, stored)) : std::nullopt;
}

}  // namespace tessdb::gateway
