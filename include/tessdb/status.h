#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace tessdb {

// The numeric values are part of the wire and log formats: append only.
enum class ErrorCode : std::uint8_t {
  kOk = 0,
  // The request is invalid and changed nothing.
  kInvalidArgument,
  kUnknownTable,
  kUnknownColumn,
  kTypeMismatch,
  kLimitExceeded,
  kNotFound,
  kAlreadyExists,
  kFailedPrecondition,
  kUnauthenticated,
  kPermissionDenied,
  // The transaction aborted and changed nothing.
  kConditionFailed,
  kDuplicateKey,
  kNullViolation,
  kCheckViolation,
  kOverflow,
  kDivisionByZero,
  kOutOfMemory,
  kConflict,  // Optimistic validation failed.
  kAborted,   // Nothing was written; also an interrupted scan, or a wait for a lost epoch.
  kSchemaChanged,
  // The request was refused: it did not execute and never will.
  kOverloaded,
  kUnavailable,
  kDeadlineExceeded,
  // The transaction may have committed. Query its ID with get_outcome.
  kOutcomeUnknown,
  // The transaction ID is older than the outcome retention.
  kExpired,
  // In a server's reply: the transaction committed, but its results are no longer stored. The
  // library reports it as a success; see TransactionResult::has_results.
  kResultsDiscarded,
  // A message or file is malformed.
  kCorruption,
  kIoError,
  kCancelled,
};

// Returns the lower-case name of `code`, such as "duplicate_key".
std::string_view to_string(ErrorCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message) : code_(code), message_(std::move(message)) {}

  [[nodiscard]] bool is_ok() const { return code_ == ErrorCode::kOk; }
  [[nodiscard]] ErrorCode get_code() const { return code_; }
  [[nodiscard]] const std::string& get_message() const { return message_; }

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

// Returns "ok" or "CODE: MESSAGE".
std::string to_string(const Status& status);

// A value, or the error that prevented it. Dereferencing an error throws std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  // Precondition: `status` is an error.
  Result(Status status) : state_(std::in_place_index<1>, std::move(status)) {}

  [[nodiscard]] bool is_ok() const { return state_.index() == 0; }
  [[nodiscard]] ErrorCode get_code() const {
    return is_ok() ? ErrorCode::kOk : std::get<1>(state_).get_code();
  }
  Status get_status() const { return is_ok() ? Status() : std::get<1>(state_); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Status> state_;
};

}  // namespace tessdb
