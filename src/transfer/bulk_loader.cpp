#include "transfer/bulk_loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "client/group_prober.h"
#include "common/errors.h"
#include "common/thread_cpu_time.h"
#include "common/topology.h"
#include "engine/program/import_log_table.h"
#include "engine/program/time_zone_marker.h"
#include "transfer/durable_wait.h"
#include "transfer/schema_text.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kQueuesPerPartition = 2;
constexpr std::size_t kMaxBatchRowCount = 512;
constexpr std::size_t kMaxBatchSize = kMiB;
constexpr std::size_t kMaxUnsortedSize = 256 * kMiB;
constexpr std::size_t kSealedBatchesPerQueue = 2;  // On average.
// A batch with generated keys writes to all groups, so its queue stands for no particular one.
constexpr std::size_t kQueuesPerWindowWithoutKeys = 8;
// A cluster refuses low-priority writes while it is busy or its disks lag.
constexpr Duration kRefusalTimeout = 120s;
constexpr Duration kRetryDelay = 20ms;

bool is_caused_by_a_row(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes{kConditionFailed, kDuplicateKey,   kNullViolation, kCheckViolation,
                              kOverflow,        kDivisionByZero, kTypeMismatch,  kLimitExceeded};
  return std::ranges::count(kCodes, code) > 0;
}

// Builds a balanced tree, which stays within kMaxExpressionDepth for any number of columns.
Expression combine_with_or(std::span<const Expression> terms) {
  if (terms.size() <= 1) {
    return terms.empty() ? Expression(false) : terms.front();
  }
  const std::size_t half = terms.size() / 2;
  return combine_with_or(terms.first(half)) || combine_with_or(terms.subspan(half));
}

bool has_time_zone_check(const TableSchema& table) {
  return std::ranges::any_of(table.checks, depends_on_time_zone, &CheckSchema::condition);
}

void skip_time_zone_checks(Operation& operation) {
  operation.conditions.push_back({true, ConditionAction::kSkipTimeZoneChecks});
}

void add_zone_conditions(Program& program, std::uint32_t index,
                         const std::vector<std::vector<Expression>>& alternative_lists) {
  const bool is_update = program.operations[index].kind == OperationKind::kUpdate;
  for (const std::vector<Expression>& alternatives : alternative_lists) {
    const Expression is_valid = coalesce(combine_with_or(alternatives), true);
    OperationBuilder(program, index).abort_unless(is_update ? !row_exists() || is_valid : is_valid);
  }
}

Program make_probe_program(const TableSchema& table) {
  std::vector<Expression> key;
  while (key.size() < table.primary_key.size()) {
    key.push_back(parameter(key.size()));
  }
  Program program;
  program.read(table.name, key).returning_columns({table.primary_key.front()});
  return program;
}

}  // namespace

BulkLoader::BulkLoader(Client& client, TableSchema table, std::vector<std::string> columns,
                       ConflictPolicy policy, RejectionHandler handle_rejection)
    : client_(client),
      table_(std::move(table)),
      columns_(std::move(columns)),
      policy_(policy),
      handle_rejection_(std::move(handle_rejection)),
      queues_(table_.is_reference ? 1 : client.get_partition_count() * kQueuesPerPartition) {
  for (const std::string& name : table_.primary_key) {
    key_indexes_.push_back(get_column_index(name));
  }
  const auto is_loaded = [&](const std::string& name) {
    return get_column_index(name) < columns_.size();
  };
  for (const UniqueKeySchema& key : table_.unique_keys) {
    if (!has_stored_key() && key.is_primary && key.is_ready &&
        std::ranges::all_of(key.columns, is_loaded)) {
      added_key_ = &key;
    }
  }
  if (!has_stored_key()) {
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      queues_[index].group = {static_cast<std::uint16_t>(index / kQueuesPerWindowWithoutKeys)};
    }
  } else if (!table_.is_reference) {
    probe_.emplace(make_probe_program(table_));
  }
}

BulkLoader::BulkLoader(Client& client, const TableSchema& table)
    : BulkLoader(client, table, list_column_names(table), ConflictPolicy::kSkip,
                 [](std::uint64_t /*number*/, const Status& reason) { return reason; }) {
  skips_time_zone_checks_ = has_time_zone_check(table);
}

BulkLoader::~BulkLoader() {
  error_ = {ErrorCode::kCancelled, "the load was abandoned"};
  std::ignore = finish();
}

