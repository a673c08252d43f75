#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "tessdb/status.h"

namespace tessdb::gateway {

// The SQLSTATE codes that the gateway reports, under PostgreSQL's condition names.
namespace sqlstate {
inline constexpr std::string_view kSuccess = "00000";
inline constexpr std::string_view kTransactionResolutionUnknown = "08007";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kNoActiveHandler = "0Z002";
inline constexpr std::string_view kCaseNotFound = "20000";
inline constexpr std::string_view kCardinalityViolation = "21000";
inline constexpr std::string_view kNullValueNotAllowed = "22004";
inline constexpr std::string_view kErrorInAssignment = "22005";
inline constexpr std::string_view kSubstringError = "22011";
inline constexpr std::string_view kInvalidEscapeSequence = "22025";
inline constexpr std::string_view kInvalidPowerArgument = "2201F";
inline constexpr std::string_view kStringDataRightTruncation = "22001";
inline constexpr std::string_view kNumericValueOutOfRange = "22003";
inline constexpr std::string_view kInvalidDatetimeFormat = "22007";
inline constexpr std::string_view kDatetimeFieldOverflow = "22008";
inline constexpr std::string_view kDivisionByZero = "22012";
inline constexpr std::string_view kInvalidRowCountInLimit = "2201W";
inline constexpr std::string_view kInvalidRowCountInOffset = "2201X";
inline constexpr std::string_view kCharacterNotInRepertoire = "22021";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kInvalidRegularExpression = "2201B";
inline constexpr std::string_view kInvalidTextRepresentation = "22P02";
inline constexpr std::string_view kInvalidBinaryRepresentation = "22P03";
inline constexpr std::string_view kBadCopyFileFormat = "22P04";
inline constexpr std::string_view kNotNullViolation = "23502";
inline constexpr std::string_view kForeignKeyViolation = "23503";
inline constexpr std::string_view kUniqueViolation = "23505";
inline constexpr std::string_view kCheckViolation = "23514";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kReadOnlyTransaction = "25006";
inline constexpr std::string_view kNoActiveTransaction = "25P01";
inline constexpr std::string_view kInFailedTransaction = "25P02";
inline constexpr std::string_view kIdleInTransactionTimeout = "25P03";
inline constexpr std::string_view kInvalidStatementName = "26000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kDependentObjectsStillExist = "2BP01";
inline constexpr std::string_view kNoReturnStatement = "2F005";
inline constexpr std::string_view kInvalidCursorName = "34000";
inline constexpr std::string_view kInvalidSavepoint = "3B001";
inline constexpr std::string_view kSerializationFailure = "40001";
inline constexpr std::string_view kInsufficientPrivilege = "42501";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kDuplicateColumn = "42701";
inline constexpr std::string_view kAmbiguousColumn = "42702";
inline constexpr std::string_view kUndefinedColumn = "42703";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kDuplicateAlias = "42712";
inline constexpr std::string_view kInvalidObjectDefinition = "42P17";
inline constexpr std::string_view kDuplicateObject = "42710";
inline constexpr std::string_view kDuplicateFunction = "42723";
inline constexpr std::string_view kAmbiguousFunction = "42725";
inline constexpr std::string_view kGroupingError = "42803";
inline constexpr std::string_view kDatatypeMismatch = "42804";
inline constexpr std::string_view kWrongObjectType = "42809";
inline constexpr std::string_view kInvalidForeignKey = "42830";
inline constexpr std::string_view kCannotCoerce = "42846";
inline constexpr std::string_view kUndefinedFunction = "42883";
inline constexpr std::string_view kGeneratedAlways = "428C9";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kUndefinedParameter = "42P02";
inline constexpr std::string_view kDuplicateCursor = "42P03";
inline constexpr std::string_view kDuplicatePreparedStatement = "42P05";
inline constexpr std::string_view kDuplicateTable = "42P07";
inline constexpr std::string_view kAmbiguousParameter = "42P08";
inline constexpr std::string_view kInvalidColumnReference = "42P10";
inline constexpr std::string_view kInvalidFunctionDefinition = "42P13";
inline constexpr std::string_view kInvalidTableDefinition = "42P16";
inline constexpr std::string_view kIndeterminateDatatype = "42P18";
inline constexpr std::string_view kInsufficientResources = "53000";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kProgramLimitExceeded = "54000";
inline constexpr std::string_view kStatementTooComplex = "54001";
inline constexpr std::string_view kObjectNotInPrerequisiteState = "55000";
inline constexpr std::string_view kLockNotAvailable = "55P03";
inline constexpr std::string_view kQueryCanceled = "57014";
inline constexpr std::string_view kAdminShutdown = "57P01";
inline constexpr std::string_view kCannotConnectNow = "57P03";
inline constexpr std::string_view kRaiseException = "P0001";
inline constexpr std::string_view kNoDataFound = "P0002";
inline constexpr std::string_view kTooManyRows = "P0003";
inline constexpr std::string_view kAssertFailure = "P0004";
inline constexpr std::string_view kInternalError = "XX000";
}  // namespace sqlstate

// The content of an ErrorResponse or NoticeResponse. Unlike the other components, the gateway
// throws its errors: any node of a parse tree can fail a statement, and the only handling is to
// report it. No exception leaves the component.
class SqlError : public std::runtime_error {
 public:
  template <typename... Arguments>
  SqlError(std::string_view code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        code(code) {}

  [[nodiscard]] bool is_data_exception() const { return code.starts_with("22"); }

  SqlError with_hint(std::string text) && {
    hint = std::move(text);
    return std::move(*this);
  }

  std::string code;
  std::string detail;
  std::string hint;
  std::string_view routine;
  int position = 0;  // Of a character of the query, from 1; 0 if unknown.
  // RAISE has thrown it, so its code says nothing about the state of the transaction.
  bool is_raised = false;
  // PostgreSQL may support the statement, so no exception handler may hide the error.
  bool may_be_unsupported = false;
};

// A part of a statement needs rows that the same statement has written, or must not see them.
class RowVisibilityError : public SqlError {
 public:
  explicit RowVisibilityError(std::string_view feature)
      : SqlError(sqlstate::kFeatureNotSupported, "{} is not supported", feature) {}
};

// A conflict that concerns only the running statement, which can therefore start again.
class StatementConflict : public SqlError {
 public:
  explicit StatementConflict(std::string cause)
      : SqlError(sqlstate::kSerializationFailure,
                 "could not serialize access due to concurrent update") {
    detail = std::move(cause);
  }
};

[[noreturn]] void throw_unsupported(std::string_view construct, std::string hint = {});

// Throws the SqlError that corresponds to an error of the client library.
void throw_if_error(const Status& status);

template <typename T>
T get_or_throw(Result<T> result) {
  throw_if_error(result.get_status());
  return *std::move(result);
}

}  // namespace tessdb::gateway
