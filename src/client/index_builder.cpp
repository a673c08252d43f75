#include "client/index_builder.h"

#include <algorithm>
#include <array>

#include "client/client_components.h"
#include "common/errors.h"
#include "engine/program/time_zone_marker.h"

namespace tessdb {
namespace {

// A batch locks this many unique key entries for one two-phase commit.
constexpr std::size_t kBackfillBatchSize = 128;
constexpr std::uint32_t kMaxInterruptionCount = 20;
constexpr Duration kBuildRetryDelay = 100ms;

bool is_interruption(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes{kOverloaded,     kUnavailable, kDeadlineExceeded,
                              kOutcomeUnknown, kAborted,     kSchemaChanged};
  return std::ranges::count(kCodes, code) > 0;
}

struct StoredIndex {
  TableId id;
  bool is_ready = false;
};

// Returns std::nullopt if `built` was dropped, even if another definition has taken its name.
template <typename Element>
std::optional<StoredIndex> find_definition(const Element& built,
                                           const std::vector<Element>& elements,
                                           const std::vector<TableId>& ids) {
  const auto match = std::ranges::find_if(
      elements, [&](const Element& element) { return has_same_definition(element, built); });
  return match == elements.end()
             ? std::nullopt
             : std::optional(StoredIndex{ids[match - elements.begin()], match->is_ready});
}

class IndexBuilder : public std::enable_shared_from_this<IndexBuilder> {
 public:
  IndexBuilder(AsyncClient& client, ClientComponents& components, ChangeRequest start,
               std::string table, std::string name, TransactionCallback callback)
      : client_(client),
        components_(components),
        start_(std::move(start)),
        table_(std::move(table)),
        name_(std::move(name)),
        callback_(std::move(callback)) {}

  void start_build() {
    id_.reset();
    backfill_epochs_.clear();
    change_schema(start_, [self = shared_from_this()](const TransactionResult& result) {
      self->first_epoch_ = self->last_epoch_ = result.get_epoch();
      // After kSchemaChanged, the caller must check its statement again.
      const bool is_stale = self->has_started_ && result.get_code() == ErrorCode::kSchemaChanged;
      if (result.is_ok() || (self->has_started_ && !is_stale)) {
        self->has_started_ = true;
        self->continue_build(result.get_status(), &IndexBuilder::fetch_catalog,
                             &IndexBuilder::start_build);
      } else if (is_stale || result.get_code() == ErrorCode::kOutcomeUnknown) {
        self->abandon_build(result.get_status());
      } else {
        self->callback_(result);
      }
    });
  }

 private:
  using Step = void (IndexBuilder::*)();

  void change_schema(const ChangeRequest& request, TransactionCallback callback) {
    components_.schema_changes.emplace_back(components_).start(request, std::move(callback));
  }

  void fetch_catalog() {
    components_.catalog.fetch_catalog(kAnyPartition, [self = shared_from_this()](
                                                         const Status& status) {
      self->continue_build(status, &IndexBuilder::cover_older_rows, &IndexBuilder::fetch_catalog);
    });
  }

  [[nodiscard]] std::optional<StoredIndex> find_stored_index() const {
    const Result<const Table*> table = components_.catalog.get_catalog().find_table(table_);
    if (!table.is_ok()) {
      return std::nullopt;
    }
    const TableSchema& schema = (*table)->schema;
    const TableIds ids = (*table)->list_ids();
    const auto* addition = std::get_if<AddUniqueKey>(&start_.change);
    return addition != nullptr ? find_definition(addition->key, schema.unique_keys, ids.unique_keys)
                               : find_definition(std::get<CreateIndex>(start_.change).index,
                                                 schema.indexes, ids.indexes);
  }

  void cover_older_rows() {
    const std::optional<StoredIndex> index = find_stored_index();
    if (!index) {
      return report_concurrent_drop();
    }
    id_ = index->id;
    const TableSchema& schema = (*components_.catalog.get_catalog().find_table(table_))->schema;
    primary_key_ = schema.primary_key;
    has_time_zone_check_ =
        std::ranges::any_of(schema.checks, depends_on_time_zone, &CheckSchema::condition);
    std::holds_alternative<AddUniqueKey>(start_.change) ? open_scan() : probe_index();
  }

