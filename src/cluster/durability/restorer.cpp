#include "cluster/durability/restorer.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/damage_report.h"

namespace tessdb {

void Restorer::start(RestoreTarget target, const View& view, std::optional<RestoredImage> applied) {
  cancel();
  applied_ = applied;
  has_reported_io_error_ = false;
  is_deferred_ = target == RestoreTarget::kDeferredRestartEpoch;
  request_ = {channel_.get_partition(), request_.restore_id, target, view.restart_epochs};
  if (const Seal* seal = view.get_group(request_.partition).find_complete_seal()) {
    request_.sealed_end = {seal->epoch.generation,
                           find_complete_seal(view, request_.partition)->end.lsn};
  }
  channel_.send_to_log_actor(request_);
}

void Restorer::resume() {
  is_deferred_ = false;
  if (const std::optional<RestorePlanned> read = std::exchange(deferred_read_, {})) {
    channel_.send_to_checkpoint_actor(*read);
  }
}

void Restorer::cancel() {
  deferred_read_.reset();
  last_records_.reset();
  ++request_.restore_id;
  consumed_bytes_ = 0;
  retry_time_ = kNever;
  outcome_.reset();
}

void Restorer::handle_message(const Message& message, TimePoint now) {
  const auto if_current = [this](auto handler) {
    return [this, handler](const auto& reply) {
      if (reply.restore_id == request_.restore_id) {
        handler(reply);
      }
    };
  };
  dispatch_message<RestorePlanned>(
      message, if_current([&](const RestorePlanned& planned) { handle_plan(planned); }));
  dispatch_message<RestoreData>(
      message, if_current([&](const RestoreData& data) { handle_data(data, now); }));
  dispatch_message<RestoreEnded>(
      message, if_current([&](const RestoreEnded& ended) { handle_end(ended, now); }));
}

TimePoint Restorer::poll(TimePoint now) {
  if (consumed_bytes_ > 0) {
    channel_.send_to_checkpoint_actor(
        RestoreDataConsumed{request_.partition, std::exchange(consumed_bytes_, 0)});
  }
  if (now >= retry_time_) {
    retry_time_ = kNever;
    channel_.send_to_log_actor(request_);
  }
  return retry_time_;
}

void Restorer::continue_from_state(const RestoredImage& applied, RestorePlanned& planned) {
  RestorePlan& plan = planned.plan;
  if (plan.image != applied.image ||
      (plan.checkpoint && plan.checkpoint->start.lsn > applied.position.lsn)) {
    state_.clear();
    return;
  }
  plan.checkpoint.reset();
  plan.start = applied.position;
  channel_.get_context()
      .metrics
      .get_counter("continued_restores_total", "Partitions promoted from a standby's memory")
      .add();
}

void Restorer::handle_plan(RestorePlanned planned) {
  if (const std::optional<RestoredImage> applied = std::exchange(applied_, {})) {
    continue_from_state(*applied, planned);
  }
  if (!planned.status.is_ok()) {
    outcome_ = planned.status;
    return;
  }
  const RestorePlan& plan = planned.plan;
  image_ = plan.image;
  if (kept_record_bytes_ > 0) {
    last_records_.emplace().reset(plan.checkpoint ? plan.checkpoint->start : plan.start);
  }
  checkpoint_ = plan.checkpoint ? std::optional(plan.checkpoint->id) : std::nullopt;
  if (request_.target == RestoreTarget::kDeferredRestartEpoch) {
    request_.continued_image = image_;
  }
  if (!image_) {
    outcome_ = RestoredImage{};
  } else if (is_deferred_) {
    deferred_read_ = planned;
  } else {
    channel_.send_to_checkpoint_actor(planned);
  }
}

void Restorer::handle_data(const RestoreData& data, TimePoint now) {
  const ByteView bytes = data.data.bytes;
  consumed_bytes_ += bytes.size();
  const bool is_piece = data.kind == ImageDataKind::kPiece;
  const Status status = is_piece ? state_.install_piece(bytes) : replay_records(bytes);
  if (!status.is_ok()) {
    fail_attempt(status, is_piece ? checkpoint_ : std::nullopt, now);
  }
}

void Restorer::handle_end(const RestoreEnded& ended, TimePoint now) {
  if (!ended.status.is_ok()) {
    fail_attempt(ended.status, ended.unread_checkpoint, now);
    return;
  }
  const std::string metric_name =
      fmt::format(R"(restores_total{{reason="{}",base="{}"}})",
                  request_.target == RestoreTarget::kEndOfLog ? "rejoin" : "cluster_recovery",
                  checkpoint_ ? "checkpoint" : "log");
  channel_.get_context().metrics.get_counter(metric_name, "Partitions restored from disk").add();
  outcome_ = RestoredImage{image_, ended.position};
}

Status Restorer::replay_records(ByteView records) {
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    TESSDB_RETURN_IF_ERROR(state_.replay_record(*record, request_.restart_epochs));
    if (last_records_) {
      last_records_->append(*record);
    }
  }
  if (last_records_) {
    last_records_->trim(kept_record_bytes_, last_records_->get_tail().lsn);
  }
  return {};
}

void Restorer::fail_attempt(const Status& error, std::optional<CheckpointId> checkpoint,
                            TimePoint now) {
  cancel();
  channel_.send_to_checkpoint_actor(CancelDiskWork{request_.partition});
  state_.clear();
  request_.damaged_source.reset();
  if (error.get_code() == ErrorCode::kCorruption && image_) {
    report_damage(channel_.get_context(), error);
    request_.damaged_source = DamagedSource{*image_, checkpoint};
    retry_time_ = now;
  } else if (error.get_code() == ErrorCode::kIoError) {
    // The files may be intact, and the only ones with the last commits.
    if (!std::exchange(has_reported_io_error_, true)) {
      spdlog::error("partition {}: the restore waits for the disk: {}", request_.partition, error);
    }
    retry_time_ = now + channel_.get_settings().disk_retry_interval;
  } else {
    outcome_ = error;
  }
}

}  // namespace tessdb
