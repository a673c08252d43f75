#pragma once

// Random programs and arguments. Each parameter is a column of one of a few sample rows, which are
// drawn again for each execution. So a program often reaches one row through several keys.

#include <tessdb/transaction.h>

#include <random>

#include "model_database.h"

namespace tessdb::differential {

using RandomEngine = std::mt19937_64;

inline bool draw_percent(RandomEngine& random, unsigned percent) {
  return random() % 100 < percent;
}

auto& choose_element(RandomEngine& random, auto& elements) {
  return *std::next(elements.begin(), random() % elements.size());
}

// Returns the tables with all their indexes and unique keys, any of which may be dropped.
std::vector<TableSchema> make_table_schemas();

struct ParameterSource {
  friend bool operator==(const ParameterSource&, const ParameterSource&) = default;

  std::string table;
  std::string column;  // Empty for a list of primary keys.
  unsigned sample_index = 0;
};

struct ProgramShape {
  Program program;
  PreparedTransaction prepared;
  std::vector<ParameterSource> parameters;
};

ProgramShape generate_shape(RandomEngine& random, const ModelDatabase& database);
// Returns a read of all columns by a constant primary key, unique key or prefix.
Operation generate_versioned_read(RandomEngine& random, const ModelTable& table);
// Returns a program that upserts one whole row.
ProgramShape make_upsert_shape(const TableSchema& table);
std::vector<Argument> draw_arguments(RandomEngine& random, const ModelDatabase& database,
                                     const ProgramShape& shape);

}  // namespace tessdb::differential
