// The members of ExpressionTranslator that translate names, records and subscripts.

#include "gateway/expression/expression_translator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

void check_record_type(const ExpressionPointer& value) {
  if (value->type == kRecord) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "the record is not assigned yet");
  }
  if (!value->type.row_type) {
    throw SqlError(sqlstate::kWrongObjectType, "type {} is not composite", to_string(value->type));
  }
}

// Like a parameter, a field of type char may have trailing spaces.
ExpressionPointer reference_field(const ExpressionPointer& record, std::size_t index) {
  ExpressionPointer field = make_field(record, index);
  return field->type == kChar ? make_operator(Opcode::kTrimSpaces, kChar, {std::move(field)})
                              : field;
}

// Returns null if the record has no such field.
ExpressionPointer find_record_field(const ExpressionPointer& record, const std::string& name) {
  check_record_type(record);
  const std::vector<OutputColumn>& fields = record->type.row_type->fields;
  const auto field = std::ranges::find(fields, name, &OutputColumn::name);
  return field == fields.end() ? nullptr : reference_field(record, field - fields.begin());
}

}  // namespace

ExpressionPointer make_record(const NamedValues& fields) {
  RowType row_type;
  ExpressionList values;
  for (const auto& [name, value] : fields) {
    row_type.fields.emplace_back(OutputColumn{name, value->type}).type.domain = nullptr;
    values.push_back(restore_padding(value));
  }
  return make_function(SqlFunction::kMakeRecord, SqlType(std::move(row_type)), std::move(values));
}

NamedValues list_fields(const ExpressionPointer& record) {
  NamedValues fields;
  for (const OutputColumn& field : record->type.row_type->fields) {
    fields.push_back({field.name, reference_field(record, fields.size())});
  }
  return fields;
}

ExpressionPointer ExpressionTranslator::translate_column(const ParseNode& node) {
  std::vector<std::string> names = node.get_names("fields");
  if (names.back().empty()) {
    names.pop_back();  // Here, ALIAS.* is the whole row.
  }
  if (names.empty()) {
    throw_unsupported("* in an expression");
  }
  return resolve_name(names);
}

ExpressionPointer ExpressionTranslator::resolve_name(const std::vector<std::string>& names) {
  using Conflict = VariableNames::Conflict;
  const Conflict conflict =
      context_.variables != nullptr ? context_.variables->conflict : Conflict::kUseColumn;
  ExpressionPointer column = names.size() <= 2 ? scope_.find_column(names) : nullptr;
  ExpressionPointer variable =
      column && conflict == Conflict::kUseColumn ? nullptr : find_variable(names);
  if (column && variable && conflict == Conflict::kError) {
    throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                   fmt::join(names, "."))
        .with_hint("It could refer to either a PL/pgSQL variable or a table column.");
  }
  if (variable || column) {
    return variable ? variable : column;
  }
  if (names.size() > 2) {
    throw_unsupported("a column name with a schema");
  }
  std::optional<NamedValues> relation = scope_.find_relation(names[0]);
  if (relation && names.size() == 1) {
    // A missing row of a left join would be null, not a record of nulls.
    if (scope_.has_outer_join()) {
      throw_unsupported("a whole row in a query with LEFT JOIN");
    }
    for (NamedValue& field : *relation) {
      field.set_hidden(false);
    }
    return make_record(*relation);
  }
  if (!relation && names.size() == 2 && !find_variable({names[0]})) {
    throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                   names[0]);
  }
  if (names.back() == "xmax" || names.back() == "xmin" || names.back() == "ctid") {
    throw_unsupported("the system column " + names.back());
  }
  if (context_.uses_system_view) {
    throw_unsupported(
        fmt::format("the column \"{}\" of the system catalog", fmt::join(names, ".")));
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", fmt::join(names, "."));
}

// `names` is [VARIABLE] or [RECORD, FIELD], optionally after a label.
ExpressionPointer ExpressionTranslator::find_variable(const std::vector<std::string>& names) const {
  for (std::size_t start = 0;
       context_.variables != nullptr && start < std::min<std::size_t>(names.size(), 2); ++start) {
    const std::optional<std::uint32_t> slot = context_.variables->find_slot(
        context_.variable_scope, start == 0 ? "" : names[0], names[start]);
    if (!slot) {
      continue;
    }
    ExpressionPointer variable = reference_parameter(*slot);
    if (start + 1 == names.size()) {
      return variable;
    }
    if (start + 2 == names.size() && variable->type.id == kRecord) {
      // A table may have the name of a record that is not assigned yet.
      return !variable->type.row_type && start == 0 && scope_.find_column(names)
                 ? nullptr
                 : find_record_field(variable, names.back());
    }
  }
  return nullptr;
}

