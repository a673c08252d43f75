#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/time.h"
#include "engine/program/computed_defaults.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Generates the values of computed defaults. It reserves the values of each sequence in blocks,
// with one transaction for each block, so inserts do not meet at the sequence's row. A callback may
// run within the call. Precondition of each call: the client has a catalog.
class ValueGenerator {
 public:
  explicit ValueGenerator(ClientComponents& client) : client_(client) {}

  // The result is parallel to `sources`. All times in it are equal.
  void generate_values(std::vector<GeneratedValue> sources, TimePoint deadline,
                       ResultCallback<std::vector<Value>> callback);

  // The result is the first of `count` consecutive values.
  void allocate_sequence_values(const std::string& table, const std::string& column,
                                std::uint32_t count, TimePoint deadline,
                                ResultCallback<std::int64_t> callback);

 private:
  struct Allocation {
    std::uint32_t count;
    TimePoint deadline;
    ResultCallback<std::int64_t> callback;
  };
  struct Sequence {
    std::string table;
    std::string column;
    std::int64_t next_value = 0;
    std::int64_t available_count = 0;
    std::uint32_t generation = 0;  // Of the reservation, which a cluster recovery may undo.
    std::int64_t block_size = 1;
    TimePoint reservation_time{};
    bool is_reserving = false;
    std::deque<Allocation> allocations;
  };
  struct Generation;

  void continue_generation(const std::shared_ptr<Generation>& generation);
  void serve_allocations(Sequence& sequence);
  void reserve_block(Sequence& sequence);

  ClientComponents& client_;
  std::map<std::pair<TableId, std::string>, Sequence> sequences_;
};

}  // namespace tessdb
