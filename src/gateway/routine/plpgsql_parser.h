#pragma once

#include <map>

#include "gateway/routine/body_builder.h"
#include "gateway/routine/token_reader.h"

namespace tessdb::gateway {

// Translates the statements of PL/pgSQL. It leaves their expressions to the parser of SQL. Errors
// throw SqlError. libpg_query's own PL/pgSQL parser aborts the process for some texts.
class PlpgsqlParser {
 public:
  PlpgsqlParser(BodyBuilder& builder, const SchemaCache& schema)
      : builder_(builder), schema_(schema) {}

  void parse_function();

 private:
  using Kind = RoutineStatement::Kind;

  struct OpenLabel {
    std::string name;
    Label label = 0;
    bool is_loop = false;
  };

  // Only a FOR loop can use it.
  struct Cursor {
    std::string sql;
    VariableNames::Scope scope = 0;
  };

  // plpgsql_parser.cpp. Each function appends to `output`.
  StatementList parse_statements(TokenReader::Tokens terminators);
  void parse_statement(StatementList& output);
  void parse_labeled_statement(StatementList& output);
  void parse_block(const std::string& label_name, StatementList& output);
  void parse_declaration(const std::string& label_name, std::vector<std::string>& block_names,
                         StatementList& output);
  SqlType parse_type();
  void parse_handlers(RoutineStatement& block);
  void parse_if(StatementList& output);
  void parse_case(StatementList& output);
  void parse_loop(const std::string& label_name, StatementList& output);
  [[nodiscard]] std::optional<Cursor> find_loop_cursor() const;
  RoutineStatement parse_cursor_range(const std::string& label_name, const Cursor& cursor);
  void parse_integer_range(const std::string& label_name, std::string variable_name,
                           RoutineStatement& loop, StatementList& output);
  void parse_jump(StatementList& output);
  void add_condition(std::string_view condition, StatementList body, StatementList& output) const;
  Label open_label(std::string name, bool is_loop);
  // Reads the optional label after END.
  void close_label();

  // plpgsql_statements.cpp
  AssignmentTarget parse_target();
  std::vector<AssignmentTarget> parse_targets();
  void parse_assignment(StatementList& output);
  void parse_sql(StatementList& output);
  void parse_return(StatementList& output);
  void add_output_parameters(StatementList& output) const;
  void parse_raise(StatementList& output);
  std::string parse_message();
  std::string parse_error_code();
  void parse_assertion(StatementList& output);
  void parse_diagnostics(StatementList& output);

  BodyBuilder& builder_;
  const SchemaCache& schema_;
  RoutineBody& body_ = builder_.get_body();
  const Routine& routine_ = *body_.routine;
  TokenReader reader_{routine_.source};
  const Slot condition_slot_ = builder_.add_variable({"condition", SqlTypeId::kBool});
  const Label function_label_ = 1;
  Label last_label_ = function_label_;
  std::vector<OpenLabel> open_labels_;
  std::map<Slot, Cursor> cursors_;
  std::optional<Slot> error_slot_;  // Within a handler.
  std::size_t depth_ = 0;
};

}  // namespace tessdb::gateway
