#pragma once

#include <map>
#include <optional>

#include "testing/history/recording_client.h"
#include "testing/sim_kernel/random.h"

namespace tessdb::history {

struct WorkloadOptions {
  Key key_count = 64;  // At least 2.
  Duration timeout = 1s;
  // Must be true if the client may be killed; see RequestOptions::creates_id_first.
  bool always_creates_id_first = true;
  // Enables schema changes and writes of the reference table, which involve every partition.
  bool has_global_writes = true;
};

// Draws the operations of one client.
class Workload {
 public:
  Workload(RecordingClient& client, const WorkloadOptions& options, std::uint64_t seed)
      : client_(client), options_(options), random_(seed) {}

  void start_random_operation();
  [[nodiscard]] std::size_t get_unfinished_count() const { return unfinished_count_; }

 private:
  void start_transaction(const OperationCallback& callback);
  void start_optimistic_transaction(const OperationCallback& callback);
  void start_query(const OperationCallback& callback);
  void start_global_operation(const OperationCallback& callback);
  void remember_operation(const Operation& operation);

  RequestOptions draw_request_options();
  Key draw_key();
  std::vector<Key> draw_distinct_keys(std::size_t max_count);
  Field draw_item();
  std::int64_t draw_alias();
  Step draw_read_step(Key key);
  Step draw_write_step(Key key);

  RecordingClient& client_;
  WorkloadOptions options_;
  sim::Random random_;
  std::size_t unfinished_count_ = 0;
  // Subjects for later operations.
  std::optional<Operation> last_write_;
  std::vector<Operation> unknown_writes_;
  Epoch sampled_epoch_;
  std::map<Key, std::int64_t> known_aliases_;
};

}  // namespace tessdb::history
