#include "client/index_builder.h"

#include <algorithm>
#include <array>

#include "client/client_components.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// A batch locks this many unique key entries for one two-phase commit.
constexpr std::size_t kBackfillBatchSize = 128;
constexpr std::uint32_t kMaxInterruptionCount = 20;

bool is_interruption(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes{kOverloaded,     kUnavailable, kDeadlineExceeded,
                              kOutcomeUnknown, kAborted,     kSchemaChanged};
  return std::ranges::count(kCodes, code) > 0;
}

// Returns std::nullopt if `built` was dropped, even if another definition has taken its name.
template <typename Element>
std::optional<TableId> find_built_id(const Element& built, const std::vector<Element>& elements,
                                     const std::vector<TableId>& ids) {
  const auto match = std::ranges::find_if(
      elements, [&](const Element& element) { return has_same_definition(element, built); });
  return match == elements.end() ? std::nullopt : std::optional(ids[match - elements.begin()]);
}

class IndexBuilder : public std::enable_shared_from_this<IndexBuilder> {
 public:
  IndexBuilder(AsyncClient& client, ClientComponents& components, CatalogChange start,
               std::string table, std::string name, TransactionCallback callback)
      : client_(client),
        components_(components),
        start_(std::move(start)),
        table_(std::move(table)),
        name_(std::move(name)),
        callback_(std::move(callback)) {}

  void start_build() {
    change_schema(start_, [self = shared_from_this()](const TransactionResult& result) {
      self->first_epoch_ = self->last_epoch_ = result.get_epoch();
      result.is_ok() ? self->fetch_catalog() : self->callback_(result);
    });
  }

 private:
  using Step = void (IndexBuilder::*)();

  void change_schema(const CatalogChange& change, TransactionCallback callback) {
    components_.schema_changes.emplace_back(components_).start(change, std::move(callback));
  }

  void fetch_catalog() {
    components_.catalog.fetch_catalog(kAnyPartition, [self = shared_from_this()](
                                                         const Status& status) {
      self->continue_build(status, &IndexBuilder::cover_older_rows, &IndexBuilder::fetch_catalog);
    });
  }

  void cover_older_rows() {
    const Catalog& catalog = components_.catalog.get_catalog();
    if (const Result<const Table*> table = catalog.find_table(table_); table.is_ok()) {
      const TableSchema& schema = (*table)->schema;
      const TableIds ids = (*table)->list_ids();
      primary_key_ = schema.primary_key;
      const auto* addition = std::get_if<AddUniqueKey>(&start_);
      id_ = addition != nullptr
                ? find_built_id(addition->key, schema.unique_keys, ids.unique_keys)
                : find_built_id(std::get<CreateIndex>(start_).index, schema.indexes, ids.indexes);
      if (id_) {
        return addition != nullptr ? open_scan() : probe_index();
      }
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
      } else {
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
        std::min(key_values_.size(), kBackfillBatchSize * primary_key_.size());
    Program program;
    for (std::uint32_t index = 0; index < value_count;) {
      std::vector<Expression> key(primary_key_.size());
      std::ranges::generate(key, [&] { return parameter(index++); });
      program.update(table_, std::move(key));
    }
    client_.execute_async(
        program, std::span<const ValueView>(key_values_).last(value_count),
        {.priority = Priority::kLow},
        [self = shared_from_this(), value_count](const TransactionResult& result) {
          if (result.is_ok()) {
            self->last_epoch_ = std::max(self->last_epoch_, result.get_epoch());
            self->key_values_.resize(self->key_values_.size() - value_count);
          }
          self->continue_build(result.get_status(), &IndexBuilder::backfill_rows,
                               &IndexBuilder::backfill_rows);
        });
  }

  // A cluster recovery can undo part of the backfill, so the key is ready only once all is durable.
  void confirm_backfill() {
    if (last_epoch_.generation != first_epoch_.generation) {
      return continue_build({ErrorCode::kAborted, "cluster recoveries interrupted the build"},
                            &IndexBuilder::start_build, &IndexBuilder::start_build);
    }
    client_.wait_until_durable_async(
        last_epoch_, [self = shared_from_this()](const Status& status) {
          self->continue_build(status, &IndexBuilder::finish_build, &IndexBuilder::start_build);
        });
  }

  void continue_build(const Status& status, Step next_step, Step retried_step) {
    if (components_.context.is_closing()) {
      callback_(TransactionResult(components_.context.closing_error));
    } else if (status.is_ok()) {
      (this->*next_step)();
    } else if (is_interruption(status.get_code()) &&
               ++interruption_count_ < kMaxInterruptionCount) {
      run_after_epoch(retried_step);
    } else {
      abandon_build(status);
    }
  }

  // The wait for the current epoch serves as a delay.
  void run_after_epoch(Step step) {
    client_.wait_until_durable_async(
        components_.context.latest_epoch,
        [self = shared_from_this(), step](const Status&) { self->continue_build({}, step, step); });
  }

  void finish_build() {
    change_schema(FinishIndex{table_, name_, *id_},
                  [self = shared_from_this()](const TransactionResult& result) {
                    is_interruption(result.get_code())
                        ? self->continue_build(result.get_status(), &IndexBuilder::finish_build,
                                               &IndexBuilder::finish_build)
                        : self->callback_(result);
                  });
  }

  // Another client may have finished the same build, or have given the name to another index.
  void abandon_build(const Status& cause) {
    if (!id_) {
      return callback_(TransactionResult(cause));
    }
    change_schema(DropIndex{table_, name_, id_},
                  [callback = callback_, cause](const TransactionResult&) {
                    callback(TransactionResult(cause));
                  });
  }

  AsyncClient& client_;
  ClientComponents& components_;
  const CatalogChange start_;
  const std::string table_;
  const std::string name_;
  const TransactionCallback callback_;
  std::optional<TableId> id_;
  std::uint32_t interruption_count_ = 0;

  // The backfill of a unique key.
  std::vector<std::string> primary_key_;
  Epoch first_epoch_;
  Epoch last_epoch_;
  ScanCursor cursor_;
  ScanPage page_;
  std::vector<ValueView> key_values_;  // Of the rows of `page_` that remain.
};

}  // namespace

void build_index(AsyncClient& client, ClientComponents& components, CatalogChange start,
                 std::string table, std::string name, TransactionCallback callback) {
  std::make_shared<IndexBuilder>(client, components, std::move(start), std::move(table),
                                 std::move(name), std::move(callback))
      ->start_build();
}

}  // namespace tessdb
