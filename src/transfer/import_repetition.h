#pragma once

// Decides whether an import with generated keys continues an unfinished one. It never guesses: the
// wrong choice would omit or duplicate rows.

#include "transfer/csv_import.h"

namespace tessdb::transfer {

// A multiset of rows, known by their hashes.
class RowHashCounts {
 public:
  explicit RowHashCounts(std::vector<std::uint64_t> hashes = {});

  // Removes one copy of `row`. Returns false if there is none.
  bool take_row(ByteView row);

 private:
  std::vector<std::pair<std::uint64_t, std::uint64_t>> counts_;  // Sorted by hash.
};

// Returns true if resolve_repetition needs no more than `first_rows`, which must not be empty.
bool covers_heads(const RowList& first_rows, const ImportLog& log);

// Continues or deletes a run of `log` as `options` say, and returns the rows that the import must
// omit. `first_rows` are numbered by line, and have values for `columns`. Fails with
// kFailedPrecondition if the operator must choose.
Result<RowHashCounts> resolve_repetition(Client& client, const ImportOptions& options,
                                         const std::vector<std::string>& columns,
                                         const RowList& first_rows, ImportLog& log);

}  // namespace tessdb::transfer
