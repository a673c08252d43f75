// The calls of AsyncClient that concern subscriptions.

#include "client/client_components.h"
#include "client/stream/subscription_rows.h"
#include "common/errors.h"
#include "common/user_text.h"
#include "engine/program/hidden_tables.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

void execute_row_request(AsyncClient& client, const RowRequest& request,
                         TransactionCallback callback) {
  client.execute_async(request.program, request.parameters, {}, std::move(callback));
}

// Passes the result of the update, or its epoch.
void update_position(AsyncClient& client, const ChangeBatch& batch, bool includes_catalog,
                     const ResultCallback<Epoch>& callback) {
  execute_row_request(client, build_position_update(batch.get_contents(), includes_catalog),
                      [=, &client](const TransactionResult& result) {
                        if (result.get_code() == ErrorCode::kConflict && !includes_catalog) {
                          return update_position(client, batch, true, callback);
                        }
                        const Status status =
                            explain_update_result(result, batch.get_contents().subscription->name);
                        callback(status.is_ok() ? Result<Epoch>(result.get_epoch()) : status);
                      });
}

// Waits until `epoch` is durable and, with a standby, protected.
void wait_until_stable(ClientComponents& components, Epoch epoch, const StatusCallback& callback) {
  components.epochs.watch_epoch(
      epoch, EpochWatcher::Wait::kUntilProtected, [=](const Result<EpochWatcher::Answer>& answer) {
        callback(
            !answer.is_ok() || answer->status == EpochStatus::kDurable
                ? answer.get_status()
                : make_error(ErrorCode::kAborted, "epoch {} was lost; repeat the call", epoch));
      });
}

Status check_subscription_name(const std::string& name) {
  const auto is_allowed = [](unsigned char letter) {
    return letter < 0x80 && (std::isalnum(letter) != 0 || letter == '_' || letter == '-');
  };
  return !name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_allowed)
             ? Status()
             : make_error(ErrorCode::kInvalidArgument,
                          "the subscription name is {}; expected 1 to {} letters, digits, "
                          "underscores or hyphens",
                          quote_excerpt(name), kMaxNameSize);
}

// Inserts the rows, reads the log until it has a resume point, and stores that.
class SubscriptionCreator : public std::enable_shared_from_this<SubscriptionCreator> {
 public:
  SubscriptionCreator(AsyncClient& client, ClientComponents& components,
                      SubscriptionIdentity subscription, ResultCallback<Epoch> callback)
      : client_(client),
        components_(components),
        subscription_(std::make_shared<const SubscriptionIdentity>(std::move(subscription))),
        callback_(std::move(callback)),
        deadline_(components.context.compute_deadline()) {}

  void start_creation() {
    const Status status = check_subscription_name(subscription_->name);
    status.is_ok() ? fetch_catalog(&SubscriptionCreator::create_table) : callback_(status);
  }

 private:
  using Step = void (SubscriptionCreator::*)();

  [[nodiscard]] const Catalog& get_catalog() const { return components_.catalog.get_catalog(); }

  // Returns a callback that runs `step` after a success.
  StatusCallback continue_with(Step step) {
    return [self = shared_from_this(), step](const Status& status) {
      status.is_ok() ? std::invoke(step, *self) : self->callback_(status);
    };
  }

  void fetch_catalog(Step next) {
    components_.catalog.fetch_catalog(kAnyPartition, continue_with(next));
  }

  void create_table() {
    for (const std::string& table : subscription_->tables) {
      if (!get_catalog().get_tables().contains(table) ||
          !SubscriptionIdentity().includes_table(table)) {
        return callback_(make_unknown_table_error(table));
      }
    }
    if (find_subscription_table(get_catalog()) != nullptr) {
      return insert_rows();
    }
    client_.create_table_async(
        make_subscription_schema(),
        [next = continue_with(&SubscriptionCreator::insert_rows)](const TransactionResult& result) {
          next(result.get_code() == ErrorCode::kAlreadyExists ? Status() : result.get_status());
        });
  }

  void insert_rows() {
    execute_row_request(
        client_, build_subscription_insertion(*subscription_, client_.get_cluster_time()),
        [self = shared_from_this()](const TransactionResult& result) {
          if (!result.is_ok()) {
            return self->callback_(explain_insertion_failure(result, self->subscription_->name));
          }
          self->insertion_epoch_ = result.get_epoch();
          self->report_errors_as_unknown();
          wait_until_stable(self->components_, result.get_epoch(),
                            self->continue_with(&SubscriptionCreator::start_attempt));
        });
  }

