#pragma once

#include <set>

#include "client/slices/sliced_transaction.h"
#include "gateway/executor/step.h"
#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

// The memory for each intermediate result of a large statement.
inline constexpr std::size_t kMaxLargeStatementBytes = 1024 * kMiB;

// The part of a SQL transaction that runs in slices: what its large statements access, and all
// later accesses to the tables that they have written. Errors throw SqlError.
class SlicedTables {
 public:
  // Steps on one table that have not run yet.
  struct Batch {
    std::shared_ptr<SliceBatch> operations;
    SqlTablePointer table{};
    bool has_write = false;
    std::size_t range_count = 0;
    bool changes_existing_rows = false;
    std::map<std::size_t, SqlError> deferred_errors{};  // By operation index.
  };

  // `start_time` orders it among others. `is_retry` says that an earlier attempt had a conflict.
  SlicedTables(ClusterContext& cluster, SessionTask& task, Timestamp start_time, bool is_retry);
  SlicedTables(const SlicedTables&) = delete;
  // Discards the slices unless they have committed.
  ~SlicedTables();

  [[nodiscard]] Batch create_batch() const { return {transaction_->create_batch()}; }
  void add_step(Batch& batch, const Step& step);
  void execute_batch(const Batch& batch, SliceBatch::ResultVisitor visit);
  // Throws 40001 if a result would now be different.
  void validate_results();
  void prepare_commit();
  [[nodiscard]] SlicedTransaction& get_transaction() const { return *transaction_; }
  // Returns once no row is locked any more, or the cluster does not answer.
  void wait_until_applied();

  [[nodiscard]] std::size_t get_batch_count() const { return written_tables_.size(); }
  [[nodiscard]] std::size_t get_range_count() const { return range_count_; }
  // Returns the number of batches up to the last one with a write.
  [[nodiscard]] std::size_t get_last_write_end() const { return last_write_end_; }
  // An error that a read has met in a row does not count.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Throws 40001 if has_failed().
  void check_usable() const;
  [[nodiscard]] bool has_written(const SqlTable& table) const {
    return written_names_.contains(table.get_name());
  }
  // Returns true if a batch from `first_index` to `end_index` has written `table`.
  [[nodiscard]] bool has_written(const SqlTable& table, std::size_t first_index,
                                 std::size_t end_index) const;

 private:
  const SliceBatch::ProgramPointer& find_program(const Step& step);
  template <typename Start>
  Status wait_for_call(Start start);

  ClusterContext& cluster_;
  SessionTask& task_;
  std::shared_ptr<SlicedTransaction> transaction_;
  std::map<std::string, SliceBatch::ProgramPointer> programs_;  // By OperationTemplate::encoding.
  TemplatePointer last_template_;
  SliceBatch::ProgramPointer last_program_;
  std::vector<ValueView> parameters_;
  std::vector<std::string> written_tables_;  // By batch; empty for a read.
  std::set<std::string, std::less<>> written_names_;
  std::size_t last_write_end_ = 0;
  std::size_t range_count_ = 0;
  bool has_failed_ = false;
  bool has_ended_ = false;
};

}  // namespace tessdb::gateway
