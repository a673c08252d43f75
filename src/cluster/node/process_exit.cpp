#include "cluster/node/process_exit.h"

#include "cluster/replication/inherited_mirrors.h"
#include "common/errors.h"

namespace tessdb {

void ProcessExit::start_exit(bool is_cluster_stop, TimePoint now) {
  if (is_started()) {
    return;
  }
  start_time_ = now;
  is_cluster_stop_ = is_cluster_stop;
  if (membership_.is_ready()) {
    close_logs();
  } else if (list_inherited_mirrors(context_.shared_memory, context_.incarnation).empty()) {
    request_exit({});  // Such a process has neither answered nor acknowledged anything.
  }
}

void ProcessExit::close_logs() {
  has_closed_logs_ = true;
  if (is_cluster_stop_) {
    membership_.stop_voting();
  }
  for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
    context_.transport.send(get_worker_endpoint(context_.self.node, index),
                            CloseLogs{is_cluster_stop_});
  }
}

bool ProcessExit::handle_message(const Message& message) {
  return dispatch_message<LogsClosed>(
             message, [&](LogsClosed& closed) { add_log_ends(std::move(closed)); }) ||
         dispatch_message<LogsSaved>(message, [&](const LogsSaved& saved) {
           ++saved_worker_count_;
           has_failed_write_ |= !saved.is_ok;
           has_unsaved_mirror_ |= saved.has_unsaved_mirror;
         });
}

// The successor compares its logs with the record, so the record need not wait for their writes.
void ProcessExit::add_log_ends(LogsClosed closed) {
  ends_.generation = closed.ends.generation;
  ends_.replicas.merge(closed.ends.replicas);
  ends_.witnesses.merge(closed.ends.witnesses);
  ends_.views.merge(closed.ends.views);
  lacks_inherited_log_ |= closed.lacks_inherited_log;
  if (++closed_worker_count_ == context_.get_worker_count()) {
    membership_.record_exit(make_exit_record());
  }
}

ExitRecord ProcessExit::make_exit_record() const {
  ExitRecord record = lacks_inherited_log_ ? ExitRecord{} : membership_.get_exit_record();
  record.incarnations.push_back(context_.incarnation);
  if (ends_.generation != 0) {
    const LogEnds inherited = std::exchange(record.ends, ends_);
    record.ends.is_mirrored = inherited.is_mirrored && inherited.generation == ends_.generation;
    // The workers may not have read these logs yet.
    for (const auto& [partition, end] : inherited.witnesses) {
      if (inherited.generation == ends_.generation) {
        record.ends.witnesses[partition] = std::max(record.ends.witnesses[partition], end);
      }
    }
  }
  if (durability_ != nullptr) {
    record.announced_epoch = std::max(record.announced_epoch, durability_->get_epochs().announced);
    record.durable_epoch = std::max(record.durable_epoch, durability_->get_epochs().durable);
  }
  return record;
}

// A disk that is only slow gets command_timeout for its backlog.
TimePoint ProcessExit::get_deadline() const {
  const bool is_disk_failing = membership_.get_peers().get_self().report.cannot_sync_votes ||
                               (durability_ != nullptr && durability_->has_disk_error());
  return start_time_ + (is_disk_failing ? context_.config.durability.disk_timeout
                                        : context_.config.membership.command_timeout);
}

TimePoint ProcessExit::poll(TimePoint now) {
  if (!is_started() || is_requested_) {
    return kNever;
  }
  if (!has_closed_logs_ && membership_.is_ready()) {
    close_logs();
  }
  const bool is_finished =
      saved_worker_count_ == context_.get_worker_count() && !membership_.is_saving_stop();
  if (!is_finished && now < get_deadline()) {
    return get_deadline();
  }
  if (is_finished && has_unsaved_mirror_) {
    request_exit(make_unsaved_mirror_error());
    return kNever;
  }
  request_exit(is_finished && !has_failed_write_
                   ? Status()
                   : make_error(ErrorCode::kIoError,
                                "the logs and the voter state did not reach data_directory {} "
                                "within {} ms, so this exit counts as a crash",
                                context_.config.get_process(context_.self.node).data_directory,
                                (now - start_time_) / 1ms));
  return kNever;
}

void ProcessExit::request_exit(Status status) {
  is_requested_ = true;
  if (status.is_ok()) {
    remove_saved_mirrors(context_.shared_memory, context_.incarnation);
  }
  context_.process.request_exit(std::move(status));
}

}  // namespace tessdb
