#include "gateway/sql_error.h"

#include <array>

#include "engine/program/staged_table_name.h"
#include "engine/program/text_operators.h"
#include "tessdb/expression.h"

namespace tessdb::gateway {
namespace {

// Only errors that guarantee an abort map to class 40, which drivers retry.
constexpr auto kSqlstateByErrorCode = std::to_array<std::pair<ErrorCode, std::string_view>>({
    {ErrorCode::kInvalidArgument, sqlstate::kInvalidParameterValue},
    {ErrorCode::kUnknownTable, sqlstate::kUndefinedTable},
    {ErrorCode::kUnknownColumn, sqlstate::kUndefinedColumn},
    {ErrorCode::kTypeMismatch, sqlstate::kDatatypeMismatch},
    {ErrorCode::kLimitExceeded, sqlstate::kProgramLimitExceeded},
    {ErrorCode::kFailedPrecondition, sqlstate::kObjectNotInPrerequisiteState},
    {ErrorCode::kPermissionDenied, sqlstate::kInsufficientPrivilege},
    {ErrorCode::kDuplicateKey, sqlstate::kUniqueViolation},
    {ErrorCode::kNullViolation, sqlstate::kNotNullViolation},
    {ErrorCode::kCheckViolation, sqlstate::kCheckViolation},
    {ErrorCode::kOverflow, sqlstate::kNumericValueOutOfRange},
    {ErrorCode::kDivisionByZero, sqlstate::kDivisionByZero},
    {ErrorCode::kOutOfMemory, sqlstate::kOutOfMemory},
    {ErrorCode::kConflict, sqlstate::kSerializationFailure},
    {ErrorCode::kAborted, sqlstate::kSerializationFailure},
    {ErrorCode::kSchemaChanged, sqlstate::kSerializationFailure},
    {ErrorCode::kOverloaded, sqlstate::kInsufficientResources},
    {ErrorCode::kUnavailable, sqlstate::kCannotConnectNow},
    {ErrorCode::kDeadlineExceeded, sqlstate::kQueryCanceled},
    {ErrorCode::kOutcomeUnknown, sqlstate::kTransactionResolutionUnknown},
});

std::string_view get_sqlstate(const Status& status) {
  if (status.get_code() == ErrorCode::kOverflow &&
      status.get_message().find(kTextTooLongMessage) != std::string::npos) {
    return sqlstate::kStringDataRightTruncation;
  }
  if (status.get_code() == ErrorCode::kOverflow &&
      (status.get_message().ends_with("timestamp") || status.get_message().ends_with("of date"))) {
    return sqlstate::kDatetimeFieldOverflow;
  }
  if (status.get_code() == ErrorCode::kTypeMismatch &&
      status.get_message().ends_with(kTrailingEscapeMessage)) {
    return sqlstate::kInvalidEscapeSequence;
  }
  for (const auto& [error_code, code] : kSqlstateByErrorCode) {
    if (error_code == status.get_code()) {
      return code;
    }
  }
  return sqlstate::kInternalError;
}

// A program can tell the checks of a table apart only by PostgreSQL's message.
std::string translate_message(const Status& status) {
  constexpr std::string_view kTablePrefix = " on '";
  constexpr std::string_view kCheckPrefix = "': the row violates check '";
  const std::string_view message = status.get_message();
  const std::size_t table_position = message.find(kTablePrefix);
  const std::size_t check_position = message.find(kCheckPrefix, table_position);
  if (status.get_code() != ErrorCode::kCheckViolation || check_position == std::string_view::npos) {
    return std::string(message);
  }
  const std::string_view table =
      message.substr(0, check_position).substr(table_position + kTablePrefix.size());
  const std::string_view quoted_check = message.substr(check_position + kCheckPrefix.size());
  return fmt::format(R"(new row for relation "{}" violates check constraint "{}")",
                     get_real_table_name(table), quoted_check.substr(0, quoted_check.size() - 1));
}

}  // namespace

void throw_unsupported(std::string_view construct, std::string hint) {
  throw SqlError(sqlstate::kFeatureNotSupported, "{} is not supported", construct)
      .with_hint(std::move(hint));
}

void throw_if_error(const Status& status) {
  if (!status.is_ok()) {
    throw SqlError(get_sqlstate(status), "{}", translate_message(status))
        .with_hint(status.get_code() == ErrorCode::kLimitExceeded
                       ? "Use COPY or `tessdb import` for bulk loads."
                       : "");
  }
}

}  // namespace tessdb::gateway