bool BulkLoader::would_reject_row(ByteView row) {
  std::vector<ValueView> values;
  decode_values(row, values);
  const PreparedTransaction& transaction =
      prepare_transaction(1, has_time_zone_check(table_), false, values);
  const ErrorCode code = client_.execute(transaction, values, {.is_dry_run = true}).get_code();
  // Its parent may be among the unwritten rows.
  return is_caused_by_a_row(code) && (code != ErrorCode::kCheckViolation || !sorter_.has_keys());
}

Status BulkLoader::add_row(ByteView row, std::uint64_t number) {
  if (!sorter_.has_keys()) {
    enqueue_row(row, number);
    return error_;
  }
  unsorted_rows_.add_row(row, number);
  if (unsorted_rows_.get_bytes().size() >= kMaxUnsortedSize) {
    enqueue_unsorted_rows();
  }
  return error_;
}

void BulkLoader::enqueue_unsorted_rows() {
  const RowList rows = std::exchange(unsorted_rows_, {});
  for (const std::size_t index : sorter_.sort_parents_first(rows)) {
    if (error_.is_ok()) {
      enqueue_row(rows.get_row(index), rows.get_number(index));
    }
  }
}

void BulkLoader::enqueue_row(ByteView row, std::uint64_t number) {
  Queue& queue = choose_queue(row);
  queue.open_batch.add_row(row, number);
  if (queue.open_batch.size() == kMaxBatchRowCount ||
      queue.open_batch.get_bytes().size() >= kMaxBatchSize) {
    const std::size_t batch_size = queue.open_batch.get_bytes().size();
    seal_batch(queue);
    queue.open_batch.reserve_bytes(batch_size + row.size());
    poll_client(0s);
    while (error_.is_ok() && sealed_batch_count_ > kSealedBatchesPerQueue * queues_.size()) {
      poll_client(kRetryDelay);
    }
  }
}

void BulkLoader::add_values(const std::vector<Value>& row) {
  row_bytes_.clear();
  for (const Value& value : row) {
    encode(row_bytes_, value);
  }
  std::ignore = add_row(row_bytes_.get_view(), 0);
}

Status BulkLoader::flush_rows() {
  enqueue_unsorted_rows();
  std::vector<Queue*> open_queues;
  for (Queue& queue : queues_) {
    if (!queue.open_batch.get_bytes().empty()) {
      open_queues.push_back(&queue);
    }
  }
  // If all loaders filled the first groups first, the balancer would move their partitions.
  if (max_sent_batch_count_ < queues_.size()) {
    std::ranges::shuffle(open_queues, std::random_device());
  }
  for (Queue* queue : open_queues) {
    seal_batch(*queue);
  }
  while (sent_batch_count_ + sent_probe_count_ > 0 || (error_.is_ok() && sealed_batch_count_ > 0)) {
    poll_client(kRetryDelay);
  }
  return error_;
}

Status BulkLoader::finish() {
  TESSDB_RETURN_IF_ERROR(flush_rows());
  for (const auto& [generation, epoch] : last_epoch_by_generation_) {
    TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(client_, epoch));
  }
  return {};
}

BulkLoader::Queue& BulkLoader::choose_queue(ByteView row) {
  if (table_.is_reference || sorter_.has_keys()) {
    return queues_.front();
  }
  if (has_generated_key()) {
    return queues_[added_row_count_++ / kMaxBatchRowCount % queues_.size()];
  }
  decode_values(row, values_);
  if (added_key_ != nullptr) {
    key_bytes_.clear();
    for (const std::string& name : added_key_->columns) {
      encode(key_bytes_, values_.at(get_column_index(name)));
    }
    return queues_[hash_partition_key(key_bytes_.get_view()) % queues_.size()];
  }
  key_values_.resize(get_partition_key(table_).size());
  for (std::size_t index = 0; index < key_values_.size(); ++index) {
    key_values_[index] = values_.at(key_indexes_[index]);
  }
  // This encoding differs from that of keys, so its hash is independent of the partition.
  key_bytes_.clear();
  encode_parameters(key_bytes_, key_values_);
  const KeyLocation location = client_.locate_key(key_values_);
  Queue& queue = queues_[location.partition.value * kQueuesPerPartition +
                         hash_partition_key(key_bytes_.get_view()) % kQueuesPerPartition];
  queue.group = location.group;
  return queue;
}

void BulkLoader::seal_batch(Queue& queue) {
  queue.sealed_batches.push_back(std::exchange(queue.open_batch, {}));
  ++sealed_batch_count_;
  if (queue.sealed_batches.size() == 1) {
    schedule_first_batch(queue);
  }
}

