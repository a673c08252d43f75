#pragma once

// The inputs and the result of one execution of a Program.

#include <chrono>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tessdb/ids.h"
#include "tessdb/program.h"
#include "tessdb/result_set.h"

namespace tessdb {

class PreparedProgram;

// A Program in its wire format. Immutable, thread-safe and cheap to copy. It works with any client
// and across schema changes, because names are resolved when it is executed. Client::prepare also
// checks the program against the current schema.
class PreparedTransaction {
 public:
  // A transaction without operations.
  PreparedTransaction();
  // Implicit, so that a Program that runs once can be passed directly.
  PreparedTransaction(const Program& program);

  [[nodiscard]] std::string_view get_encoding() const { return encoding_; }
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  [[nodiscard]] std::size_t get_operation_count() const { return operation_count_; }

 private:
  friend class OptimisticStatement;

  std::shared_ptr<const PreparedProgram> program_;
  std::string_view encoding_;  // Of `program_`.
  std::uint64_t hash_;
  std::size_t operation_count_;
};

// A view of the values of parameter(0), parameter(1) and so on, for use as a function argument.
// Every function copies the values before it returns.
class Parameters {
 public:
  Parameters() = default;
  Parameters(std::initializer_list<ValueView> values) : views_(values) {}
  Parameters(std::span<const ValueView> values) : views_(values) {}
  Parameters(const std::vector<ValueView>& values) : views_(values) {}
  Parameters(const std::vector<Value>& values) : values_(values) {}

  [[nodiscard]] std::size_t size() const { return views_.size() + values_.size(); }
  ValueView operator[](std::size_t index) const {
    return values_.empty() ? views_[index] : values_[index].get_view();
  }

 private:
  std::span<const ValueView> views_;
  std::span<const Value> values_;
};

enum class Priority : std::uint8_t {
  kNormal,
  kLow,  // For batch work: runs last and is refused first.
};

struct TransactionOptions {
  // Covers all retries. Zero selects ClientOptions::default_timeout.
  std::chrono::nanoseconds timeout{};
  Priority priority = Priority::kNormal;
  // Delays the result of a write, or of an optimistic transaction, until its epoch is durable.
  bool waits_for_durability = false;
  // From create_transaction_id. Without it, the client assigns an ID to each write. Executing the
  // same transaction again with the ID of a kOutcomeUnknown result is safe: it commits at most
  // once.
  std::optional<TransactionId> id{};
  // Evaluates writes and returns their results, but changes nothing and ignores `id`.
  bool is_dry_run = false;
  // Makes the result of a read or dry run usable with a ReadSnapshot.
  bool returns_read_set = false;
  // If set and the schema has another version, the transaction fails with kSchemaChanged, and `id`
  // stays unused.
  std::optional<SchemaVersion> schema_version{};
  // If false, kMaxResultsSize replaces kMaxRemoteResultsSize, so the reply needs less memory.
  bool allows_large_results = true;
  // For the SQL gateway: identifies the user to whom an assigned ID belongs. 0 is the client's own.
  std::uint64_t id_owner = 0;
};

// The result that a callback receives refers to the client's receive buffer. A copy of it, such as
// the return value of a blocking call, owns its values.
class [[nodiscard]] TransactionResult {
 public:
  TransactionResult() = default;
  explicit TransactionResult(Status status, const std::optional<TransactionId>& id = {}) {
    summary_.status = std::move(status);
    summary_.id = id;
  }
  TransactionResult(const TransactionResult& other);
  TransactionResult& operator=(const TransactionResult& other);
  TransactionResult(TransactionResult&&) noexcept = default;
  TransactionResult& operator=(TransactionResult&&) noexcept = default;

  // Every error means that nothing changed, except kOutcomeUnknown. A commit is always ok.
  [[nodiscard]] const Status& get_status() const { return summary_.status; }
  [[nodiscard]] ErrorCode get_code() const { return summary_.status.get_code(); }
  [[nodiscard]] bool is_ok() const { return summary_.status.is_ok(); }
  // Returns false after an error, and for a commit whose results the server no longer has, as when
  // an ID is executed again long after its first use.
  [[nodiscard]] bool has_results() const { return is_ok() && !summary_.are_results_discarded; }
  // Returns the index of the operation that aborted the transaction.
  [[nodiscard]] std::optional<std::uint32_t> get_failed_operation() const {
    return summary_.failed_operation;
  }
  // Returns std::nullopt for a read-only transaction, and for a write that failed before routing.
  [[nodiscard]] const std::optional<TransactionId>& get_id() const { return summary_.id; }
  // Returns the commit epoch, or an upper bound of the epochs of everything that was read. For a
  // commit without results, it may be a later epoch that can no longer be lost. It is Epoch{} if no
  // server reported one.
  [[nodiscard]] Epoch get_epoch() const { return summary_.epoch; }

  // Returns the number of operation results, which is 0 unless has_results().
  [[nodiscard]] std::size_t size() const {
    return has_results() ? results_.size() - summary_.first_operation : 0;
  }
  // Both throw std::out_of_range if the index is not below size().
  const OperationResult& operator[](std::size_t operation_index) const {
    return results_[has_results() ? summary_.first_operation + operation_index : results_.size()];
  }
  const OperationResult& operator[](const OperationBuilder& operation) const {
    return (*this)[operation.get_index()];
  }
  // Returns a value of the return that ended the program; null if there is no such return or value.
  [[nodiscard]] ValueView get_returned_value(std::size_t value_index) const;

 private:
  friend class TransactionCall;
  friend class ReadSnapshot;
  friend class TransactionLeases;
  friend class OutcomeQuery;
  friend class AsyncOptimisticTransaction;

  struct Summary {
    Status status;
    std::optional<std::uint32_t> failed_operation;
    std::optional<TransactionId> id;
    Epoch epoch;
    SchemaVersion schema_version;     // For which the program was compiled.
    std::size_t first_operation = 0;  // Earlier elements of `results_` are hidden.
    bool are_results_discarded = false;
  };

  // Returns a copy in which `first_operation` has the index 0.
  TransactionResult copy_from_operation(std::uint32_t first_operation) const;

  Summary summary_;
  ResultSet results_;
  std::string_view encoded_results_;
  std::string_view read_set_;
  std::vector<char> storage_;  // Holds the previous two in a copy.
};

// A lambda that captures at most two pointers or integers is stored without an allocation.
using TransactionCallback = std::function<void(const TransactionResult&)>;

enum class Outcome : std::uint8_t { kCommitted, kAborted, kExpired };

// The answer of get_outcome.
class [[nodiscard]] OutcomeResult : public Result<Outcome> {
 public:
  explicit OutcomeResult(const Status& error) : Result(error), result_(error) {}
  OutcomeResult(Outcome outcome, TransactionResult result)
      : Result(outcome), result_(std::move(result)) {}

  // Returns what the execution returned or would have returned, while the home retains it.
  // Afterwards a commit has no results, and an abort has the code kAborted.
  const TransactionResult& get_transaction_result() const { return result_; }

 private:
  TransactionResult result_;
};

// Only `tessdb cluster declare-stopped` makes an epoch kUnknown. Each of its commits may be present
// or absent, and get_outcome tells which.
enum class EpochStatus : std::uint8_t { kDurable, kPending, kLost, kUnknown };

// Both return the lower-case name, such as "committed" or "durable".
std::string_view to_string(Outcome outcome);
std::string_view to_string(EpochStatus status);

}  // namespace tessdb
