#include "transfer/sequence_advancer.h"

#include <queue>

#include "common/errors.h"
#include "engine/program/sequences.h"
#include "gateway/catalog/tool_columns.h"

namespace tessdb::transfer {

Result<SequenceAdvancer> SequenceAdvancer::create(Client& client, const std::string& table,
                                                  const std::vector<std::string>& columns) {
  TESSDB_ASSIGN_OR_RETURN(snapshot, client.get_schema());
  TESSDB_ASSIGN_OR_RETURN(mappings, gateway::list_column_sequences(snapshot, table));
  SequenceAdvancer advancer(client);
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (const auto entry = mappings.find(columns[index]); entry != mappings.end()) {
      advancer.sequences_.push_back({entry->second, index});
    }
  }
  return advancer;
}

Status SequenceAdvancer::advance_before_rows(const RowList& rows, BulkLoader& loader) {
  std::vector<ValueView> values;
  for (Sequence& sequence : sequences_) {
    std::vector<std::pair<std::int64_t, std::size_t>> higher_values;  // With the row's index.
    for (std::size_t index = 0; index < rows.size(); ++index) {
      decode_values(rows.get_row(index), values);
      if (const ValueView value = values[sequence.value_index];
          !value.is_null() && sequence.max_value < value.get_int64()) {
        higher_values.emplace_back(value.get_int64(), index);
      }
    }
    for (std::priority_queue candidates(std::less<>(), std::move(higher_values));
         !candidates.empty(); candidates.pop()) {
      const auto [value, index] = candidates.top();
      if (!loader.would_reject_row(rows.get_row(index))) {
        sequence.max_value = value;
        TESSDB_RETURN_IF_ERROR(advance_sequence(sequence));
        break;
      }
      sequence.doubtful_values.emplace(rows.get_number(index), value);
    }
  }
  return {};
}

void SequenceAdvancer::record_rejection(std::uint64_t row_number) {
  for (Sequence& sequence : sequences_) {
    sequence.doubtful_values.erase(row_number);
  }
}

Status SequenceAdvancer::finish() {
  for (Sequence& sequence : sequences_) {
    for (const auto& [row_number, value] : sequence.doubtful_values) {
      sequence.max_value = std::max(sequence.max_value.value_or(value), value);
    }
    TESSDB_RETURN_IF_ERROR(advance_sequence(sequence));
  }
  return {};
}

// The rows may commit after a cluster recovery, so the advance must be durable first.
Status SequenceAdvancer::advance_sequence(const Sequence& sequence) {
  if (!sequence.max_value) {
    return {};
  }
  const gateway::SequenceMapping& mapping = sequence.mapping;
  const Status status =
      client_
          ->execute(build_sequence_advance(mapping.table, mapping.column),
                    {mapping.get_counter_before(__int128{*sequence.max_value} + 1)},
                    {.waits_for_durability = true})
          .get_status();
  // As for COPY, a user who may only insert does not change the sequence.
  return status.get_code() == ErrorCode::kPermissionDenied ? Status() : status;
}

}  // namespace tessdb::transfer
