#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

// Joins rows to a source with Source::is_hashed. Errors throw SqlError.
class HashJoin {
 public:
  // `table_rows` are the results of the source's read for a row of nulls.
  HashJoin(const Source& source, RowBuffer table_rows, const ExecutionContext& context);

  [[nodiscard]] bool is_empty() const { return rows_by_key_.empty(); }
  // Passes on each of `inputs` with the rows of the table that have equal Source::hash_keys.
  void join_rows(const RowBuffer& inputs, RowConsumer consume) const;

 private:
  const Source& source_;
  RowBuffer table_rows_;
  const ExecutionContext& context_;
  boost::unordered_flat_map<std::string, std::vector<std::size_t>> rows_by_key_;
};

}  // namespace tessdb::gateway
