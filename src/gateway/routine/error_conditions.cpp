#include "gateway/routine/error_conditions.h"

#include "gateway/routine/routine_body.h"

namespace tessdb::gateway {
namespace {

constexpr std::pair<std::string_view, std::string_view> kConditionCodes[] = {
    {"connection_exception", "08000"},
    {"feature_not_supported", "0A000"},
    {"no_data", "02000"},
    {"case_not_found", "20000"},
    {"cardinality_violation", "21000"},
    {"data_exception", "22000"},
    {"string_data_right_truncation", "22001"},
    {"numeric_value_out_of_range", "22003"},
    {"null_value_not_allowed", "22004"},
    {"error_in_assignment", "22005"},
    {"invalid_datetime_format", "22007"},
    {"datetime_field_overflow", "22008"},
    {"substring_error", "22011"},
    {"division_by_zero", "22012"},
    {"invalid_character_value_for_cast", "22018"},
    {"invalid_row_count_in_limit_clause", "2201W"},
    {"invalid_parameter_value", "22023"},
    {"invalid_escape_sequence", "22025"},
    {"string_data_length_mismatch", "22026"},
    {"array_subscript_error", "2202E"},
    {"invalid_text_representation", "22P02"},
    {"integrity_constraint_violation", "23000"},
    {"restrict_violation", "23001"},
    {"not_null_violation", "23502"},
    {"foreign_key_violation", "23503"},
    {"unique_violation", "23505"},
    {"check_violation", "23514"},
    {"exclusion_violation", "23P01"},
    {"invalid_cursor_state", "24000"},
    {"invalid_transaction_state", "25000"},
    {"read_only_sql_transaction", "25006"},
    {"triggered_data_change_violation", "27000"},
    {"invalid_authorization_specification", "28000"},
    {"invalid_password", "28P01"},
    {"sql_routine_exception", "2F000"},
    {"function_executed_no_return_statement", "2F005"},
    {"transaction_rollback", "40000"},
    {"serialization_failure", "40001"},
    {"transaction_integrity_constraint_violation", "40002"},
    {"deadlock_detected", "40P01"},
    {"syntax_error_or_access_rule_violation", "42000"},
    {"insufficient_privilege", "42501"},
    {"syntax_error", "42601"},
    {"invalid_name", "42602"},
    {"duplicate_column", "42701"},
    {"ambiguous_column", "42702"},
    {"undefined_column", "42703"},
    {"undefined_object", "42704"},
    {"duplicate_object", "42710"},
    {"duplicate_function", "42723"},
    {"datatype_mismatch", "42804"},
    {"wrong_object_type", "42809"},
    {"undefined_function", "42883"},
    {"undefined_table", "42P01"},
    {"duplicate_table", "42P07"},
    {"with_check_option_violation", "44000"},
    {"insufficient_resources", "53000"},
    {"disk_full", "53100"},
    {"out_of_memory", "53200"},
    {"too_many_connections", "53300"},
    {"configuration_limit_exceeded", "53400"},
    {"program_limit_exceeded", "54000"},
    {"statement_too_complex", "54001"},
    {"object_not_in_prerequisite_state", "55000"},
    {"object_in_use", "55006"},
    {"lock_not_available", "55P03"},
    {"operator_intervention", "57000"},
    {"query_canceled", "57014"},
    {"system_error", "58000"},
    {"plpgsql_error", "P0000"},
    {"raise_exception", "P0001"},
    {"no_data_found", "P0002"},
    {"too_many_rows", "P0003"},
    {"assert_failure", "P0004"},
    {"internal_error", "XX000"},
    {"data_corrupted", "XX001"}};

}  // namespace

bool is_sqlstate(std::string_view text) {
  return text.size() == 5 &&
         text.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string_view::npos;
}

std::string_view resolve_condition_name(std::string_view name) {
  for (const auto& [candidate, code] : kConditionCodes) {
    if (candidate == name) {
      return code;
    }
  }
  throw SqlError(sqlstate::kUndefinedObject, "unrecognized exception condition \"{}\"", name)
      .with_hint("Use SQLSTATE with the code.");
}

SqlError make_raised_error(RowView fields) {
  if (std::ranges::any_of(fields, &ValueView::is_null)) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
  }
  const std::string_view code = fields[kErrorCode].get_string();
  SqlError error(is_sqlstate(code) ? code : resolve_condition_name(code), "{}",
                 fields[kErrorMessage].get_string());
  error.detail = fields[kErrorDetail].get_string();
  error.hint = fields[kErrorHint].get_string();
  error.is_raised = true;
  return error;
}

bool is_catchable(const SqlError& error) {
  constexpr std::array<std::string_view, 7> kUncatchableClasses = {"08", "0A", "40", "53",
                                                                   "54", "57", "XX"};
  return error.is_raised || (!error.may_be_unsupported &&
                             std::ranges::count(kUncatchableClasses, error.code.substr(0, 2)) == 0);
}

}  // namespace tessdb::gateway
