#include "client/slices/sliced_transaction.h"

#include "client/client_components.h"
#include "engine/program/program_errors.h"

namespace tessdb {

struct EndProgress {
  std::size_t remaining_count = 0;
  Status status{};
  StatusCallback callback;
};

namespace {

// If the concurrent writes keep a sweep from catching up for this many slices, they must wait.
constexpr std::uint32_t kMaxCatchUpSliceCount = 256;

// Owns the bytes of a request, which the dispatcher may send after its batch is gone.
struct RequestStorage {
  std::string program;
  std::string items;
};

}  // namespace

SliceOwner make_slice_owner(Timestamp start_time, std::uint64_t random) {
  constexpr unsigned kRandomBitCount = 21;
  const std::uint64_t milliseconds = start_time.time_since_epoch() / 1ms;
  return (milliseconds << kRandomBitCount | (1 + random % ((1U << kRandomBitCount) - 1))) &
         INT64_MAX;
}

void SlicedTransaction::open(AsyncClient& client, const Options& options,
                             ResultCallback<std::shared_ptr<SlicedTransaction>> callback) {
  client.post([&client, options, callback = std::move(callback)](ClientComponents& components) {
    if (components.context.is_closing() || !components.views.get_view()) {
      return callback(Status(ErrorCode::kUnavailable, "the client has no view of the cluster"));
    }
    const auto transaction = std::make_shared<SlicedTransaction>(client, components, options);
    transaction->schedule_renewal();
    callback(transaction);
  });
}

SlicedTransaction::SlicedTransaction(AsyncClient& client, ClientComponents& components,
                                     const Options& options)
    : client_(client),
      components_(components),
      options_(options),
      partitions_(components.get_topology().get_partition_count()) {}

const Catalog& SlicedTransaction::get_catalog() const { return components_.catalog.get_catalog(); }

std::shared_ptr<SliceBatch> SlicedTransaction::create_batch() const {
  return std::make_shared<SliceBatch>(components_.get_topology());
}

void SlicedTransaction::execute_batch(const std::shared_ptr<SliceBatch>& batch,
                                      StatusCallback callback) {
  SliceBatch& operations = *batch;
  read_error_ = {};
  start_round({[this, &operations](PartitionId partition, SliceRequest& request) {
                 return read_error_.is_ok() && operations.describe_operations(partition, request);
               },
               [&operations](PartitionId partition, const SliceReply& reply) {
                 return operations.record_operations(partition, reply);
               },
               [this, batch, callback = std::move(callback)](const Status& status) {
                 const Status& error = status.is_ok() ? read_error_ : status;
                 error.is_ok() ? run_ranges(batch, 0, callback) : callback(error);
               },
               batch});
}

void SlicedTransaction::run_ranges(const std::shared_ptr<SliceBatch>& batch,
                                   std::size_t first_index, const StatusCallback& callback) {
  const auto next = batch->ranges_.lower_bound(first_index);
  if (next == batch->ranges_.end()) {
    SliceBatch& changes = *batch;
    return start_round({[&changes](PartitionId partition, SliceRequest& request) {
                          return changes.describe_index_changes(partition, request);
                        },
                        [&changes](PartitionId partition, const SliceReply& reply) {
                          return changes.record_index_changes(partition, reply);
                        },
                        callback, batch});
  }
  const auto finish = [this, batch, next, callback](const Status& status) {
    // A sweep with a read error has run to its end, because no other slice can interrupt it.
    if (const Status& error = status.is_ok() ? read_error_ : status; !error.is_ok()) {
      batch->failed_operation_ = next->first;
      return callback(error);
    }
    batch->finish_range(next->second);
    run_ranges(batch, next->first + 1, callback);
  };
  has_late_rows_ = false;
  sweep_range(batch, next->second, false, [this, batch, next, finish](const Status& status) {
    status.is_ok() ? sweep_range(batch, next->second, true, finish) : finish(status);
  });
}

// All partitions first catch up, so that they finish at about the same time. If rows have begun to
// match meanwhile, more would before the commit, so the writers of the table then wait.
void SlicedTransaction::sweep_range(const std::shared_ptr<SliceBatch>& batch,
                                    SliceBatch::Range& range, bool is_finishing,
                                    StatusCallback callback) {
  const auto describe = [this, &range, is_finishing, needs_order = batch->needs_order(range)](
                            PartitionId id, SliceRequest& request) {
    const Partition& partition = partitions_[id.value];
    request.kind = SliceKind::kSweep;
    request.flags = {
        .starts_sweep = !is_finishing && partition.round_reply_count == 0,
        .finishes_sweep = is_finishing,
        .freezes_table = is_finishing && (options_.freezes_tables || has_late_rows_ ||
                                          partition.round_reply_count > kMaxCatchUpSliceCount),
        .returns_entries = needs_order};
    request.table_hash = range.program->get_operation().table->encoding_hash;
    request.program = range.program->encoding;
    request.items = {range.parameters};
    return !partition.is_done && range.partition.value_or(id) == id;
  };
  const auto record = [this, &rows = *batch, &range, is_finishing,
                       catch_up_counts = std::vector<std::uint32_t>(partitions_.size())](
                          PartitionId id, const SliceReply& reply) mutable {
    has_late_rows_ |= reply.has_late_rows;
    catch_up_counts[id.value] += reply.progress == SweepProgress::kCatchingUp ? 1 : 0;
    partitions_[id.value].is_done = is_finishing
                                        ? reply.progress == SweepProgress::kFinished
                                        : reply.progress == SweepProgress::kCaughtUp ||
                                              catch_up_counts[id.value] > kMaxCatchUpSliceCount;
    return rows.record_rows(range, reply);
  };
  start_round({describe, record, std::move(callback), batch});
}

void SlicedTransaction::validate(bool is_last, StatusCallback callback) {
  start_round({[this, is_last](PartitionId id, SliceRequest& request) {
                 request.kind = SliceKind::kValidation;
                 request.flags.is_last = is_last;
                 const Partition& partition = partitions_[id.value];
                 return partition.round_reply_count == 0 && (is_last || partition.next_index > 0);
               },
               [](PartitionId /*partition*/, const SliceReply& /*reply*/) { return true; },
               std::move(callback)});
}

void SlicedTransaction::commit(const PreparedTransaction& transaction, Parameters parameters,
                               const TransactionOptions& options, TransactionCallback callback) {
  client_.submit({.transaction = transaction,
                  .parameters = parameters,
                  .options = options,
                  .extension = encode_to_string(RequestExtension{.slice_owner = options_.owner})},
                 std::move(callback));
}

void SlicedTransaction::start_round(Round round) {
  if (round_ || has_ended_) {
    return round.finish({ErrorCode::kConflict, "an earlier large statement was interrupted"});
  }
  round_ = std::move(round);
  for (Partition& partition : partitions_) {
    partition.is_done = false;
    partition.deadline.reset();
    partition.round_reply_count = 0;
  }
  client_.post([self = shared_from_this()](ClientComponents&) { self->continue_round(); });
}

// A reply of one partition can give another one work.
void SlicedTransaction::continue_round() {
  ++busy_count_;  // A request can fail within send_slice.
  for (PartitionId id; id.value < partitions_.size() && failure_.is_ok(); ++id.value) {
    if (SliceRequest request; !partitions_[id.value].is_busy && round_->describe(id, request)) {
      send_slice(id, request);
    }
  }
  if (--busy_count_ == 0) {
    std::exchange(round_, std::nullopt)->finish(failure_);
  }
}

void SlicedTransaction::send_slice(PartitionId id, SliceRequest request) {
  Partition& partition = partitions_[id.value];
  partition.is_busy = true;
  ++busy_count_;
  // Replies append to the buffers of the batch.
  const auto storage = std::make_shared<RequestStorage>(
      RequestStorage{std::string(request.program), std::string(request.items.bytes)});
  request.program = storage->program;
  request.items = {storage->items};
  request.owner = options_.owner;
  request.index = partition.next_index;
  request.previous_token = partition.token;
  partition.deadline = partition.deadline.value_or(components_.context.compute_deadline(timeout_));
  components_.dispatcher.submit_query<SliceReply>(
      {id, *partition.deadline, Admission::kUnlimited}, request,
      [self = shared_from_this(), id, storage](const Result<SliceReply>& reply) {
        self->handle_reply(id, reply);
      });
}

void SlicedTransaction::handle_reply(PartitionId id, const Result<SliceReply>& reply) {
  Partition& partition = partitions_[id.value];
  partition.is_busy = false;
  --busy_count_;
  if (has_ended_) {
    send_end(id, nullptr);  // The slice may have arrived after the end.
  } else if (failure_.is_ok() && !(reply.is_ok() && reply->is_waiting)) {
    failure_ = reply.is_ok() ? record_reply(id, *reply) : reply.get_status();
  }
  if (failure_.is_ok() || busy_count_ == 0) {
    continue_round();
  }
}

Status SlicedTransaction::record_reply(PartitionId id, const SliceReply& reply) {
  SliceBatch* batch = round_->batch.get();
  if (!reply.status.is_ok()) {
    if (batch != nullptr) {
      batch->record_failure(id, reply);
    }
    if (reply.token == 0) {
      return reply.status;
    }
    read_error_ = read_error_.is_ok() ? reply.status : read_error_;
  }
  if (!round_->record(id, reply)) {
    return {ErrorCode::kCorruption, "the reply to a slice is malformed"};
  }
  if (batch != nullptr && batch->get_byte_count() > options_.max_batch_bytes) {
    return make_limit_error("size of the keys and results of a large statement",
                            batch->get_byte_count(), options_.max_batch_bytes);
  }
  Partition& partition = partitions_[id.value];
  partition.deadline.reset();
  ++partition.next_index;
  ++partition.round_reply_count;
  partition.token = reply.token;
  return {};
}

void SlicedTransaction::end(StatusCallback callback) {
  has_ended_ = true;
  failure_ = {ErrorCode::kAborted, "the transaction has ended"};
  const auto progress =
      std::make_shared<EndProgress>(EndProgress{partitions_.size(), {}, std::move(callback)});
  client_.post([self = shared_from_this(), progress](ClientComponents&) {
    for (PartitionId id; id.value < self->partitions_.size(); ++id.value) {
      self->send_end(id, progress);
    }
  });
}

void SlicedTransaction::send_end(PartitionId id, const std::shared_ptr<EndProgress>& progress) {
  components_.dispatcher.submit_query<SliceReply>(
      {id, components_.context.compute_deadline(), Admission::kUnlimited},
      SliceRequest{.owner = options_.owner, .kind = SliceKind::kEnd},
      [self = shared_from_this(), id, progress](const Result<SliceReply>& reply) {
        if (progress == nullptr) {
          return;
        }
        if (reply.is_ok() && reply->is_waiting) {
          return self->send_end(id, progress);
        }
        progress->status = reply.is_ok() ? progress->status : reply.get_status();
        if (--progress->remaining_count == 0) {
          progress->callback(progress->status);
        }
      });
}

void SlicedTransaction::schedule_renewal() {
  components_.delayed_tasks.emplace(
      components_.context.now + kSliceRenewalInterval, [weak = weak_from_this()] {
        const std::shared_ptr<SlicedTransaction> self = weak.lock();
        if (self == nullptr || self->has_ended_ || self->components_.context.is_closing()) {
          return;
        }
        ClientComponents& components = self->components_;
        for (PartitionId id; id.value < self->partitions_.size(); ++id.value) {
          const WorkerLink* link = components.router.get_route(id).link;
          if (link != nullptr && self->partitions_[id.value].next_index > 0) {
            components.context.transport.send(link->endpoint,
                                              RenewSlices{id, self->options_.owner});
          }
        }
        self->schedule_renewal();
      });
}

}  // namespace tessdb
