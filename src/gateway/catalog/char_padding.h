#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/time.h"
#include "engine/program/table.h"
#include "tessdb/async_client.h"

namespace tessdb::gateway {

// Release 0.1.0 stored char values with their trailing spaces, which SQL must ignore. No write adds
// such a value, so one scan tells in which forms a key or an index can contain them.
struct CharPadding {
  using LengthSet = std::set<std::size_t>;

  CharPadding(const Table& table, std::uint64_t table_id);

  // Sets `lengths` to all that a value of each column can have.
  void assume_all_lengths();

  std::uint64_t table_id;
  // For each char column of a key or an index: the lengths of its values with trailing spaces.
  std::map<std::uint16_t, LengthSet> lengths;
  std::map<std::uint16_t, LengthSet> scanned_lengths;  // Those that scans have found so far.
  std::map<std::uint16_t, std::size_t> max_lengths;
  bool is_known = false;  // `lengths` is exact.
  bool is_scanning = false;
  std::uint64_t finished_scan_count = 0;
  // Once `is_unavailable`, statements wait for the running scan until then. kNever if it is open.
  TimePoint wait_deadline;
  // A scan has failed because a group did not serve. Until `is_known`, all lengths are assumed.
  bool is_unavailable = false;
  std::vector<StatusCallback> waiters;  // For the running scan.
};

}  // namespace tessdb::gateway