  // Returns false unless a cluster recovery may have undone a step of the build.
  bool restart_after_recovery() {
    if (components_.context.latest_epoch.generation <= first_epoch_.generation) {
      return false;
    }
    finish_result_.reset();
    continue_build({ErrorCode::kAborted, "cluster recoveries interrupted the build"},
                   &IndexBuilder::start_build, &IndexBuilder::start_build);
    return true;
  }

  void report_concurrent_drop() {
    if (restart_after_recovery()) {
      return;
    }
    callback_(TransactionResult(
        make_error(ErrorCode::kNotFound, "index '{}' was dropped while it was built", name_)));
  }

  // Each replica builds an index in the background. A read fails until all primaries have.
  void probe_index() {
    Program program;
    program.read(table_, by_index(name_)).limit_rows(0);
    client_.execute_async(program, {}, {}, [self = shared_from_this()](const auto& result) {
      if (result.get_code() == ErrorCode::kFailedPrecondition) {
        self->run_after_epoch(&IndexBuilder::probe_index);
      } else if (result.get_code() != ErrorCode::kUnknownColumn ||
                 !self->restart_after_recovery()) {
        self->continue_build(result.get_status(), &IndexBuilder::finish_build,
                             &IndexBuilder::probe_index);
      }
    });
  }

  // A unique key gets the entry of an older row from an update that assigns nothing.
  void open_scan() {
    ScanQuery query;
    query.program.scan(table_).returning_columns(primary_key_);
    client_.open_scan_async({query}, [self = shared_from_this()](const Result<ScanCursor>& cursor) {
      self->cursor_ = cursor.is_ok() ? *cursor : ScanCursor();
      self->last_epoch_ = std::max(self->last_epoch_, self->cursor_.get_epoch());
      self->continue_build(cursor.get_status(), &IndexBuilder::read_page, &IndexBuilder::open_scan);
    });
  }

  void read_page() {
    client_.read_scan_page_async(cursor_, [self = shared_from_this()](Result<ScanPage> page) {
      const Status status = page.get_status();
      if (page.is_ok()) {
        self->page_ = *std::move(page);
        self->page_.rows.read_values(self->key_values_);
      }
      self->continue_build(status, &IndexBuilder::backfill_rows, &IndexBuilder::open_scan);
    });
  }

  void backfill_rows() {
    if (key_values_.empty()) {
      return page_.is_last ? confirm_backfill() : read_page();
    }
    const std::size_t value_count =
        std::min(key_values_.size(), batch_row_count_ * primary_key_.size());
    Program program;
    for (std::uint32_t index = 0; index < value_count;) {
      std::vector<Expression> key(primary_key_.size());
      std::ranges::generate(key, [&] { return parameter(index++); });
      program.update(table_, std::move(key));
      program.operations.back().conditions.push_back(
          {std::int64_t{id_->value}, ConditionAction::kBackfillOneKey});
      // The row has satisfied them in the time zone of its writer.
      if (has_time_zone_check_) {
        program.operations.back().conditions.push_back(
            {true, ConditionAction::kSkipTimeZoneChecks});
      }
    }
    client_.execute_async(
        program, std::span<const ValueView>(key_values_).last(value_count),
        {.priority = Priority::kLow},
        [self = shared_from_this(), value_count](const TransactionResult& result) {
          // The cost of a row depends on its size and on the table's checks.
          if (const std::size_t row_count = value_count / self->primary_key_.size();
              result.get_code() == ErrorCode::kLimitExceeded && row_count > 1) {
            self->batch_row_count_ = row_count / 2;
            return self->continue_build({}, &IndexBuilder::backfill_rows, nullptr);
          }
          if (result.is_ok()) {
            self->last_epoch_ = std::max(self->last_epoch_, result.get_epoch());
            self->key_values_.resize(self->key_values_.size() - value_count);
          }
          self->continue_build(result.get_status(), &IndexBuilder::backfill_rows,
                               &IndexBuilder::backfill_rows);
        });
  }