  // Any other error would promise that the call has changed nothing.
  void report_errors_as_unknown() {
    callback_ = [callback = std::move(callback_),
                 name = subscription_->name](Result<Epoch> result) {
      callback(
          result.is_ok()
              ? std::move(result)
              : make_error(
                    ErrorCode::kOutcomeUnknown,
                    "subscription '{}' may exist and retain log; create it again or drop it: {}",
                    name, result.get_status().get_message()));
    };
  }

  void start_attempt() { fetch_catalog(&SubscriptionCreator::read_resume_point); }

  void repeat_attempt(const Status& cause) {
    constexpr Duration kAttemptDelay = 50ms;
    if (components_.context.now >= deadline_ || components_.context.is_closing()) {
      return callback_(cause);
    }
    components_.delayed_tasks.emplace(components_.context.now + kAttemptDelay,
                                      [self = shared_from_this()] { self->start_attempt(); });
  }

  void read_resume_point() {
    for (const auto& [name, table] : get_catalog().get_tables()) {
      if (is_staged_table_name(name) && subscription_->includes_table(get_real_table_name(name))) {
        return repeat_attempt(make_error(
            ErrorCode::kUnavailable, "a SQL transaction was loading table '{}' until the timeout",
            get_real_table_name(name)));
      }
    }
    const auto point = std::make_shared<const ResumePoint>(
        ResumePoint{components_.context.latest_epoch, {}, get_catalog()});
    const Result<SubscriptionCursor> cursor = components_.readers.add_reader(
        {subscription_, point, {}, {}, Timestamp()}, insertion_epoch_);
    if (!cursor.is_ok()) {
      return callback_(cursor.get_status());
    }
    components_.readers.find_reader(*cursor)->read_batch(
        [self = shared_from_this()](const Result<ChangeBatch>& batch) {
          if (!batch.is_ok()) {
            return self->callback_(batch.get_status());
          }
          self->batch_ = *batch;
          self->fetch_catalog(&SubscriptionCreator::store_resume_point);
        });
  }

  // The batch's epoch is closed, so an unchanged version is that of its end.
  void store_resume_point() {
    if (get_catalog().get_version() != batch_->get_contents().resume_point->catalog.get_version()) {
      return repeat_attempt({ErrorCode::kSchemaChanged, "the schema changed until the timeout"});
    }
    update_position(
        client_, *batch_, true, [self = shared_from_this()](const Result<Epoch>& epoch) {
          const StatusCallback finish = self->continue_with(&SubscriptionCreator::finish_creation);
          epoch.is_ok() ? wait_until_stable(self->components_, *epoch, finish)
                        : finish(epoch.get_status());
        });
  }

  void finish_creation() { callback_(batch_->get_epoch()); }

  AsyncClient& client_;
  ClientComponents& components_;
  std::shared_ptr<const SubscriptionIdentity> subscription_;
  ResultCallback<Epoch> callback_;
  TimePoint deadline_;
  Epoch insertion_epoch_;
  std::optional<ChangeBatch> batch_;
};

Result<SubscriptionCursor> open_cursor(ClientComponents& components, const std::string& name,
                                       std::optional<Epoch> position,
                                       const TransactionResult& result) {
  if (!result.is_ok()) {
    return result.get_code() == ErrorCode::kUnknownTable ? make_unknown_subscription_error(name)
                                                         : result.get_status();
  }
  TESSDB_ASSIGN_OR_RETURN(start, parse_subscription_read(result, name));
  const View& view = components.views.get_view().value();
  if (start.resume_point->marks.size() != view.topology.get_partition_count()) {
    return make_error(ErrorCode::kCorruption, "subscription '{}' has {} partitions; expected {}",
                      name, start.resume_point->marks.size(), view.topology.get_partition_count());
  }
  if (position && (is_foreign_epoch(view, result.get_epoch(), *position) ||
                   *position > components.context.latest_epoch)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the position is epoch {}, which this cluster has not issued; its epoch is {}", *position,
        components.context.latest_epoch);
  }
  if (position && *position < start.last_change_epoch) {
    return make_error(ErrorCode::kExpired,
                      "the position is too old: it is epoch {}, and subscription '{}' has only the "
                      "changes after epoch {}",
                      *position, name, start.last_change_epoch);
  }
  start.position = std::max(start.position, position.value_or(Epoch{}));
  return components.readers.add_reader(std::move(start));
}