void BulkLoader::schedule_first_batch(Queue& queue) {
  if (!queue.sealed_batches.empty()) {
    ready_queues_.push_back(&queue);
  }
  send_ready_batches();
}

void BulkLoader::send_ready_batches() {
  // A callback may change `ready_queues_`, which invalidates iterators.
  for (std::ptrdiff_t index = 0; error_.is_ok() && index < std::ssize(ready_queues_) &&
                                 sent_batch_count_ < max_sent_batch_count_;) {
    Queue& queue = *ready_queues_[index];
    LoadWindow& window = windows_.try_emplace(queue.group, loader_count_).first->second;
    if (try_add_to_window(queue, window)) {
      ready_queues_.erase(ready_queues_.begin() + index);
      send_first_batch(queue, window);
    } else {
      ++index;
    }
  }
}

bool BulkLoader::try_add_to_window(Queue& queue, LoadWindow& window) {
  const LinkWindow& links = link_windows_->try_emplace(queue.group, loader_count_).first->second;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < links.get_send_time()) {
    link_ready_time_ = std::min(link_ready_time_, links.get_send_time());
    return false;
  }
  const std::size_t max_batch_size = std::clamp(
      links.get_max_batch_size(), LoadWindow::kMinBatchSize, window.get_max_batch_size());
  std::deque<RowList>& batches = queue.sealed_batches;
  // The batches of an import's head identify its run, so they must not depend on timing.
  const bool may_split = log_ == nullptr || log_->has_head();
  while (may_split && batches.front().size() > 1 &&
         batches.front().get_bytes().size() > max_batch_size) {
    prepend_halves(queue, take_first_batch(queue));
  }
  return window.try_add_batch(batches.front().get_bytes().size());
}

RowList BulkLoader::take_first_batch(Queue& queue) {
  RowList batch = std::move(queue.sealed_batches.front());
  queue.sealed_batches.pop_front();
  --sealed_batch_count_;
  return batch;
}

void BulkLoader::send_first_batch(Queue& queue, LoadWindow& window) {
  const RowList& batch = queue.sealed_batches.front();
  decode_values(batch.get_bytes(), values_);
  const std::vector<Value> log_values =
      log_ != nullptr ? log_->make_parameters(batch) : std::vector<Value>();
  values_.insert(values_.end(), log_values.begin(), log_values.end());
  ++sent_batch_count_;
  const bool has_shifts = queue.tries_other_zones || (time_zone_ && has_time_zone_check(table_));
  const PreparedTransaction& transaction =
      prepare_transaction(batch.size(), has_shifts, log_ != nullptr, values_);
  const std::size_t size = batch.get_bytes().size();
  link_windows_->at(queue.group).record_batch(size, std::chrono::steady_clock::now());
  const bool has_probe = probe_.has_value();
  if (has_probe) {
    send_probe(window, size);
  }
  client_.execute_async(
      transaction, values_, {.priority = Priority::kLow},
      [this, &queue, &window, size, has_probe,
       send_time = std::chrono::steady_clock::now()](const TransactionResult& result) {
        window.remove_batch(size);
        if (is_retryable(result.get_code())) {
          window.record_refusal(size);
        } else if (!has_probe) {
          window.record_latency(size, std::chrono::steady_clock::now() - send_time);
        }
        handle_result(queue, result);
      });
}

void BulkLoader::probe_links() {
  client_.flush();
  const TimePoint now = std::chrono::steady_clock::now();
  for (auto& [group, links] : *link_windows_) {
    if (const std::optional<LinkWindow::Probe> probe = links.start_probe(now)) {
      GroupProber(client_).probe_group(
          group, [windows = link_windows_, &links = links, probe = *probe,
                  cpu_time = get_thread_cpu_time()](NodeId node) {
            links.record_answer(node, probe, get_thread_cpu_time() - cpu_time,
                                std::chrono::steady_clock::now());
          });
    }
  }
}

// A batch with a unique key commits in all partitions, so it takes as long as the slowest host. A
// read ahead of it waits only in the queues of its own group.
void BulkLoader::send_probe(LoadWindow& window, std::size_t batch_size) {
  std::vector<ValueView> key;
  for (const std::size_t index : key_indexes_) {
    key.push_back(values_[index]);
  }
  ++sent_probe_count_;
  client_.execute_async(
      PreparedTransaction(probe_.value()), key, {},
      [this, &window, batch_size,
       send_time = std::chrono::steady_clock::now()](const TransactionResult& result) {
        --sent_probe_count_;
        if (result.is_ok()) {
          window.record_latency(batch_size, std::chrono::steady_clock::now() - send_time);
        } else if (!is_retryable(result.get_code()) && !is_caused_by_a_row(result.get_code())) {
          probe_.reset();  // The user may lack the privilege to read.
        }
      });
}

