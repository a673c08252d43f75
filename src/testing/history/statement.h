#pragma once

#include <map>
#include <vector>

#include "tessdb/scan.h"
#include "tessdb/transaction.h"
#include "testing/history/history.h"

namespace tessdb::history {

enum class StepKind : std::uint8_t {
  kReadField,  // Reads only `field`, a column or an item.
  kReadRow,
  kReadItems,    // By prefix, at most `value` rows.
  kLookupAlias,  // Reads the row with the alias `value`; has no key.
  kFollowStamp,  // Reads the row whose key is the stamp of the previous step's row modulo `value`.
  kDebit,        // Aborts if the balance is below `value`.
  kCredit,
  kSetStamp,
  kSetStampByAlias,  // Aborts unless `key` has the alias `value`.
  kSetAlias,
  kInsertItem,  // Aborts if the item `field` exists.
  kUpsertItem,
  kUpdateItem,  // Aborts if the item is absent.
  kEraseItem,   // Likewise.
};

struct Step {
  StepKind kind{};
  Key key = 0;
  std::int64_t value = 0;
  Field field = kFirstItem;
  bool has_derived_key = false;  // Only the execution of the previous step reveals the key.
};

// Translates steps into a Program, and its result into the reads and writes of an Operation.
class Statement {
 public:
  // `id` becomes the stamp of everything that is written.
  // Preconditions: reading steps come first, no two steps write the same field of a key, and
  // kSetAlias is the last step.
  Statement(std::vector<Step> steps, OperationId id);

  [[nodiscard]] const PreparedTransaction& get_transaction() const { return transaction_; }
  [[nodiscard]] const std::vector<Value>& get_parameters() const { return parameters_; }

  // Adds the writes, and the conditions under which they commit.
  void describe_request(Operation& operation) const;
  // Adds what a successful `result` shows.
  void describe_success(const TransactionResult& result, Operation& operation) const;
  // If `result` is an abort that a step explains, sets its cause and returns true.
  bool describe_rejection(const TransactionResult& result, Operation& operation) const;

 private:
  Expression bind_value(Value value);
  // Equal keys share a parameter, so that the compiler sees that they share a partition.
  Expression bind_key(Key key);
  void add_read_step(Program& program, const Step& step);
  void add_account_step(Program& program, const Step& step);
  void add_item_step(Program& program, const Step& step);
  void add_ledger_entry(Program& program, Key key);

  std::vector<Step> steps_;
  OperationId id_;
  std::vector<Value> parameters_;
  std::map<Key, Expression> key_parameters_;
  std::vector<Read> conditions_;
  std::vector<Write> writes_;
  PreparedTransaction transaction_;
};

// Returns the queries of a snapshot of all keys.
std::vector<ScanQuery> make_snapshot_queries();
// Adds the reads that a page of those queries shows, and after the last page the absent items.
void describe_snapshot_page(const ScanPage& page, Key key_count, Operation& operation);

// Returns the sequences that a Statement with `writes` has incremented. `result` has its results.
std::vector<Read> list_sequence_reads(const std::vector<Write>& writes,
                                      const TransactionResult& result);

}  // namespace tessdb::history
