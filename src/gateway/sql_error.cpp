#include "gateway/sql_error.h"

#include <array>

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

}  // namespace

void throw_unsupported(std::string_view construct, std::string hint) {
  throw SqlError(sqlstate::kFeatureNotSupported, "{} is not supported", construct)
      .with_hint(std::move(hint));
}

void throw_if_error(const Status& status) {
  if (!status.is_ok()) {
    throw SqlError(get_sqlstate(status), "{}", status.get_message())
        .with_hint(status.get_code() == ErrorCode::kLimitExceeded
                       ? "Use COPY or `tessdb import` for bulk loads."
                       : "");
  }
}

}  // namespace tessdb::gateway