bool BulkLoader::is_retryable(ErrorCode code) const {
  // An attempt with an unknown outcome can still execute after later batches.
  const bool is_idempotent = policy_ == ConflictPolicy::kSkip && !has_generated_key();
  return code == ErrorCode::kOverloaded || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kDeadlineExceeded ||
         (code == ErrorCode::kOutcomeUnknown && is_idempotent);
}

void BulkLoader::handle_result(Queue& queue, const TransactionResult& result) {
  --sent_batch_count_;
  const ErrorCode code = result.get_code();
  if (is_retryable(code)) {
    return schedule_retry(queue, result.get_status());
  }
  queue.first_refusal_time = kNever;
  // A SQL session in any time zone may have written an exported row.
  if (!std::exchange(queue.tries_other_zones, false) && code == ErrorCode::kCheckViolation &&
      !time_zone_ && queue.sealed_batches.front().size() == 1 && has_time_zone_check(table_)) {
    queue.tries_other_zones = true;
    return schedule_first_batch(queue);
  }
  const RowList batch = take_first_batch(queue);
  if (result.is_ok()) {
    record_commit(batch.size(), result);
    if (log_ != nullptr) {
      log_->confirm_batch(batch);
    }
  } else if (code == ErrorCode::kConditionFailed &&
             result.get_status().get_message().find(kImportLogTable) != std::string::npos) {
    error_ = {
        ErrorCode::kConflict,
        "another import stores or has stored the same rows; repeat this one only if that fails"};
  } else if (error_.is_ok() && is_caused_by_a_row(code)) {
    isolate_rejected_row(queue, batch, result.get_status());
  } else if (error_.is_ok()) {
    error_ = result.get_status();
  }
  schedule_first_batch(queue);
}

void BulkLoader::record_commit(std::size_t row_count, const TransactionResult& result) {
  for (std::size_t index = 0; index < row_count; ++index) {
    const bool is_skipped =
        result.has_results() && (added_key_ == nullptr ? result[index].is_skipped()
                                                       : policy_ != ConflictPolicy::kReplace &&
                                                             result[2 * index].has_row());
    ++(is_skipped ? counts_.skipped_count : counts_.written_count);
  }
  Epoch& last_epoch = last_epoch_by_generation_[result.get_epoch().generation];
  last_epoch = std::max(last_epoch, result.get_epoch());
}

void BulkLoader::schedule_retry(Queue& queue, const Status& refusal) {
  const TimePoint now = std::chrono::steady_clock::now();
  queue.first_refusal_time = std::min(queue.first_refusal_time, now);
  if (now - queue.first_refusal_time < kRefusalTimeout) {
    retries_.emplace_back(now + kRetryDelay, &queue);
  } else {
    error_ = refusal;
  }
}

Status BulkLoader::explain_rejection(const RowList& batch, const Status& reason) {
  if (reason.get_code() != ErrorCode::kConditionFailed) {
    return reason;
  }
  if (has_time_zone_check(table_)) {
    std::vector<ValueView> row;
    decode_values(batch.get_bytes(), row);
    const CheckSchema* check = get_zone_conditions().find_violated_check(row);
    if (check != nullptr || policy_ != ConflictPolicy::kError || has_generated_key()) {
      return make_error(ErrorCode::kCheckViolation, "the row violates {} of table '{}' in {}",
                        check != nullptr ? fmt::format("check '{}'", check->name) : "a check",
                        table_.name, time_zone_ ? time_zone_->name() : "every time zone");
    }
  }
  return make_error(
      ErrorCode::kDuplicateKey, "a row with the same primary key ({}) has other values",
      fmt::join(added_key_ != nullptr ? added_key_->columns : table_.primary_key, ", "));
}

void BulkLoader::isolate_rejected_row(Queue& queue, const RowList& batch, const Status& reason) {
  if (batch.size() == 1) {
    error_ = handle_rejection_(batch.get_number(0), explain_rejection(batch, reason));
    return;
  }
  prepend_halves(queue, batch);
}

