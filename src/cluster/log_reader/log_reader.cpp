#include "cluster/log_reader/log_reader.h"

#include "protocol/log_version.h"
#include "security/credentials.h"

namespace tessdb {
namespace {

// On a slow link, a reply waits behind those of the consumer's other partitions.
constexpr Duration kCursorLifetime = 120s;
constexpr Duration kMaxEpochWait = 250ms;

bool has_replica(const View& view, NodeId node, PartitionId partition) {
  return view.topology.get_group(partition) == view.topology.get_group(node);
}

bool can_answer_read(const ReadLogRequest& request, Epoch final_epoch,
                     const SubscriptionSummary& subscriptions) {
  if (request.kind == LogReadKind::kRecentRecords) {
    return subscriptions.epoch.generation >= request.generation &&
           subscriptions.epoch >= request.complete_epoch && subscriptions.retained_epoch;
  }
  return !has_records(request.kind) || final_epoch > request.complete_epoch;
}

}  // namespace

void LogReadActor::handle_message(const Message& message, TimePoint now) {
  dispatch_message<LogReadPlanned>(message, [&](LogReadPlanned& planned) {
    const Endpoint consumer = planned.read.consumer;
    OpenCursor& open =
        cursors_
            .try_emplace(
                {consumer, planned.read.request.reader_index, planned.read.request.partition},
                OpenCursor{{files_, context_.config.durability.disk_io_bytes, upgrader_}})
            .first->second;
    open.expiry_time = now + kCursorLifetime;
    ReadLogReply reply = open.cursor.read(std::move(planned));
    const LogEntry compressed = compressor_.compress_records({.records = {reply.records}});
    reply.records = compressed.records.bytes;
    reply.uncompressed_bytes = compressed.uncompressed_bytes;
    send_log_reply(context_, consumer, reply);
  });
}

TimePoint LogReadActor::poll(TimePoint now) {
  std::erase_if(cursors_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  return cursors_.empty() ? kNever : now + kCursorLifetime;
}

bool LogReadService::handle_message(const Message& message, TimePoint now) {
  const auto handle_request = [&](const ReadLogRequest& request) {
    if (message.role < (has_records(request.kind) ? Role::kWrite : Role::kAdmin)) {
      context_.transport.send(
          message.sender,
          ReadLogReply{
              request.request_id, request.partition,
              make_error(ErrorCode::kPermissionDenied, "user \"{}\" does not have the {} role",
                         message.user, has_records(request.kind) ? "write" : "admin")});
    } else {
      consumer_versions_.record_read(request.max_version, now);
      // A standby logs in as a client.
      const bool is_from_server = message.role == Role::kNode || message.user == kClusterKeyUser;
      waiting_reads_[{message.sender, request.reader_index, request.partition}] = {
          request, now + kMaxEpochWait, is_from_server};
    }
  };
  const auto forward_reply = [&](const LogReadCompleted& completed) {
    Buffer& output = context_.transport.get_send_buffer(completed.consumer, Urgency::kImmediate);
    const std::size_t offset = begin_frame(output, ReadLogReply::kType);
    output.append(completed.encoded_reply.bytes);
    finish_frame(output, offset);
  };
  return dispatch_message<ReadLogRequest>(message, handle_request) ||
         dispatch_message<LogReadCompleted>(message, forward_reply) ||
         consumer_versions_.handle_message(message, now);
}

void LogReadService::retain_log(const RetainLog& retention) {
  if (std::exchange(retention_, retention) != retention) {
    context_.transport.send({context_.self.node, kLogActor}, retention);
  }
}

Status LogReadService::check_request(const WaitingRead& read, const View* view) const {
  const ReadLogRequest& request = read.request;
  const NodeId self = context_.self.node;
  if (view == nullptr) {
    return make_error(ErrorCode::kUnavailable, "{} is not a live replica", get_process_name(self));
  }
  if (request.cluster_id != view->cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster ID is {:016x}; expected {:016x}",
                      request.cluster_id, view->cluster_id);
  }
  // A standby also takes over the active version.
  if (const ProtocolVersion min_version = read.is_from_server
                                              ? view->active_version
                                              : get_min_consumer_version(view->active_version);
      request.max_version < min_version) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the highest version of the consumer is {}; expected at least {}",
                      request.max_version, min_version);
  }
  if (request.partition.value >= view->topology.get_partition_count() ||
      request.kind > LogReadKind::kRetainedRecords || request.reader_index >= kMaxLogReaderCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the partition is {}, the kind {} and the reader index {}; expected one of "
                      "{} partitions and {} readers",
                      request.partition, static_cast<int>(request.kind), request.reader_index,
                      view->topology.get_partition_count(), kMaxLogReaderCount);
  }
  if (request.generation != view->get_generation()) {
    return make_error(ErrorCode::kUnavailable, "the generation is {}; node {} is in generation {}",
                      request.generation, self, view->get_generation());
  }
  if (request.kind != LogReadKind::kRecords && !has_replica(*view, self, request.partition)) {
    return make_error(ErrorCode::kUnavailable, "node {} has no replica of partition {}", self,
                      request.partition);
  }
  return {};
}

TimePoint LogReadService::poll(const View* view, Epoch durable, Epoch stable,
                               const SubscriptionSummary& subscriptions, TimePoint now) {
  TimePoint deadline = kNever;
  std::erase_if(waiting_reads_, [&](const auto& entry) {
    const Endpoint consumer = std::get<Endpoint>(entry.first);
    const ReadLogRequest& request = entry.second.request;
    ReadLogReply reply{request.request_id, request.partition, check_request(entry.second, view)};
    if (reply.status.is_ok()) {
      const Epoch final_epoch = request.needs_protection ? stable : durable;
      if (can_answer_read(request, final_epoch, subscriptions)) {
        context_.transport.send(
            {context_.self.node, kLogActor},
            PlanLogRead{consumer, request, final_epoch, view->restart_epochs,
                        has_replica(*view, context_.self.node, request.partition),
                        view->diverged_disks_generation, subscriptions});
        return true;
      }
      if (now < entry.second.deadline) {
        deadline = std::min(deadline, entry.second.deadline);
        return false;
      }
      reply.complete_epoch = request.complete_epoch;
    }
    context_.transport.send(consumer, reply);
    return true;
  });
  return deadline;
}

}  // namespace tessdb