  // A cluster recovery can undo part of the backfill, so the key is ready only once all is durable.
  // A promotion can undo it even then, and the cluster refuses FinishIndex in that case.
  void confirm_backfill() {
    if (last_epoch_.generation != first_epoch_.generation && restart_after_recovery()) {
      return;
    }
    backfill_epochs_ = {last_epoch_};
    client_.wait_until_durable_async(
        last_epoch_, [self = shared_from_this()](const Status& status) {
          self->continue_build(status, &IndexBuilder::finish_build, &IndexBuilder::start_build);
        });
  }

  void continue_build(const Status& status, Step next_step, Step retried_step) {
    if (components_.context.is_closing()) {
      abandon_build(components_.context.closing_error);
    } else if (status.is_ok()) {
      (this->*next_step)();
    } else if (is_interruption(status.get_code()) && !components_.views.is_cut_off() &&
               ++interruption_count_ < kMaxInterruptionCount) {
      run_after_epoch(retried_step);
    } else {
      abandon_build(status);
    }
  }

  // The wait for the current epoch serves as a delay, unless it fails.
  void run_after_epoch(Step step) {
    client_.wait_until_durable_async(
        components_.context.latest_epoch, [self = shared_from_this(), step](const Status& status) {
          const auto run_step = [self, step] { self->continue_build({}, step, step); };
          status.is_ok() || self->components_.context.is_closing()
              ? run_step()
              : self->run_after_delay(run_step);
        });
  }

  void run_after_delay(std::function<void()> task) {
    components_.delayed_tasks.emplace(components_.context.now + kBuildRetryDelay, std::move(task));
  }

  void finish_build() {
    change_schema(
        {FinishIndex{table_, name_, *id_}, {.required_epochs = backfill_epochs_}},
        [self = shared_from_this()](const TransactionResult& result) {
          const ErrorCode code = result.get_code();
          if ((code == ErrorCode::kNotFound || code == ErrorCode::kAborted) &&
              self->restart_after_recovery()) {
            return;
          }
          if (code == ErrorCode::kNotFound || code == ErrorCode::kUnknownTable) {
            return self->callback_(result);
          }
          if (result.is_ok() || (code == ErrorCode::kOutcomeUnknown && !self->finish_result_)) {
            self->finish_result_ = result;
          }
          self->continue_build(result.get_status(), &IndexBuilder::fetch_finished_catalog,
                               &IndexBuilder::finish_build);
        });
  }

  // FinishIndex also succeeds if another ready index has taken the name.
  void fetch_finished_catalog() {
    components_.catalog.fetch_catalog(
        kAnyPartition, [self = shared_from_this()](const Status& status) {
          self->continue_build(status, &IndexBuilder::report_finished_build,
                               &IndexBuilder::fetch_finished_catalog);
        });
  }

  void report_finished_build() {
    const std::optional<StoredIndex> index = find_stored_index();
    index && index->is_ready ? callback_(*finish_result_) : report_concurrent_drop();
  }

  void abandon_build(const Status& cause) {
    unreported_failure_ = cause;
    drop_index();
  }

  // Another client may have finished the same build, or have given the name to another index.
  void drop_index() {
    if (components_.context.is_closing()) {
      return handle_drop_status(components_.context.closing_error);
    }
    if (id_) {
      return change_schema({DropIndex{table_, name_, id_}},
                           [self = shared_from_this()](const TransactionResult& result) {
                             self->confirm_drop(result);
                           });
    }
    components_.catalog.fetch_catalog(
        kAnyPartition, [self = shared_from_this()](const Status& status) {
          const std::optional<StoredIndex> index =
              status.is_ok() ? self->find_stored_index() : std::nullopt;
          if (!index) {
            return self->handle_drop_status(
                status.is_ok() ? Status(ErrorCode::kNotFound, "the index does not exist") : status);
          }
          self->id_ = index->id;
          self->drop_index();
        });
  }

