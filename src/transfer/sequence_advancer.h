#pragma once

#include <map>

#include "gateway/catalog/sequence_mapping.h"
#include "transfer/bulk_loader.h"

namespace tessdb::transfer {

// Makes later inserts generate no value that an import stores. The value of a rejected row has no
// effect, because it could exhaust the sequence. Not thread-safe.
class SequenceAdvancer {
 public:
  // Each row has values for `columns`. `client` must outlive the result.
  static Result<SequenceAdvancer> create(Client& client, const std::string& table,
                                         const std::vector<std::string>& columns);

  // Call it before `loader` gets `rows`. It advances past the highest values that a dry run
  // accepts.
  Status advance_before_rows(const RowList& rows, BulkLoader& loader);
  void record_rejection(std::uint64_t row_number);
  // Call it when all rows are durable. A promotion may have undone an earlier advance, and a row
  // whose dry run has failed may have been stored.
  Status finish();

 private:
  struct Sequence {
    gateway::SequenceMapping mapping;
    std::size_t value_index = 0;
    std::optional<std::int64_t> max_value{};
    std::map<std::uint64_t, std::int64_t> doubtful_values{};  // By row number.
  };

  explicit SequenceAdvancer(Client& client) : client_(&client) {}

  Status advance_sequence(const Sequence& sequence);

  Client* client_;
  std::vector<Sequence> sequences_;
};

}  // namespace tessdb::transfer
