#include "engine/transaction/slices/slice_builder.h"

#include "common/errors.h"
#include "engine/program/result_codec.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kMaxSliceStepCount = 128 << 10;
constexpr std::size_t kMaxSliceBytes = 48 * kKiB;
// The work for a row besides its evaluation.
constexpr std::uint64_t kStepsPerCandidate = 48;
constexpr std::uint64_t kStepsPerLock = 96;
// A prefix with more rows becomes a sweep.
constexpr std::uint32_t kMaxPrefixRowCount = 1024;
constexpr WorkAmount kPrefixBudget{1 << 20, kMaxPrefixRowCount, kMiB};

void append_write(Buffer& write_set, TableId table, ByteView key, const Row* row) {
  encode(write_set, row != nullptr ? RowWrite{WriteKind::kPut, table, key, row->get_body()}
                                   : RowWrite{WriteKind::kErase, table, key});
}

}  // namespace

SliceBuilder::SliceBuilder(PrimaryPartition& primary, const SlicedStateTable& table,
                           SlicedState& state, SliceWorkspace& workspace, Duration wait_time)
    : primary_(primary),
      table_(table),
      state_(state),
      workspace_(workspace),
      wait_time_(wait_time) {
  for (Buffer* buffer :
       {&workspace.write_set, &workspace.reads, &workspace.items, &workspace.index_changes}) {
    buffer->clear();
  }
  workspace.locked_key_hashes.clear();
}

SliceContents SliceBuilder::take_contents() {
  contents_.write_set = workspace_.write_set.get_view();
  contents_.reads = workspace_.reads.get_view();
  contents_.reply.items = workspace_.items.get_view();
  contents_.reply.index_changes = {workspace_.index_changes.get_view()};
  return std::move(contents_);
}

Result<const CompiledProgram*> SliceBuilder::compile_operation(ByteView program,
                                                               std::uint64_t table_hash) {
  ProgramRegistry& programs = primary_.environment.programs;
  InternedProgram& interned = programs.intern_program(program);
  TESSDB_RETURN_IF_ERROR(programs.compile(interned, store_.get_catalog()));
  const CompiledProgram& compiled = *interned.compiled;
  const CompiledOperation& operation = compiled.operations.front();
  if (compiled.operations.size() != 1 || compiled.is_dependent || compiled.requires_dry_run ||
      compiled.closed_table != nullptr || operation.table->schema.is_reference) {
    return Status(ErrorCode::kInvalidArgument,
                  "a slice needs one operation by a key or a prefix, without a reference table");
  }
  if (operation.table->encoding_hash != table_hash) {
    return make_error(ErrorCode::kConflict, "the definition of table '{}' has changed",
                      operation.table->schema.name);
  }
  add_table(*operation.table, operation.moved_indexes);
  if (operation.unique_key != nullptr) {
    add_table(*operation.unique_key->index, 0);
  }
  return &compiled;
}

Status SliceBuilder::run_operations(const SliceRequest& request) {
  TESSDB_ASSIGN_OR_RETURN(compiled, compile_operation(request.program, request.table_hash));
  for (Decoder decoder(request.items.bytes); !decoder.get_remainder().empty() && !is_full();) {
    const auto operation = decoder.read<SliceOperation>();
    const Status status =
        decoder.is_ok() ? run_operation(*compiled, operation)
                        : Status(ErrorCode::kInvalidArgument, "a slice has a malformed operation");
    close_rows();
    TESSDB_RETURN_IF_ERROR(status);
  }
  return {};
}

Status SliceBuilder::run_operation(const CompiledProgram& compiled,
                                   const SliceOperation& operation) {
  BoundProgram& program = workspace_.program;
  TESSDB_RETURN_IF_ERROR(
      program.bind(compiled, operation.parameters, operation.hints, primary_.environment.topology));
  if (program.is_dependent() || program.get_home() != primary_.id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an operation of a slice has no key in partition {}", primary_.id);
  }
  const CompiledOperation& source = compiled.operations.front();
  execute_program(store_);
  const RowStore* store =
      output_.reads.empty() ? &store_ : open_rows(output_.reads[0].table, output_.reads[0].key);
  if (store != nullptr && store != &store_) {
    execute_program(*store);
  }
  SliceItem item{SliceItemKind::kTooLarge};
  if (store != nullptr && !(output_.exceeds_budget && source.key_kind == KeyKind::kPrefix)) {
    const bool is_lookup = source.unique_key != nullptr && !program.get_routes()[0].hint;
    const bool uses_keys = reads_only_keys(source);
    if (is_lookup && output_.has_stale_hint) {
      status_ = {};
    }
    if (!acquire_locks(source.is_write() && !is_lookup, uses_keys)) {
      return {};
    }
    if (record_read_error(source, *store, uses_keys)) {
      has_ended_ = true;
      return {};
    }
    TESSDB_RETURN_IF_ERROR(status_);
    item = output_.has_stale_hint
               ? SliceItem{SliceItemKind::kHint,
                           store->find_hint({output_.reads[0].table, output_.reads[0].key}).value()}
               : SliceItem{SliceItemKind::kResult, output_.results.get_view()};
    encode(workspace_.items, item);
    add_output(*store, uses_keys);
  } else {
    encode(workspace_.items, item);
  }
  ++contents_.reply.item_count;
  return {};
}

