#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "engine/program/sequences.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Reserves the values of sequences. It keeps none for later, because an import may advance a
// sequence at any time. Instead, the allocations that arrive during one reservation share the next.
class SequenceAllocator {
 public:
  struct Allocation {
    std::uint32_t count = 0;
    TimePoint deadline;
    ResultCallback<std::int64_t> callback;  // Receives the first of `count` consecutive values.
    // For a caller that would discard the values: it gets kSchemaChanged if the catalog is
    // outdated.
    bool requires_current_catalog = false;
    TimePoint start_time{};  // Set by allocate_values.
  };

  explicit SequenceAllocator(ClientComponents& client) : client_(client) {}

  // The callback may run within the call. Precondition: the client has a catalog.
  void allocate_values(const std::string& table, const std::string& column, Allocation allocation);

  // Afterwards no reservation relies on an earlier one, or on an earlier catalog.
  void discard_cached_state();

  // Fails the allocations that cannot wait any longer.
  void poll();
  [[nodiscard]] TimePoint get_next_poll_time() const { return next_poll_time_; }

 private:
  struct Sequence {
    std::string table;
    std::string column;
    std::optional<TableId> id{};  // The next three members belong to it.
    std::int64_t margin = 0;
    PreparedTransaction reservation{};
    Value durable_value{};  // Null, or a value whose reservation is durable.
    ReservationVersion version = ReservationVersion::kProtocol5;  // Of `reservation`.
    bool is_watching_epoch = false;
    // Of the running reservation, and of the next. One that has failed has no callback.
    std::vector<Allocation> reserving{};
    std::vector<Allocation> waiting{};
  };

  void start_reservation(Sequence& sequence);
  void handle_reservation(Sequence& sequence, std::uint32_t generation,
                          const TransactionResult& result);
  void handle_failure(Sequence& sequence, const Status& status);
  // Updates Sequence::durable_value, and tells `callback` whether `epoch` has become durable.
  void watch_durability(Sequence& sequence, Epoch epoch, std::int64_t last_value,
                        std::function<void(bool)> callback);
  // With `last_value`, completes the allocations of the reservation. Otherwise they wait for the
  // next.
  void finish_reservation(Sequence& sequence, std::optional<std::int64_t> last_value);
  [[nodiscard]] Status check_allocation(const Allocation& allocation) const;

  ClientComponents& client_;
  std::map<std::pair<std::string, std::string>, Sequence> sequences_;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb
