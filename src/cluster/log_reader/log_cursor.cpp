#include "cluster/log_reader/log_cursor.h"

namespace tessdb {
namespace {

// Removes the consumer's last record from `records`, which start with it or with its successor.
Status skip_known_record(ByteView& records, const ReadLogRequest& request) {
  ByteView remainder = records;
  const LogPosition first = consume_log_record(remainder).value().position;
  if (first.lsn != request.position.lsn) {
    return {};
  }
  records = remainder;
  return first == request.position
             ? Status()
             : make_error(ErrorCode::kConflict, "LSN {} of partition {} has term {}; expected {}",
                          first.lsn, request.partition, first.term, request.position.term);
}

}  // namespace

ReadLogReply LogCursor::read(LogReadPlanned planned) {
  const ReadLogRequest& request = planned.read.request;
  ReadLogReply reply{request.request_id, request.partition, planned.status, planned.range};
  if (request.kind != LogReadKind::kNextPieces) {
    base_reader_.reset();
  }
  if (!reply.status.is_ok()) {
    return reply;
  }
  if (request.kind == LogReadKind::kBaseImage) {
    const CheckpointHeader checkpoint = planned.plan.checkpoint.value_or(CheckpointHeader{});
    reply.base = {checkpoint.start, checkpoint.end_lsn, checkpoint.file_bytes};
    base_reader_.emplace(files_, request.partition, std::move(planned.plan), reply_bytes_,
                         upgrader_);
  }
  reply.subscriptions = planned.read.subscriptions;
  Status status = has_records(request.kind) ? read_records(planned, reply) : read_pieces(reply);
  if (status.is_ok()) {
    return reply;
  }
  base_reader_.reset();
  unsent_records_ = {};
  // A file may have become obsolete since the plan. The scrubber finds those that are damaged.
  if (status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kIoError) {
    status = {ErrorCode::kUnavailable, status.get_message()};
  }
  return {request.request_id, request.partition, status, planned.range};
}

Status LogCursor::read_pieces(ReadLogReply& reply) {
  if (!base_reader_) {
    return make_error(ErrorCode::kAborted, "the connection reads no base image of partition {}",
                      reply.partition);
  }
  unsent_records_ = {};
  buffer_.clear();
  std::vector<std::size_t> sizes;
  while (buffer_.size() < reply_bytes_ && !reply.has_last_piece) {
    TESSDB_ASSIGN_OR_RETURN(data, base_reader_->read_next());
    reply.has_last_piece = data.kind == ImageDataKind::kEnd;
    if (!reply.has_last_piece) {
      buffer_.append(data.bytes);
      sizes.push_back(data.bytes.size());
    }
  }
  for (ByteView pieces = buffer_.get_view(); const std::size_t size : sizes) {
    reply.pieces.push_back(pieces.substr(0, size));
    pieces.remove_prefix(size);
  }
  if (reply.has_last_piece) {
    base_reader_.reset();
  }
  return {};
}

Status LogCursor::read_records(LogReadPlanned& planned, ReadLogReply& reply) {
  const PlanLogRead& read = planned.read;
  bool is_complete = false;
  // Further records of an earlier log may become final later.
  const Epoch last_epoch =
      planned.plan.extents.empty() ? Epoch{} : planned.plan.extents.back().closed_epoch;
  const bool may_continue =
      last_epoch > read.durable && !is_epoch_lost(read.restart_epochs, last_epoch);
  if (unsent_records_.empty() || sent_position_ != read.request.position) {
    TESSDB_ASSIGN_OR_RETURN(has_all_records, load_final_records(planned));
    is_complete = has_all_records;
    unsent_records_ = buffer_.get_view();
  }
  const ByteView records = unsent_records_;
  while (!unsent_records_.empty() && records.size() - unsent_records_.size() < 2 * reply_bytes_) {
    sent_position_ = consume_log_record(unsent_records_).value().position;
  }
  reply.records = records.substr(0, records.size() - unsent_records_.size());
  if (planned.is_earlier_log && reply.records.empty()) {
    return make_error(may_continue ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                      "the log of an earlier copy has no final record after LSN {}",
                      read.request.position.lsn);
  }
  if (!is_complete || !unsent_records_.empty() || planned.is_earlier_log) {
    return {};
  }
  if (planned.range.closed_epoch >= read.durable) {
    reply.complete_epoch = read.durable;
  } else if (reply.records.empty()) {
    return make_error(ErrorCode::kUnavailable, "the disk has closed epoch {}; expected {}",
                      planned.range.closed_epoch, read.durable);
  }
  return {};
}

// A close record of a lost epoch proves nothing: the disk may still have the records that the next
// generation replaces.
Result<bool> LogCursor::load_final_records(LogReadPlanned& planned) {
  const PlanLogRead& read = planned.read;
  const LogHistoryId image = planned.plan.image.value_or(LogHistoryId{});
  ImageReader reader = open_records(read.request, std::move(planned.plan));
  buffer_.clear_and_shrink(4 * reply_bytes_);
  std::size_t final_size = 0;
  bool is_complete = false;
  while (!is_complete && final_size < reply_bytes_) {
    TESSDB_ASSIGN_OR_RETURN(data, reader.read_next());
    is_complete = data.kind == ImageDataKind::kEnd;
    ByteView records = data.bytes;
    if (!is_complete && buffer_.empty()) {
      TESSDB_RETURN_IF_ERROR(skip_known_record(records, read.request));
    }
    buffer_.append(records);
    while (!is_complete && !records.empty()) {
      const LogRecord record = consume_log_record(records).value();
      if (record.type != RecordType::kEpochClose) {
        continue;
      }
      const auto closed = Decoder(record.payload).read<Epoch>();
      if (is_epoch_lost(read.restart_epochs, closed)) {
        continue;
      }
      is_complete = closed >= read.durable;
      if (closed <= read.durable) {
        final_size = buffer_.size() - records.size();
        resume_point_ = {image, read.request.generation, record.position,
                         reader.get_entry_location()};
      }
    }
  }
  buffer_.truncate(final_size);
  return is_complete;
}

// An extent holds many epochs, which a consumer at the end of the log must not scan again.
ImageReader LogCursor::open_records(const ReadLogRequest& request, RestorePlan plan) const {
  if (resume_point_ && resume_point_->image == plan.image &&
      resume_point_->position.lsn <= request.position.lsn && !plan.extents.empty()) {
    // Only a later generation can replace a final record, so its term needs no second comparison.
    if (resume_point_->position == request.position &&
        resume_point_->generation == request.generation) {
      plan.start = request.position;
    }
    EntryLocation& first = plan.extents.front().location;
    const EntryLocation& entry = resume_point_->location;
    if (entry.segment == first.segment && entry.offset > first.offset &&
        entry.offset < first.next_offset) {
      first.offset = entry.offset;
    }
  }
  return {files_, request.partition, std::move(plan), reply_bytes_, upgrader_};
}

}  // namespace tessdb
