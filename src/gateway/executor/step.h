#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// The hash of a set of rows, such as one row, one partition key or one value of a unique key.
using Footprint = std::uint64_t;
using Footprints = boost::container::small_vector<Footprint, 4>;

using PrimaryKey = std::vector<Value>;

// One operation of a SQL transaction, with its parameter values.
struct Step {
  // `source` belongs to `plan`, and `slots` holds its key or row.
  Step(const Plan& plan, TemplatePointer source, const SlotValues& slots);

  [[nodiscard]] bool is_write() const { return !provided.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const;

  SqlTablePointer table;
  TemplatePointer operation;
  std::vector<Value> values;
  TemplatePointer probe;  // Null, or Plan::row_count_probe.
  std::vector<Value> probe_values;
  bool adds_unique_entries = false;
  bool precedes_writes = false;  // It runs before all other steps.
  // False if the result is the same whenever the step succeeds, so that it reveals no data.
  bool is_observation = true;

  // A step depends on an earlier one if it needs a footprint that the earlier one provides.
  Footprints provided;
  Footprints needed;
  Footprint partition_key = 0;

  // These are set when the step has been executed.
  std::string fingerprint;
  std::vector<PrimaryKey> written_keys;  // If `adds_unique_entries`.
};

// Returns the encoded values of `columns`, or std::nullopt if one is null.
std::optional<std::string> encode_key(const SlotValues& slots, SlotIndex first_slot,
                                      std::span<const std::uint16_t> columns);

// Returns the footprints of the steps that may give a row the unique key value in Plan::row_slots.
Footprints get_unique_value_footprints(const Plan& plan, std::size_t unique_key_index,
                                       const SlotValues& slots);

}  // namespace tessdb::gateway
