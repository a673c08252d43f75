#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/time.h"

namespace tessdb {

// Limits one partition's deletions of the expired rows of a table to which a foreign key refers.
// Such a deletion can lock the referencing rows of all partitions, and the key can keep a row.
class ExpiryThrottle {
 public:
  struct Options {
    std::size_t max_row_count = 0;  // Of a batch.
    // The pause after a batch, as a multiple of its duration.
    std::int64_t pause_factor = 0;
    Duration min_retry_delay{};
  };

  ExpiryThrottle(const Options& options, TimePoint start_time)
      : options_(options), max_row_count_(options.max_row_count), resume_time_(start_time) {}

  [[nodiscard]] bool has_batch() const { return !batch_.empty(); }
  [[nodiscard]] bool is_ready(TimePoint now) const { return !has_batch() && now >= resume_time_; }
  [[nodiscard]] std::size_t get_max_row_count() const { return max_row_count_; }

  // Adds a due row to the batch, unless it has outlived a deletion and its retry is not due.
  // `row_hash` covers its key and version.
  bool try_add_row(std::uint64_t row_hash, TimePoint now);
  // `random_value` varies the pause, so that the partitions do not resume together.
  void finish_batch(bool has_committed, TimePoint now, std::uint64_t random_value);
  // Forgets the rows that try_add_row has not seen since the start of the previous pass.
  void start_pass();

 private:
  struct Retry {
    TimePoint first_attempt_time;
    TimePoint due_time;
    bool is_seen = true;
  };

  Options options_;
  std::size_t max_row_count_;
  TimePoint resume_time_;
  TimePoint batch_start_time_;
  std::vector<std::uint64_t> batch_;
  boost::unordered_flat_map<std::uint64_t, Retry> retries_;  // By row hash.
};

}  // namespace tessdb
