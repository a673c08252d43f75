#include "client/stream/change_reader.h"

#include "common/errors.h"
#include "engine/records/stored_records.h"

namespace tessdb {
namespace {

constexpr Duration kLogRetryDelay = 50ms;
constexpr Duration kAbsentNodeRetryDelay = 500ms;
// Of the epochs that the consumer has not asked for yet. Each partition can add one reply.
constexpr std::size_t kMaxBufferedBytes = 32 * kMiB;

bool is_live_node(const View& view, NodeId node) {
  return view.topology.is_member(node) && find_member(view.get_group(node).live, node) != nullptr;
}

}  // namespace

ChangeReader::ChangeReader(ClientContext& context, LogLinks& links, std::uint8_t reader_index,
                           EpochMerger::Start start, Epoch insertion_epoch, const View& view)
    : context_(context),
      links_(links),
      reader_index_(reader_index),
      insertion_epoch_(insertion_epoch),
      replica_offset_(context.random() >> 1),
      merger_(std::move(start), view.topology.get_partition_count()),
      sources_(view.topology.get_partition_count()) {}

ChangeReader::~ChangeReader() {
  for (Source& source : sources_) {
    end_request(source);
  }
}

void ChangeReader::restart_reading(EpochMerger::Start start) {
  merger_ = EpochMerger(std::move(start), sources_.size());
  view_number_ = {};
  generation_ = 0;
  error_ = {};
}

void ChangeReader::read_batch(ResultCallback<ChangeBatch> callback) {
  callback_ = std::move(callback);
  deadline_ = context_.compute_deadline();
  next_poll_time_ = context_.now;
}

void ChangeReader::handle_view_change(const View& view) {
  view_number_ = view.number;
  next_poll_time_ = context_.now;
  if (std::exchange(generation_, view.get_generation()) == view.get_generation()) {
    for (Source& source : sources_) {
      if (source.request_id != 0 && !is_live_node(view, source.node)) {
        fail_request(source, make_error(ErrorCode::kUnavailable, "node {} has left", source.node));
      }
    }
    return;
  }
  for (Source& source : sources_) {
    end_request(source);
    source = {};
  }
  merger_.rewind_decoders();
  if (const Epoch position = merger_.get_position(); is_epoch_lost(view.restart_epochs, position) ||
                                                     is_epoch_forked(view, position) ||
                                                     position.generation > generation_) {
    error_ = make_error(ErrorCode::kFailedPrecondition,
                        "the position is epoch {}, whose commits an operator has discarded or "
                        "declared uncertain; the consumer may have changes that the cluster lacks",
                        position);
  }
}

void ChangeReader::handle_reply(NodeId sender, const ReadLogReply& reply, const View& view) {
  if (view.number != view_number_) {
    handle_view_change(view);
  }
  if (reply.partition.value >= sources_.size()) {
    return;
  }
  Source& source = sources_[reply.partition.value];
  const bool is_awaited =
      source.request_id == reply.request_id && source.request_id != 0 && source.node == sender;
  if (is_awaited) {
    links_.silence_timeout.record_reply(context_.now - source.time);
  }
  // A request may be queued behind earlier ones. Later ones would hide its loss forever.
  for (Source& other : sources_) {
    if (other.request_id > reply.request_id && other.node == sender) {
      other.time = context_.now;
    }
  }
  if (!is_awaited) {
    return;
  }
  next_poll_time_ = context_.now;
  const ErrorCode code = reply.status.get_code();
  if (code == ErrorCode::kOk) {
    end_request(source);
    source = {.node = sender,
              .has_answered = true,
              .complete_epoch = reply.complete_epoch,
              .failure_count = source.failure_count};
    if (const Status status = decode_reply(reply, view); !status.is_ok()) {
      error_ = make_error(status.get_code(), "partition {} on node {}: {}", reply.partition, sender,
                          status.get_message());
    }
    return;
  }
  fail_request(source, reply.status);
  if (code == ErrorCode::kNotFound || code == ErrorCode::kConflict) {
    source.nodes_without_log.insert(sender);
    source.time = context_.now;
  } else if (code != ErrorCode::kUnavailable) {
    error_ = reply.status;
  }
}

Status ChangeReader::decode_reply(const ReadLogReply& reply, const View& view) {
  TESSDB_RETURN_IF_ERROR(expand_log_reply(reply, records_));
  PartitionDecoder& decoder = merger_.get_decoder(reply.partition);
  if (decoder.get_position().lsn == 0) {
    // A replica that has not heard of the subscription yet may remove earlier records.
    decoder.set_first_mark_epoch(reply.range.closed_epoch);
  }
  return decoder.decode_records(records_.get_view(), view.restart_epochs);
}

void ChangeReader::handle_link_failure(NodeId node, const Status& error) {
  for (Source& source : sources_) {
    if (source.request_id != 0 && source.node == node) {
      fail_request(source, make_error(error.get_code(), "node {}: {}", node, error.get_message()));
      next_poll_time_ = context_.now;
    }
  }
}

void ChangeReader::end_request(Source& source) {
  if (std::exchange(source.request_id, 0) != 0) {
    context_.log_sources.erase(context_.log_sources.find(source.node));
  }
}

void ChangeReader::fail_request(Source& source, Status error) {
  end_request(source);
  ++source.failure_count;
  source.time = context_.now + (std::exchange(source.has_answered, false) ? 0ns : kLogRetryDelay);
  source.error = std::move(error);
}

std::optional<NodeId> ChangeReader::choose_node(PartitionId partition, const View& view) {
  Source& source = sources_[partition.value];
  if (source.has_answered && is_live_node(view, source.node)) {
    return source.node;
  }
  std::vector<Member> candidates = view.get_group(partition).live;
  const auto lacks_log = [&](NodeId node) { return source.nodes_without_log.contains(node); };
  const auto remove_asked_nodes = [&] {
    std::erase_if(candidates, [&](Member member) { return lacks_log(member.node); });
  };
  remove_asked_nodes();
  // A former owner may have the log. A replica that lags must not keep it from being asked.
  if (!source.nodes_without_log.empty() &&
      (candidates.empty() || source.error.get_code() == ErrorCode::kUnavailable)) {
    candidates = list_live_nodes(view);
    remove_asked_nodes();
  }
  if (!candidates.empty()) {
    return candidates[(replica_offset_ + source.failure_count) % candidates.size()].node;
  }
  std::vector<NodeId> absent_nodes = view.topology.list_members();
  std::erase_if(absent_nodes, lacks_log);
  const std::string text = fmt::format("the log of partition {} after epoch {}", partition,
                                       merger_.get_decoder(partition).get_closed_epoch());
  if (source.nodes_without_log.empty()) {
    source.error = make_offline_error(view, partition);
  } else if (!absent_nodes.empty()) {
    source.error = make_error(ErrorCode::kUnavailable, "no live node has {}; nodes {} are absent",
                              text, fmt::join(absent_nodes, ", "));
  } else {
    error_ = make_error(
        ErrorCode::kExpired,
        "the position is too old: no node has {}, because it exceeded "
        "durability.max_retained_log_bytes or the free disk space, or its disks were replaced",
        text);
  }
  source.time = context_.now + kAbsentNodeRetryDelay;
  return std::nullopt;
}

void ChangeReader::send_request(PartitionId partition, const View& view) {
  const std::optional<NodeId> node = choose_node(partition, view);
  if (!node) {
    return;
  }
  Source& source = sources_[partition.value];
  source.node = *node;
  source.request_id = ++links_.last_request_id;
  source.time = context_.now;
  context_.log_sources.insert(*node);
  const LogPosition position = merger_.get_decoder(partition).get_position();
  const bool is_first = position.lsn == 0;
  context_.transport.send(
      get_control_endpoint(*node),
      ReadLogRequest{.request_id = source.request_id,
                     .partition = partition,
                     .kind = is_first ? LogReadKind::kRecentRecords : LogReadKind::kRecords,
                     .cluster_id = view.cluster_id,
                     .generation = generation_,
                     .position = position,
                     .complete_epoch = is_first ? insertion_epoch_ : source.complete_epoch,
                     .needs_protection = true,
                     .reader_index = reader_index_});
}

TimePoint ChangeReader::poll_sources(const View& view) {
  const Epoch closed_epoch = merger_.get_closed_epoch();
  TimePoint next_time = kNever;
  for (PartitionId partition; partition.value < sources_.size(); ++partition.value) {
    Source& source = sources_[partition.value];
    const PartitionDecoder& decoder = merger_.get_decoder(partition);
    const bool needs_records = decoder.get_buffered_bytes() < kMaxBufferedBytes / sources_.size() ||
                               (is_reading() && decoder.get_closed_epoch() == closed_epoch);
    if (source.request_id == 0 && needs_records && context_.now >= source.time) {
      send_request(partition, view);
    }
    if (source.request_id != 0) {
      const TimePoint deadline = source.time + links_.silence_timeout.get_duration();
      next_time = std::min(next_time, deadline);
      if (context_.now >= deadline) {
        links_.silent_nodes.insert(source.node);
      }
    } else if (needs_records) {
      next_time = std::min(next_time, source.time);
    }
  }
  return next_time;
}

Status ChangeReader::describe_timeout(const View& view) {
  const Epoch closed_epoch = merger_.get_closed_epoch();
  for (PartitionId partition; partition.value < sources_.size(); ++partition.value) {
    if (const Status& error = sources_[partition.value].error;
        !error.is_ok() && merger_.get_decoder(partition).get_closed_epoch() == closed_epoch) {
      return make_error(ErrorCode::kUnavailable, "cannot read partition {}: {}", partition,
                        error.get_message());
    }
  }
  return make_error(ErrorCode::kUnavailable, "no epoch after {} became {} before the timeout",
                    closed_epoch, view.site.has_standby() ? "protected" : "durable");
}

void ChangeReader::complete_read(const View& view) {
  const Epoch merged_epoch = merger_.get_merged_epoch();
  std::shared_ptr<const BatchContents> batch;
  if (error_.is_ok()) {
    Result<std::shared_ptr<const BatchContents>> merged = merger_.merge_batch(view);
    error_ = merged.get_status();
    batch = merged.is_ok() ? *std::move(merged) : nullptr;
  }
  if (merger_.get_merged_epoch() != merged_epoch) {
    deadline_ = context_.compute_deadline();
  }
  if (batch) {
    std::exchange(callback_, {})(ChangeBatch(std::move(batch)));
  } else if (!error_.is_ok() || context_.now >= deadline_) {
    std::exchange(callback_, {})(error_.is_ok() ? describe_timeout(view) : error_);
  }
}

TimePoint ChangeReader::poll(const View& view) {
  if (context_.is_closing()) {
    error_ = context_.closing_error;
  } else if (view.number != view_number_) {
    handle_view_change(view);
  } else if (context_.now < next_poll_time_) {
    return next_poll_time_;
  }
  if (is_reading()) {
    complete_read(view);
  }
  next_poll_time_ = error_.is_ok() ? poll_sources(view) : kNever;
  if (is_reading()) {
    next_poll_time_ = std::min(next_poll_time_, error_.is_ok() ? deadline_ : context_.now);
  }
  return next_poll_time_;
}

}  // namespace tessdb