  // A cluster recovery could discard the drop, and keep the start of the build.
  void confirm_drop(const TransactionResult& result) {
    if (is_interruption(result.get_code()) || components_.context.is_closing()) {
      return handle_drop_status(result.get_status());
    }
    client_.wait_until_durable_async(
        result.get_epoch(),
        [self = shared_from_this(), status = result.get_status()](const Status& durability) {
          if (durability.get_code() == ErrorCode::kAborted) {
            return self->drop_index();
          }
          if (durability.is_ok() && status.get_code() == ErrorCode::kNotFound) {
            return self->check_other_finish(status);
          }
          self->handle_drop_status(durability.is_ok() ? status : durability);
        });
  }

  // Another client or a truncation may have made the index ready, and then the build has succeeded.
  void check_other_finish(const Status& drop_status) {
    if (unreported_failure_.is_ok() || std::exchange(has_checked_other_finish_, true)) {
      return handle_drop_status(drop_status);
    }
    components_.catalog.fetch_catalog(
        kAnyPartition, [self = shared_from_this(), drop_status](const Status& status) {
          if (!status.is_ok() || !self->find_stored_index().value_or(StoredIndex()).is_ready) {
            return self->handle_drop_status(status.is_ok() ? drop_status : status);
          }
          self->backfill_epochs_.clear();
          self->finish_build();
        });
  }

  // The first attempt to drop the index decides the result. Later ones follow while the client
  // lives.
  void handle_drop_status(const Status& status) {
    if (is_interruption(status.get_code()) && !components_.context.is_closing()) {
      run_after_delay(std::bind_front(&IndexBuilder::drop_index, shared_from_this()));
    }
    const Status cause = std::exchange(unreported_failure_, {});
    if (cause.is_ok()) {
      return;
    }
    const bool is_cause_definite = cause.get_code() != ErrorCode::kOutcomeUnknown;
    const bool is_absent =
        status.get_code() == ErrorCode::kNotFound || status.get_code() == ErrorCode::kUnknownTable;
    if (status.is_ok() || (is_absent && is_cause_definite && !finish_result_)) {
      return callback_(TransactionResult(
          is_cause_definite ? cause : Status(ErrorCode::kAborted, cause.get_message())));
    }
    callback_(TransactionResult(
        make_error(ErrorCode::kOutcomeUnknown,
                   "the build of index '{}' was interrupted, and the index may still exist: {}",
                   name_, cause.get_message()),
        get_outcome_id()));
  }

  // Returns an ID whose outcome is "committed" only if the build has finished.
  std::optional<TransactionId> get_outcome_id() {
    if (finish_result_) {
      return finish_result_->get_id();
    }
    if (components_.context.is_closing()) {
      return std::nullopt;
    }
    return components_.sessions.get_open_session(SessionKind::kApplication)
        ->create_id(components_.router.choose_online_partition());
  }

  AsyncClient& client_;
  ClientComponents& components_;
  const ChangeRequest start_;
  const std::string table_;
  const std::string name_;
  const TransactionCallback callback_;
  std::optional<TableId> id_;
  std::uint32_t interruption_count_ = 0;
  bool has_started_ = false;
  bool has_checked_other_finish_ = false;
  std::optional<TransactionResult> finish_result_;  // Of a FinishIndex that may have committed.
  Status unreported_failure_;

  // The backfill of a unique key.
  std::vector<std::string> primary_key_;
  std::size_t batch_row_count_ = kBackfillBatchSize;
  bool has_time_zone_check_ = false;
  Epoch first_epoch_;
  Epoch last_epoch_;
  std::vector<Epoch> backfill_epochs_;  // On which FinishIndex depends.
  ScanCursor cursor_;
  ScanPage page_;
  std::vector<ValueView> key_values_;  // Of the rows of `page_` that remain.
};

}  // namespace

void build_index(AsyncClient& client, ClientComponents& components, ChangeRequest start,
                 std::string table, std::string name, TransactionCallback callback) {
  std::make_shared<IndexBuilder>(client, components, std::move(start), std::move(table),
                                 std::move(name), std::move(callback))
      ->start_build();
}

}  // namespace tessdb
