#pragma once

#include <set>

#include "client/client_context.h"
#include "client/stream/epoch_merger.h"
#include "common/silence_timeout.h"
#include "protocol/log_read_messages.h"
#include "tessdb/async_client.h"

namespace tessdb {

// The connections to control threads, which the readers of one client share.
struct LogLinks {
  std::uint64_t last_request_id = 0;
  SilenceTimeout silence_timeout;
  std::set<NodeId> silent_nodes;  // Their connections must be closed.
};

// Reads the logs of all partitions for one subscription, each from any node that has it.
class ChangeReader {
 public:
  // `context` and `links` outlive the reader. If `start` has no marks, `insertion_epoch` is that of
  // the subscription's row.
  ChangeReader(ClientContext& context, LogLinks& links, std::uint8_t reader_index,
               EpochMerger::Start start, Epoch insertion_epoch, const View& view);
  ChangeReader(const ChangeReader&) = delete;
  ChangeReader& operator=(const ChangeReader&) = delete;
  ~ChangeReader();

  // Continues from `start` after an error.
  void restart_reading(EpochMerger::Start start);
  // A later poll calls `callback`. Precondition: !is_reading().
  void read_batch(ResultCallback<ChangeBatch> callback);
  [[nodiscard]] bool is_reading() const { return callback_ != nullptr; }

  // Call for the replies of all readers, because each one shows that its connection works.
  void handle_reply(NodeId sender, const ReadLogReply& reply, const View& view);
  void handle_link_failure(NodeId node, const Status& error);
  TimePoint poll(const View& view);

  [[nodiscard]] std::uint8_t get_reader_index() const { return reader_index_; }
  [[nodiscard]] const EpochMerger& get_merger() const { return merger_; }

 private:
  struct Source {
    NodeId node;
    bool has_answered = false;     // Its last answer was no error.
    std::uint64_t request_id = 0;  // 0 while no request is outstanding.
    // That of the request, or of a reply to an earlier one. Without a request, that of the next.
    TimePoint time = TimePoint::min();
    Epoch complete_epoch;
    std::size_t failure_count = 0;
    std::set<NodeId> nodes_without_log;
    Status error;
  };

  void handle_view_change(const View& view);
  Status decode_reply(const ReadLogReply& reply, const View& view);
  void end_request(Source& source);
  void fail_request(Source& source, Status error);
  // Returns std::nullopt, with an error in `source`, if no node is worth a request.
  std::optional<NodeId> choose_node(PartitionId partition, const View& view);
  void send_request(PartitionId partition, const View& view);
  TimePoint poll_sources(const View& view);
  void complete_read(const View& view);
  [[nodiscard]] Status describe_timeout(const View& view);

  ClientContext& context_;
  LogLinks& links_;
  const std::uint8_t reader_index_;
  const Epoch insertion_epoch_;
  const std::uint64_t replica_offset_;
  EpochMerger merger_;
  std::vector<Source> sources_;  // Indexed by PartitionId.
  ViewNumber view_number_;
  std::uint32_t generation_ = 0;
  Buffer records_;
  Status error_;  // It ends the reader.
  ResultCallback<ChangeBatch> callback_;
  TimePoint deadline_ = kNever;
  TimePoint next_poll_time_ = TimePoint::min();
};

}  // namespace tessdb
