#pragma once

#include "gateway/executor/plan_executor.h"
#include "gateway/protocol/copy_reader.h"

namespace tessdb::gateway {

// Inserts the records of one COPY FROM. It reads them in batches, each of which needs one
// reservation of sequence values. After the last, it advances the sequences past the values in the
// data, if the user could do that with setval. Errors throw SqlError.
class CopyInserter {
 public:
  CopyInserter(const Plan& plan, CopyReader& reader, const FormatContext& format, Role role,
               const Grants& grants)
      : plan_(plan),
        reader_(reader),
        format_(format),
        role_(role),
        grants_(grants),
        max_values_(plan.copied_sequences.size()) {}

  // Inserts batches until they have about `byte_limit` bytes, and returns the number of rows.
  std::uint64_t insert_records(const ExecutionContext& context, std::size_t byte_limit);

 private:
  // Returns the size of the values.
  std::size_t read_batch();
  void advance_sequences(const ExecutionContext& context);

  const Plan& plan_;
  CopyReader& reader_;
  FormatContext format_;
  Role role_;
  const Grants& grants_;
  ValueRows batch_;
  std::vector<std::optional<std::int64_t>> max_values_;  // Parallel to Plan::copied_sequences.
  bool is_at_end_ = false;
};

}  // namespace tessdb::gateway