Status SliceBuilder::run_sweep(Sweep& sweep, const SliceRequest& request) {
  TESSDB_ASSIGN_OR_RETURN(compiled,
                          compile_operation(sweep.get_keyed_program(), request.table_hash));
  const CompiledOperation& operation = compiled->operations.front();
  const TableStore* rows = store_.find_table(sweep.get_table_id());
  if (rows == nullptr || operation.table->id != sweep.get_table_id()) {
    return make_slice_conflict(*operation.table);
  }
  const TableLocks* locks = state_.locks.find_table(rows->get_id());
  while (!is_full() && sweep.get_progress() != SweepProgress::kCaughtUp) {
    step_count_ += kStepsPerCandidate;
    const std::optional<ByteView> key = sweep.peek_key(*rows, locks);
    if (!key) {
      step_count_ += 4 * kStepsPerCandidate;
      continue;
    }
    // The next slice sees the locks of this one.
    const std::uint64_t key_hash = hash_partition_key(*key);
    if (workspace_.locked_key_hashes.contains(key_hash)) {
      break;
    }
    const RowLock* lock = locks != nullptr ? locks->find_lock(*key) : nullptr;
    const bool is_evaluated = lock != nullptr && sweep.has_evaluated_row(*lock);
    const RowStore& store =
        lock == nullptr || is_evaluated ? store_ : *open_rows(rows->get_id(), *key);
    if (!is_evaluated && evaluate_row(sweep, *compiled, store, *key)) {
      if (!acquire_locks(operation.is_write(), sweep.reads_only_keys()) ||
          (!status_.is_ok() && !record_read_error(operation, store, sweep.reads_only_keys()))) {
        close_rows();
        return has_ended_ ? Status() : status_;
      }
      if (status_.is_ok()) {
        add_swept_row(operation, request.flags);
        add_output(store, sweep.reads_only_keys());
      }
      workspace_.locked_key_hashes.insert(key_hash);
      contents_.reply.has_late_rows |= sweep.get_progress() == SweepProgress::kCatchingUp;
    }
    close_rows();
    sweep.pop_key();
  }
  contents_.reply.progress = sweep.get_progress();
  return {};
}

void SliceBuilder::add_swept_row(const CompiledOperation& operation, SliceFlags flags) {
  if (flags.returns_entries) {
    encode(workspace_.items, SliceItem{SliceItemKind::kEntry, workspace_.entry.get_view()});
  }
  if (operation.value_count > 0) {
    encode(workspace_.items, SliceItem{SliceItemKind::kResult, output_.results.get_view()});
  }
  ++contents_.reply.item_count;
}

bool SliceBuilder::record_read_error(const CompiledOperation& operation, const RowStore& store,
                                     bool reads_only_keys) {
  using enum ErrorCode;
  constexpr std::array kValueErrors = {kOverflow, kDivisionByZero, kTypeMismatch};
  if (operation.is_write() || std::ranges::count(kValueErrors, status_.get_code()) == 0) {
    return false;
  }
  add_output(store, reads_only_keys);
  if (contents_.reply.status.is_ok()) {
    contents_.reply.status = status_;
  }
  return true;
}

Status SliceBuilder::validate_sweep(Sweep& sweep) {
  const TableLocks& locks = state_.locks.get_table(sweep.get_table_id());
  TESSDB_ASSIGN_OR_RETURN(compiled,
                          compile_operation(sweep.get_keyed_program(), locks.use.encoding_hash));
  const TableStore& rows = *store_.find_table(compiled->operations.front().table->id);
  while (!is_full() && sweep.get_progress() != SweepProgress::kCaughtUp) {
    step_count_ += kStepsPerCandidate;
    if (const std::optional<ByteView> key = sweep.peek_key(rows, &locks)) {
      const RowLock* lock = locks.find_lock(*key);
      if ((lock == nullptr || !sweep.has_evaluated_row(*lock)) &&
          evaluate_row(sweep, *compiled, store_, *key)) {
        return make_slice_conflict(rows.get_table());
      }
      sweep.pop_key();
    }
  }
  return {};
}