void BulkLoader::prepend_halves(Queue& queue, const RowList& batch) {
  RowList& second_half = queue.sealed_batches.emplace_front();
  RowList& first_half = queue.sealed_batches.emplace_front();
  sealed_batch_count_ += 2;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    (index < batch.size() / 2 ? first_half : second_half)
        .add_row(batch.get_row(index), batch.get_number(index));
  }
}

void BulkLoader::poll_client(Duration max_wait) {
  for (const TimePoint now = std::chrono::steady_clock::now();
       !retries_.empty() && retries_.front().first <= now; retries_.pop_front()) {
    ready_queues_.push_back(retries_.front().second);
  }
  link_ready_time_ = kNever;
  send_ready_batches();
  probe_links();
  client_.poll(
      link_ready_time_ == kNever
          ? max_wait
          : std::clamp(link_ready_time_ - std::chrono::steady_clock::now(), 0ns, max_wait));
  const TimePoint now = std::chrono::steady_clock::now();
  for (auto& [group, links] : *link_windows_) {
    links.detect_silent_nodes(now);
  }
}

ZoneConditions& BulkLoader::get_zone_conditions() {
  return zone_conditions_ ? *zone_conditions_
                          : zone_conditions_.emplace(table_, columns_, time_zone_);
}

const PreparedTransaction& BulkLoader::prepare_transaction(std::size_t row_count, bool has_shifts,
                                                           bool has_log,
                                                           std::vector<ValueView>& values) {
  const std::size_t first_shift_index = values.size();
  for (std::size_t index = 0; has_shifts && index < row_count; ++index) {
    std::ranges::copy(get_zone_conditions().find_shifts(
                          std::span(values).subspan(index * columns_.size(), columns_.size())),
                      std::back_inserter(values));
  }
  const std::tuple key(row_count, has_shifts, has_log);
  if (const auto entry = transactions_.find(key); entry != transactions_.end()) {
    return entry->second;
  }
  Program program;
  for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
    std::size_t index = program.operations.size();
    add_operations(program, row_index);
    for (; (has_shifts || skips_time_zone_checks_) && index < program.operations.size(); ++index) {
      if (program.operations[index].kind == OperationKind::kRead) {
        continue;
      }
      skip_time_zone_checks(program.operations[index]);
      if (has_shifts) {
        const ZoneConditions& zones = get_zone_conditions();
        add_zone_conditions(
            program, index,
            zones.list_alternatives(first_shift_index + row_index * zones.get_shift_count()));
      }
    }
  }
  if (has_log) {
    log_->add_operation(program, row_count * columns_.size());
  }
  return transactions_.emplace(key, program).first->second;
}

void BulkLoader::add_operations(Program& program, std::size_t row_index) const {
  const auto get_value = [&](std::size_t column_index) {
    return parameter(row_index * columns_.size() + column_index);
  };
  const std::vector<std::string>& key_columns =
      added_key_ != nullptr ? added_key_->columns : table_.primary_key;
  const auto set_columns = [&](OperationBuilder write, bool includes_key) {
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (includes_key || std::ranges::count(key_columns, columns_[index]) == 0) {
        write.set(columns_[index], get_value(index));
      }
    }
    return write;
  };
  const auto reject_other_values = [&](OperationBuilder access) {
    std::vector<Expression> differences;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (std::ranges::count(key_columns, columns_[index]) == 0) {
        differences.push_back(is_distinct(column(columns_[index]), get_value(index)));
      }
    }
    if (policy_ == ConflictPolicy::kError) {
      access.abort_unless(!(row_exists() && combine_with_or(differences)));
    }
  };
  if (has_generated_key()) {
    set_columns(program.insert(table_.name), true);
  } else if (added_key_ == nullptr) {
    OperationBuilder upsert = set_columns(program.upsert(table_.name), true);
    reject_other_values(upsert);
    if (policy_ != ConflictPolicy::kReplace) {
      upsert.skip_unless(!row_exists());
    }
  } else {
    std::vector<Expression> key;
    key.reserve(key_columns.size());
    for (const std::string& name : key_columns) {
      key.push_back(get_value(get_column_index(name)));
    }
    const KeySelector selector = by_unique_key(added_key_->name, std::move(key));
    const OperationBuilder access =
        policy_ == ConflictPolicy::kReplace && columns_.size() > key_columns.size()
            ? set_columns(program.update(table_.name, selector), false)
            : program.read(table_.name, selector);
    reject_other_values(access);
    set_columns(program.insert(table_.name), true).only_if(access.get_row_count() == 0);
  }
}

}  // namespace tessdb::transfer
