#pragma once

#include <cstdint>
#include <vector>

namespace tessdb {

// The checkpoints that a node must complete, oldest first, before its log exceeds the bound on disk
// use. See journal/checkpoint_schedule.md. Performs no I/O.
//
// The checkpoints take at most the node's data plus one superseded file. The rest of twice the
// data, and twice checkpoint_log_bytes, is the limit of the log.
class CheckpointRound {
 public:
  // One partition's next checkpoint.
  struct Item {
    std::uint64_t log_bytes = 0;   // The log since the start of the checkpoint that it replaces.
    std::uint64_t base_bytes = 0;  // The size of that checkpoint.
    std::uint64_t data_bytes = 0;  // Its own expected size.
    double remaining_fraction = 1;
    bool is_in_next_round = false;  // It replaces the running checkpoint.
  };

  CheckpointRound(std::vector<Item> items, std::uint64_t checkpoint_log_bytes);

  [[nodiscard]] double get_data_bytes() const { return data_bytes_; }
  [[nodiscard]] double get_log_limit() const { return log_limit_; }
  // Returns the size up to which further superseded checkpoints may await their removal.
  [[nodiscard]] double get_overlap_bytes() const;
  // Returns true if the oldest checkpoint must start, so that all run at the rate of a steady
  // state.
  [[nodiscard]] bool is_due() const { return get_required_rate() >= get_steady_rate(); }
  // Returns the log within which a checkpoint of `data_bytes` that starts now must be scanned.
  [[nodiscard]] double compute_scan_log_bytes(std::uint64_t data_bytes) const;
  // Returns the log that may be written before the checkpoints advance. It is negative beyond the
  // limit. Each step of a checkpoint raises it, so writes follow checkpoints of any speed.
  [[nodiscard]] double compute_available_bytes() const;

 private:
  [[nodiscard]] double get_weight(std::uint64_t data_bytes) const {
    return static_cast<double>(data_bytes) + min_weight_;
  }
  // Both rates are weights for each byte of log.
  [[nodiscard]] double get_steady_rate() const;
  [[nodiscard]] double get_required_rate() const;
  [[nodiscard]] double compute_log_limit(std::uint64_t base_bytes) const;

  std::vector<Item> items_;  // In descending order of log_bytes.
  double constant_bytes_;
  double data_bytes_ = 0;
  double min_weight_ = 0;    // A checkpoint of an empty partition also takes time.
  double round_weight_ = 0;  // Of all partitions, and of the largest one again.
  double log_limit_ = 0;
};

}  // namespace tessdb
