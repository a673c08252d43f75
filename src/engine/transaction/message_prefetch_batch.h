#pragma once

#include <boost/container/static_vector.hpp>
#include <variant>

#include "engine/transaction/partition_server.h"

namespace tessdb {

// Collects the messages between primaries that access rows or running transactions, so that their
// cache misses overlap. Commits are handled first: they release locks that the others may need, and
// their code stays in the instruction cache. The others are handled in arrival order.
class MessagePrefetchBatch {
 public:
  // Returns false if `message` has another type or is malformed. Its payload must stay valid until
  // handle_messages. Handles the messages if the batch is full.
  bool add_message(PartitionServer& server, const Message& message);
  // Leaves the batch empty.
  void handle_messages();
  // Declines the messages for `server`, which is about to be destroyed.
  void remove_server(const PartitionServer& server, WorkerEnvironment& environment);

 private:
  static constexpr std::size_t kCapacity = 24;

  struct Entry {
    template <typename M>
    Entry(PartitionServer& receiver, std::in_place_type_t<M> type)
        : server(&receiver), message(type) {}

    PartitionServer* server;
    std::variant<Handoff, Resolution, ParticipantRequest, Vote> message;
  };

  template <typename M>
  bool add_entry(PartitionServer& server, const Message& message);

  boost::container::static_vector<Entry, kCapacity> entries_;
  RowPrefetcher prefetcher_;
};

}  // namespace tessdb
