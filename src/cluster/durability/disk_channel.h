#pragma once

#include "cluster/durability/disk_messages.h"

namespace tessdb {

// A worker's connection to the disk actors of one partition. It counts the bytes in flight.
class DiskChannel {
 public:
  DiskChannel(const ActorContext& context, PartitionId partition)
      : context_(context),
        partition_(partition),
        checkpoint_actor_{context.self.node,
                          get_checkpoint_actor(context.get_worker_count(), partition)} {}

  [[nodiscard]] const ActorContext& get_context() const { return context_; }
  [[nodiscard]] const DurabilitySettings& get_settings() const {
    return context_.config.durability;
  }
  [[nodiscard]] PartitionId get_partition() const { return partition_; }

  template <typename M>
  void send_to_log_actor(const M& message, Urgency urgency = Urgency::kImmediate) {
    context_.transport.send({context_.self.node, kLogActor}, message, urgency);
  }
  template <typename M>
  void send_to_checkpoint_actor(const M& message, Urgency urgency = Urgency::kImmediate) {
    context_.transport.send(checkpoint_actor_, message, urgency);
  }

  void send_entry(const AppendEntry& request, Urgency urgency) {
    backlog_bytes_ += request.entry.records.bytes.size();
    logged_bytes_ += request.entry.records.bytes.size();
    send_to_log_actor(request, urgency);
  }
  void send_piece(ByteView piece, Urgency urgency) {
    backlog_bytes_ += piece.size();
    send_to_checkpoint_actor(WritePiece{partition_, {piece}}, urgency);
  }
  void release_backlog(std::uint64_t byte_count) { backlog_bytes_ -= byte_count; }
  [[nodiscard]] std::uint64_t get_logged_bytes() const { return logged_bytes_; }
  [[nodiscard]] bool is_backlogged() const {
    return backlog_bytes_ > get_settings().disk_backlog_bytes;
  }
  [[nodiscard]] bool is_overflowing() const {
    return backlog_bytes_ > 2 * get_settings().disk_backlog_bytes;
  }

 private:
  ActorContext context_;
  PartitionId partition_;
  Endpoint checkpoint_actor_;
  std::uint64_t backlog_bytes_ = 0;
  std::uint64_t logged_bytes_ = 0;
};

}  // namespace tessdb