std::optional<NamedValues> ExpressionTranslator::expand_star(const ParseNode& node) {
  const bool is_name = node.get_type() == "ColumnRef";
  if (!is_name && node.get_type() != "A_Indirection") {
    return std::nullopt;
  }
  const std::vector<ParseNode> parts = node.get_list(is_name ? "fields" : "indirection");
  if (parts.back().get_type() != "A_Star") {
    return std::nullopt;
  }
  if (is_name && parts.size() == 1) {
    return scope_.list_columns();
  }
  // `(ALIAS).*` is the same as `ALIAS.*`, unless a column or a variable has that name.
  const std::vector<std::string> names = (is_name ? node : node["arg"]).get_names("fields");
  if (is_name ? parts.size() == 2
              : parts.size() == 1 && names.size() == 1 && !scope_.find_column(names) &&
                    !find_variable(names)) {
    const std::string& alias = names[0];
    if (std::optional<NamedValues> columns = scope_.find_relation(alias)) {
      std::erase_if(*columns, std::mem_fn(&NamedValue::is_hidden));
      return columns;
    }
    if (is_name && !find_variable({alias})) {
      throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                     alias);
    }
  }
  const ExpressionPointer record =
      is_name ? translate_column(node)
              : apply_indirections(node["arg"], std::span(parts).first(parts.size() - 1));
  check_record_type(record);
  NamedValues fields = list_named_fields(record);
  std::erase_if(fields, std::mem_fn(&NamedValue::is_hidden));
  return fields;
}

NamedValues ExpressionTranslator::list_named_fields(const ExpressionPointer& record) const {
  NamedValues fields = list_fields(record);
  if (const std::string& name = record->type.row_type->name; name != "record") {
    context_.hide_later_columns(name, fields);
  }
  return fields;
}

ExpressionPointer ExpressionTranslator::translate_indirection(const ParseNode& node) {
  return apply_indirections(node["arg"], node.get_list("indirection"));
}

ExpressionPointer ExpressionTranslator::apply_indirections(
    const ParseNode& base, std::span<const ParseNode> indirections) {
  ExpressionPointer value = translate_node(base);
  for (const ParseNode& indirection : indirections) {
    if (indirection.get_type() == "String") {
      const std::string name(indirection.get_text("sval"));
      if (value = find_record_field(value, name); !value) {
        throw SqlError(sqlstate::kUndefinedColumn, "the record has no field \"{}\"", name);
      }
    } else if (!indirection["uidx"] || indirection["is_slice"]) {
      throw_unsupported(indirection["is_slice"] ? "an array slice" : "* in an expression");
    } else if (!value->type.is_array) {
      throw SqlError(sqlstate::kDatatypeMismatch, "cannot subscript type {}",
                     to_string(value->type));
    } else {
      value = make_function(
          SqlFunction::kGetElement, value->type.get_element_type(),
          {restore_padding(value), convert_type(translate_node(indirection["uidx"]), kInt4,
                                                CastContext::kAssignment, "array subscript")});
      value = value->type == kChar ? make_operator(Opcode::kTrimSpaces, kChar, {value}) : value;
    }
  }
  return value;
}

ExpressionPointer ExpressionTranslator::translate_row(const ParseNode& node) {
  NamedValues fields;
  for (const ParseNode& item : node.get_list("args")) {
    const std::optional<NamedValues> expanded = expand_star(item);
    for (const NamedValue& field :
         expanded ? *expanded : NamedValues{{"", resolve_unknown(translate_node(item))}}) {
      fields.push_back({fmt::format("f{}", fields.size() + 1), field.value});
    }
  }
  return make_record(fields);
}

ExpressionPointer ExpressionTranslator::compare_rows(const std::string& name, const ParseNode& left,
                                                     const ParseNode& right) {
  const ExpressionList left_values = translate_list(left.get_list("args"));
  const ExpressionList right_values = translate_list(right.get_list("args"));
  if (left_values.size() != right_values.size() || left_values.empty()) {
    throw SqlError(sqlstate::kSyntaxError, "unequal number of entries in row expressions");
  }
  const auto compare_values = [&](std::string_view symbol, std::size_t index) {
    return apply_binary_operator(symbol, left_values[index], right_values[index]);
  };
  ExpressionPointer result = compare_values(name, left_values.size() - 1);
  if (result->type != kBool) {
    throw SqlError(sqlstate::kDatatypeMismatch, "row comparison operator must yield type boolean");
  }
  for (std::size_t index = left_values.size() - 1; index-- > 0;) {
    result = name == "=" || name == "<>"
                 ? make_operator(name == "=" ? Opcode::kAnd : Opcode::kOr, kBool,
                                 {compare_values(name, index), result})
                 : make_operator(Opcode::kIfElse, kBool,
                                 {compare_values("=", index), result, compare_values(name, index)});
  }
  return result;
}

}  // namespace tessdb::gateway