bool SliceBuilder::evaluate_row(const Sweep& sweep, const CompiledProgram& compiled,
                                const RowStore& store, ByteView key) {
  const Table& table = *compiled.operations.front().table;
  const Row* row = store.find_table(table.id)->find_row(key);
  if (row == nullptr || !sweep.contains_row(table, *row, workspace_.entry)) {
    return false;
  }
  sweep.encode_parameters(table, *row, workspace_.parameters);
  const Status status = workspace_.program.bind(compiled, workspace_.parameters.get_view(), {},
                                                primary_.environment.topology);
  TESSDB_CHECK(status.is_ok() && !workspace_.program.is_dependent(), "{}", status);
  execute_program(store);
  if (!status_.is_ok()) {
    return true;
  }
  Decoder decoder(output_.results.get_view());
  decoder.read_varint();
  OperationResult result;
  return ResultCodec::parse_result(decoder, result) && result.has_row();
}

Status SliceBuilder::run_index_changes(ByteView encoded_changes) {
  for (Decoder decoder(encoded_changes); !decoder.get_remainder().empty() && !is_full();) {
    const auto change = decoder.read<IndexChange>();
    const Status status =
        decoder.is_ok() &&
                primary_.environment.topology.get_partition(change.entry.get_hash()) == primary_.id
            ? run_index_change(change)
            : Status(ErrorCode::kInvalidArgument, "a slice has an invalid index change");
    close_rows();
    TESSDB_RETURN_IF_ERROR(status);
  }
  return {};
}

Status SliceBuilder::run_index_change(const IndexChange& change) {
  const TableStore* entries = store_.find_table(change.entry.index);
  if (entries == nullptr || !entries->get_table().key_columns.empty()) {
    return make_error(ErrorCode::kConflict, "unique key {} does not exist", change.entry.index);
  }
  add_table(entries->get_table(), 0);
  const RowStore& store = *open_rows(change.entry.index, change.entry.key);
  workspace_.executor.reset();
  status_ = workspace_.executor.execute_index_changes(store, {&change, 1});
  step_count_ += kStepsPerCandidate + output_.used_work.step_count;
  if (!acquire_locks(true, false)) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(status_);
  add_output(store, false);
  ++contents_.reply.item_count;
  return {};
}

const RowStore* SliceBuilder::open_rows(TableId table, ByteView key) {
  const TableLocks* locks = state_.locks.find_table(table);
  const TableStore& rows = *store_.find_table(table);
  if (locks == nullptr || locks->find_conflict(rows.get_table(), key, false) == nullptr) {
    return &store_;
  }
  Buffer writes;
  std::uint32_t row_count = 0;
  rows.visit_range({std::string(key), get_prefix_successor(key)}, [&](const Row& row) {
    append_write(writes, table, row.get_key(), &row);
    return ++row_count < kMaxPrefixRowCount && writes.size() < kPrefixBudget.byte_count;
  });
  locks->visit_locks(key, [&](ByteView locked_key, const RowLock& lock) {
    const bool is_within = locked_key.starts_with(key);
    writes.append(is_within ? lock.write : ByteView());
    return is_within && ++row_count < kMaxPrefixRowCount &&
           writes.size() < kPrefixBudget.byte_count;
  });
  step_count_ += kStepsPerLock * row_count + writes.size() / 16;
  if (row_count >= kMaxPrefixRowCount || writes.size() >= kPrefixBudget.byte_count) {
    return nullptr;
  }
  std::unique_ptr<RowStore>& written_rows = workspace_.written_rows;
  if (written_rows == nullptr ||
      written_rows->get_catalog().get_fingerprint() != store_.get_catalog().get_fingerprint()) {
    written_rows = std::make_unique<RowStore>();
    written_rows->set_catalog(store_.get_catalog());
  }
  written_rows->apply(writes.get_view(), 1, &workspace_.undo);
  return written_rows.get();
}

void SliceBuilder::close_rows() {
  if (!workspace_.undo.empty()) {
    workspace_.written_rows->revert(workspace_.undo.get_view());
    workspace_.undo.clear();
  }
}

void SliceBuilder::execute_program(const RowStore& store) {
  const bool is_prefix =
      workspace_.program.get_program().operations.front().key_kind == KeyKind::kPrefix;
  status_ = workspace_.executor.execute(store, workspace_.program,
                                        {.partition = workspace_.program.get_home(),
                                         .budget = is_prefix ? kPrefixBudget : kMaxBudget});
  step_count_ += kStepsPerCandidate + output_.used_work.estimate_total_steps();
}