// An acknowledgement that was still under way when the cursor opened may have released the log.
// Otherwise the subscription is marked as failed, which releases the rest and raises the alert.
void handle_missing_log(AsyncClient& client, ClientComponents& components,
                        const SubscriptionCursor& cursor, const Status& error,
                        const ResultCallback<ChangeBatch>& callback) {
  const SubscriptionIdentity subscription =
      components.readers.find_reader(cursor)->get_merger().get_subscription();
  const auto handle_rows = [=, &client, &components](const TransactionResult& result) {
    Result<EpochMerger::Start> start =
        result.is_ok() ? parse_subscription_read(result, subscription.name) : result.get_status();
    if (!start.is_ok()) {
      return callback(start.get_status());
    }
    ChangeReader& reader = *components.readers.find_reader(cursor);
    const Epoch position = reader.get_merger().get_position();
    if (start->subscription->id != subscription.id || start->last_change_epoch > position) {
      return callback(
          make_error(ErrorCode::kExpired,
                     "the position is too old: another consumer has passed epoch {}, or "
                     "has created subscription '{}' again",
                     position, subscription.name));
    }
    if (start->resume_point->epoch > reader.get_merger().get_merged_epoch()) {
      start->position = std::max(start->position, position);
      reader.restart_reading(*std::move(start));
      return client.read_changes_async(cursor, callback);
    }
    execute_row_request(client, build_failure_update(subscription, start->position, error),
                        [=](const TransactionResult& /*result*/) { callback(error); });
  };
  execute_row_request(client, build_subscription_read(subscription.name), handle_rows);
}

}  // namespace

void AsyncClient::create_subscription_async(std::string name, std::vector<std::string> tables,
                                            ResultCallback<Epoch> callback) {
  post([this, name = std::move(name), tables = std::move(tables),
        callback = std::move(callback)](ClientComponents& components) {
    const auto id = static_cast<std::int64_t>(components.context.random());
    std::make_shared<SubscriptionCreator>(*this, components, SubscriptionIdentity{name, id, tables},
                                          callback)
        ->start_creation();
  });
}

void AsyncClient::drop_subscription_async(std::string name, StatusCallback callback) {
  const RowRequest request = build_subscription_erasure(name);
  execute_async(
      request.program, request.parameters, {.waits_for_durability = true},
      [name = std::move(name), callback = std::move(callback)](const auto& result) {
        const bool is_unknown = result.get_code() == ErrorCode::kUnknownTable ||
                                (result.has_results() && !result[0].has_row());
        callback(is_unknown ? make_unknown_subscription_error(name) : result.get_status());
      });
}

void AsyncClient::list_subscriptions_async(ResultCallback<std::vector<SubscriptionInfo>> callback) {
  execute_row_request(*this, build_subscription_listing(),
                      [callback = std::move(callback)](const TransactionResult& result) {
                        if (result.is_ok()) {
                          callback(parse_subscription_listing(result));
                        } else if (result.get_code() == ErrorCode::kUnknownTable) {
                          callback(std::vector<SubscriptionInfo>());
                        } else {
                          callback(result.get_status());
                        }
                      });
}

void AsyncClient::open_subscription_async(std::string name, std::optional<Epoch> position,
                                          ResultCallback<SubscriptionCursor> callback) {
  post([this, name = std::move(name), position,
        callback = std::move(callback)](ClientComponents& components) {
    execute_row_request(*this, build_subscription_read(name),
                        [=, &components](const TransactionResult& result) {
                          callback(open_cursor(components, name, position, result));
                        });
  });
}

void AsyncClient::read_changes_async(const SubscriptionCursor& cursor,
                                     ResultCallback<ChangeBatch> callback) {
  post([this, cursor, callback = std::move(callback)](ClientComponents& components) {
    ChangeReader* reader = components.readers.find_reader(cursor);
    if (reader == nullptr || reader->is_reading()) {
      return callback(Status(ErrorCode::kFailedPrecondition,
                             "the cursor belongs to another client, or is being read already"));
    }
    reader->read_batch([this, &components, cursor, callback](Result<ChangeBatch> batch) {
      batch.get_code() == ErrorCode::kExpired
          ? handle_missing_log(*this, components, cursor, batch.get_status(), callback)
          : callback(std::move(batch));
    });
  });
}

void AsyncClient::acknowledge_changes_async(const ChangeBatch& batch, StatusCallback callback) {
  update_position(*this, batch, false,
                  [callback = std::move(callback)](const Result<Epoch>& epoch) {
                    callback(epoch.get_status());
                  });
}

}  // namespace tessdb
