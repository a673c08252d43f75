#include "cluster/durability/checkpoint_actor.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/damage_report.h"
#include "cluster/durability/disk_actor_watchdog.h"

namespace tessdb {

CheckpointActor::CheckpointActor(const ActorContext& context, FileSystem& files,
                                 FormatUpgrader upgrader)
    : context_(context),
      settings_(context.config.durability),
      files_(files),
      upgrader_(upgrader),
      workers_(context.transport),
      written_bytes_(context.metrics.get_counter("checkpoint_written_bytes_total",
                                                 "Bytes written to checkpoints, copies included")),
      restored_bytes_(context.metrics.get_counter("restored_bytes_total",
                                                  "Checkpoint and log bytes restored from disk")) {}

void CheckpointActor::handle_message(const Message& message, TimePoint /*now*/) {
  dispatch_message<DiskActorProbe>(
      message, [&](const auto& probe) { context_.transport.send(message.sender, probe); });
  dispatch_message<CreateCheckpoint>(message,
                                     [&](const auto& request) { create_checkpoint(request); });
  dispatch_message<WritePiece>(message, [&](const auto& request) { write_piece(request); });
  dispatch_message<FinishCheckpoint>(
      message, [&](const auto& request) { finish_checkpoint(request.checkpoint); });
  dispatch_message<CancelDiskWork>(message, [&](const auto& request) {
    workers_.record_worker(request.partition, message.sender);
    cancel_work(request.partition);
  });
  dispatch_message<RemoveFiles>(message, [&](const RemoveFiles& request) {
    for (const std::string& name : request.names) {
      remove_file(name);
    }
    if (message.sender.actor_index == kLogActor) {
      context_.transport.send(message.sender, FilesRemoved{});
    }
  });
  dispatch_message<VerifyFile>(
      message, [&](VerifyFile& request) { verifier_.emplace(files_, std::move(request.file)); });
  dispatch_message<RestorePlanned>(message, [&](auto& request) { start_read(std::move(request)); });
  dispatch_message<RestoreDataConsumed>(message, [&](const RestoreDataConsumed& consumed) {
    if (const auto read = reads_.find(consumed.partition); read != reads_.end()) {
      read->second.unconsumed_bytes -= consumed.byte_count;
    }
  });
}

TimePoint CheckpointActor::poll(TimePoint now) {
  TimePoint next_poll_time = continue_verification(now);
  if (!read_backs_.empty()) {
    continue_read_back();
    next_poll_time = now;
  }
  for (auto read = reads_.begin(); read != reads_.end();) {
    if (read->second.unconsumed_bytes >= settings_.restore_window_bytes) {
      ++read;
    } else {
      read = continue_read(read->first, read->second) ? std::next(read) : reads_.erase(read);
      next_poll_time = now;
    }
  }
  return next_poll_time;
}

void CheckpointActor::create_checkpoint(const CreateCheckpoint& request) {
  writes_.erase(request.partition);
  auto writer =
      CheckpointWriter::create(files_, request.partition, request.id, settings_.disk_io_bytes);
  if (writer.is_ok()) {
    writes_.emplace(request.partition, Write{request.id, std::move(*writer)});
  } else {
    fail_checkpoint(request.partition, request.id, writer.get_status());
  }
}

void CheckpointActor::write_piece(const WritePiece& request) {
  const ByteView piece = request.piece.bytes;
  if (const auto write = writes_.find(request.partition); write != writes_.end()) {
    if (const Status status = write->second.writer.append_piece(piece); status.is_ok()) {
      written_bytes_.add(static_cast<std::int64_t>(piece.size()));
      std::uint64_t& unreported_bytes = write->second.unreported_bytes;
      unreported_bytes += piece.size();
      if (unreported_bytes >= settings_.disk_io_bytes) {
        report_progress(request.partition, std::exchange(unreported_bytes, 0));
      }
    } else {
      fail_checkpoint(request.partition, write->second.id, status);
    }
  }
  backlogs_[request.partition].release_bytes(context_, workers_, request.partition, piece.size());
}

void CheckpointActor::finish_checkpoint(CheckpointHeader checkpoint) {
  auto write = writes_.extract(checkpoint.partition);
  if (write.empty()) {
    return;  // It has failed already.
  }
  if (const Status status = write.mapped().writer.finish(checkpoint); status.is_ok()) {
    read_backs_.emplace(checkpoint.partition,
                        ReadBack{checkpoint, {files_, make_stored_file(checkpoint)}});
  } else {
    remove_file(format_checkpoint_name(checkpoint.partition, checkpoint.id));
    fail_checkpoint(checkpoint.partition, checkpoint.id, status);
  }
}

// A checkpoint makes the older files obsolete, so it counts only once the disk has returned it.
void CheckpointActor::continue_read_back() {
  ReadBack& read_back = read_backs_.begin()->second;
  const CheckpointHeader checkpoint = read_back.checkpoint;
  const Result<bool> is_complete = read_back.verifier.verify_bytes(settings_.disk_io_bytes);
  if (is_complete.get_code() == ErrorCode::kCorruption) {
    report_damage(context_, is_complete.get_status());
  }
  if (!is_complete.is_ok()) {
    fail_checkpoint(checkpoint.partition, checkpoint.id, is_complete.get_status());
  } else if (*is_complete) {
    read_backs_.erase(checkpoint.partition);
    workers_.send(CheckpointWritten{checkpoint.partition, checkpoint});
  } else {
    report_progress(checkpoint.partition, settings_.disk_io_bytes);
  }
}

void CheckpointActor::report_progress(PartitionId partition, std::uint64_t byte_count) {
  context_.transport.send({context_.self.node, kLogActor},
                          CheckpointProgress{partition, byte_count}, Urgency::kDeferred);
}

void CheckpointActor::fail_checkpoint(PartitionId partition, CheckpointId id, const Status& error) {
  report_checkpoint_error(context_, partition, error);
  cancel_work(partition);
  workers_.send(CheckpointWritten{partition, {.id = id}, error});
}

// Every partition starts with a cancellation, which also removes what an earlier process left.
void CheckpointActor::cancel_work(PartitionId partition) {
  reads_.erase(partition);
  writes_.erase(partition);
  if (const auto read_back = read_backs_.extract(partition)) {
    remove_file(read_back.mapped().verifier.get_name());
  }
  remove_file(format_partial_checkpoint_name(partition));
}

// A removal need not be durable or succeed: the next process finds the file obsolete again.
void CheckpointActor::remove_file(const std::string& name) {
  const Status status = files_.remove_file(name);
  if (status.is_ok()) {
    context_.metrics.get_counter("removed_files_total", "Log segments and checkpoints removed")
        .add();
  } else if (status.get_code() != ErrorCode::kNotFound) {
    spdlog::warn("cannot remove the obsolete file {}: {}", name, status);
  }
}

void CheckpointActor::start_read(RestorePlanned request) {
  reads_.erase(request.partition);
  reads_.emplace(
      request.partition,
      Read{request.restore_id, ImageReader(files_, request.partition, std::move(request.plan),
                                           settings_.disk_io_bytes, upgrader_)});
}

// Frames leave when poll returns, so sending the window in parts overlaps reading with installing.
bool CheckpointActor::continue_read(PartitionId partition, Read& read) {
  const std::uint64_t limit = read.unconsumed_bytes + settings_.restore_window_bytes / 4;
  while (read.unconsumed_bytes <= limit) {
    const Result<ImageData> data = read.reader.read_next();
    if (!data.is_ok() || data->kind == ImageDataKind::kEnd) {
      RestoreEnded ended{partition, read.restore_id, data.get_status(), read.reader.get_position()};
      if (const auto& checkpoint = read.reader.get_unread_checkpoint()) {
        ended.unread_checkpoint = checkpoint->id;
      }
      workers_.send(ended);
      return false;
    }
    workers_.send(RestoreData{partition, read.restore_id, data->kind, {data->bytes}});
    read.unconsumed_bytes += data->bytes.size();
    restored_bytes_.add(static_cast<std::int64_t>(data->bytes.size()));
  }
  return true;
}

TimePoint CheckpointActor::continue_verification(TimePoint now) {
  if (verifier_ && now >= next_verification_time_) {
    const Result<bool> is_complete = verifier_->verify_bytes(settings_.disk_io_bytes);
    if (!is_complete.is_ok() || *is_complete) {
      context_.transport.send({context_.self.node, kLogActor},
                              FileVerified{verifier_->get_name(), is_complete.get_status()});
      verifier_.reset();
    }
    next_verification_time_ = now + Duration(std::nano::den * settings_.disk_io_bytes /
                                             settings_.checkpoint_bytes_per_second);
  }
  return verifier_ ? next_verification_time_ : kNever;
}

}  // namespace tessdb