bool SliceBuilder::acquire_locks(bool is_write, bool reads_only_keys) {
  for (const RowRead& read : output_.reads) {
    // The next slice sees the writes of this one.
    if (is_write && !workspace_.locked_key_hashes.insert(hash_partition_key(read.key)).second) {
      has_ended_ = true;
      return false;
    }
    const SlicedState* holder =
        table_.find_lock_holder(state_.owner, describe_read(read, reads_only_keys), is_write);
    // Wait-die. A holder that is committing waits for no slice.
    if (holder != nullptr && holder->owner < state_.owner && !holder->blocks_readers() &&
        holder->has_all_locks()) {
      status_ = make_error(ErrorCode::kConflict,
                           "an older large statement has locked a row of table '{}'",
                           store_.find_table(read.table)->get_table().schema.name);
      return true;
    }
    is_blocked_ = holder != nullptr || has_prepared_write(read);
  }
  // Like any write, it passes the leases after their longest duration.
  is_blocked_ = is_blocked_ ||
                (!primary_.leases.empty() && wait_time_ < kMaxLeaseMilliseconds * 1ms &&
                 primary_.leases.check_writes({{}, {INT64_MAX}}, output_.write_set.get_view()));
  has_ended_ = is_blocked_;
  return !is_blocked_;
}

bool SliceBuilder::has_prepared_write(const RowRead& read) {
  std::optional<SlicedState::Reservation>& reservation = state_.reservation;
  const bool is_reserved =
      reservation && reservation->table == read.table && reservation->key == read.key;
  const bool has_write = std::ranges::any_of(
      primary_.state.get_prepare_table().get_holders(read.key_hash), [&](const LockHolder& holder) {
        return holder.is_exclusive &&
               (!is_reserved || holder.prepare->position.lsn <= reservation->lsn);
      });
  if (has_write && !is_reserved && contents_.reply.item_count == 0) {
    primary_.waiters.wake_queue(state_.get_phase_key());
    state_.locks.add_tables({.tables = contents_.tables});
    reservation = {read.table, std::string(read.key), primary_.state.get_last_position().lsn};
  }
  return has_write;
}

void SliceBuilder::add_output(const RowStore& store, bool reads_only_keys) {
  const ByteView write_set = output_.write_set.get_view();
  for (const RowRead& read : output_.reads) {
    if (read.is_prefix || write_set.empty()) {
      encode(workspace_.reads, describe_read(read, reads_only_keys));
      ++lock_count_;
    }
  }
  if (&store == &store_) {
    workspace_.write_set.append(write_set);
  } else {
    // A lock has only the last write, so that one must not depend on the earlier ones. A primary
    // of protocol 5 logs these writes unchanged, and a put is an insertion for the log's readers.
    workspace_.written_rows->apply(write_set, 1, &workspace_.undo);
    visit_writes(write_set, [&](const RowWrite& write) {
      if (write.kind == WriteKind::kUpdate) {
        append_write(workspace_.write_set, write.table, write.key, nullptr);
      }
      append_write(workspace_.write_set, write.table, write.key,
                   store.find_table(write.table)->find_row(write.key));
    });
  }
  visit_writes(write_set, [&](const RowWrite& /*write*/) { ++lock_count_; });
  for (const IndexChange& change : output_.index_changes) {
    encode(workspace_.index_changes, change);
  }
  memory_growth_ += output_.memory_growth;
}

void SliceBuilder::add_table(const Table& table, std::uint32_t moved_indexes) {
  if (std::ranges::count(contents_.tables, table.id, &SliceTableUse::table) == 0) {
    contents_.tables.push_back({table.id, table.encoding_hash, moved_indexes});
  }
}

SliceRead SliceBuilder::describe_read(const RowRead& read, bool reads_only_keys) const {
  const TableStore& rows = *store_.find_table(read.table);
  const bool is_unique_entry = rows.get_table().key_columns.empty();
  return {
      read.table,
      reads_only_keys && !read.is_prefix && !is_unique_entry && rows.find_row(read.key) != nullptr,
      read.is_prefix, read.key};
}

bool SliceBuilder::is_full() const {
  return has_ended_ || step_count_ + kStepsPerLock * lock_count_ >= kMaxSliceStepCount ||
         workspace_.write_set.size() + workspace_.reads.size() + workspace_.items.size() +
                 workspace_.index_changes.size() >=
             kMaxSliceBytes;
}

}  // namespace tessdb
