#pragma once

// The cluster counts 1, 2, 3 and so on. This is the one mapping between such a counter and the
// values of a sequence or an identity, for nextval, setval, COPY and `tessdb import`.

#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

struct SequenceMapping {
  // Returns the lowest counter after which the next value is at least `value`.
  [[nodiscard]] std::int64_t get_counter_before(__int128 value) const;
  // Returns the counter for setval. Throws 22003 if `value` is out of bounds.
  [[nodiscard]] std::int64_t get_assigned_counter(std::int64_t value, bool is_used) const;

  std::string table;  // The counter is that of this column.
  std::string column;
  SequenceOptions options;
};

// Returns the name of the sequence that an argument of nextval or setval denotes. Throws SqlError.
std::string read_sequence_name(const ParseNode& argument);
// `name` is that of a sequence, or that which PostgreSQL gives the sequence of a serial column.
// Throws 42809 for another table.
std::optional<SequenceMapping> find_named_sequence(const std::string& name,
                                                   const SchemaCache& schema);
// Returns the sequence whose values are the default of an integer column.
std::optional<SequenceMapping> find_column_sequence(const SqlTable& table,
                                                    std::uint16_t column_index,
                                                    const SchemaCache& schema);

}  // namespace tessdb::gateway
