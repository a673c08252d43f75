#include "transfer/archive/archive_reader.h"

#include "common/durable_file.h"
#include "common/errors.h"
#include "common/user_text.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/sequences.h"
#include "engine/program/table_objects.h"
#include "transfer/archive/clock_steps.h"
#include "transfer/archive/row_changes.h"
#include "transfer/archive/segment_file.h"
#include "transfer/backup.h"
#include "transfer/progress.h"
#include "transfer/saved_objects.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kOutputName = "the temporary file in TMPDIR";
constexpr std::size_t kSequenceValueIndex = 1;

struct TargetPoint {
  RecoveryTarget value;
  AscendingEpochs epochs;  // A time is compared only with theirs.
};

bool is_after_target(const ArchivePoint& point, const TargetPoint& target) {
  const auto* epoch = std::get_if<Epoch>(&target.value);
  const auto* time = std::get_if<Timestamp>(&target.value);
  return (epoch != nullptr && point.epoch > *epoch) || point.epoch > target.epochs.last ||
         (time != nullptr && point.epoch >= target.epochs.first && point.get_time() > *time);
}

bool reaches_target(const ArchivePoint& point, const TargetPoint& target) {
  const auto* epoch = std::get_if<Epoch>(&target.value);
  return is_after_target(point, target) || (epoch != nullptr && point.epoch == *epoch) ||
         (point.epoch >= target.epochs.first && target.value == RecoveryTarget(point.get_time()));
}

// A valid file may be the copy of another backup.
Status check_backup_epoch(const ArchivedBackup& backup, const BackupManifest& manifest) {
  return manifest.epoch == backup.point.epoch
             ? Status()
             : make_error(ErrorCode::kCorruption, "{} is a backup of epoch {}; expected epoch {}",
                          backup.get_file_name(), manifest.epoch, backup.point.epoch);
}

// Collects the changes from a backup to the target.
class ChangeCollector final : public SegmentVisitor {
 public:
  ChangeCollector(const ArchivedBackup& backup, const TargetPoint& target,
                  const std::set<std::string>& table_names)
      : backup_(backup), target_(target), table_names_(table_names), point_(backup.point) {}

  Status start_segment(const Catalog& catalog) override {
    set_catalog(catalog);
    return {};
  }

  bool start_batch(const ArchivePoint& end) override {
    if (end.epoch <= backup_.point.epoch) {
      is_skipping_ = end.epoch <= backup_.stream_epoch;
      return true;
    }
    complete_point_ = point_;
    if (is_after_target(end, target_)) {
      return false;
    }
    pass_backup();
    is_skipping_ = false;
    point_ = end;
    return true;
  }

  Status apply_writes(ByteView write_set) override {
    bool is_valid = true;
    std::uint64_t write_count = 0;
    const bool is_complete =
        is_skipping_ || visit_writes(write_set, [&](const RowWrite& write) {
          if (const auto table = changes_.find(write.table); table != changes_.end()) {
            is_valid &= table->second.apply_write(write);
          }
          ++write_count;
        });
    progress_.add_rows(write_count);
    return is_complete && is_valid ? Status()
                                   : Status(ErrorCode::kCorruption, "a write is malformed");
  }

  Status apply_catalog_change(ByteView logged_change) override {
    TESSDB_ASSIGN_OR_RETURN(catalog, catalog_.replay_logged_change(logged_change));
    set_catalog(catalog);
    return {};
  }

  // The earlier changes matter only for the staged tables that the backup lacks, and are complete
  // only if they include the table's creation.
  void pass_backup() {
    if (backup_catalog_) {
      return;
    }
    backup_catalog_ = catalog_;
    for (const auto& [name, table] : catalog_.get_tables()) {
      const auto entry = changes_.find(table->id);
      if (entry == changes_.end()) {
        continue;
      }
      if (!is_staged_table_name(name) || std::ranges::count(backup_.staged_tables, name) > 0) {
        entry->second = {};
      } else if (table->id < first_created_table_) {
        changes_.erase(entry);
      }
    }
  }

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // Precondition: pass_backup was called.
  [[nodiscard]] const Catalog& get_backup_catalog() const { return backup_catalog_.value(); }
  [[nodiscard]] const ArchivePoint& get_point() const { return point_; }
  // Returns the last point before the batch that is being read, once that follows the backup.
  [[nodiscard]] const std::optional<ArchivePoint>& find_complete_point() const {
    return complete_point_;
  }
  // Returns null if the table's changes were not collected.
  RowChanges* find_changes(TableId table) {
    const auto entry = changes_.find(table);
    return entry == changes_.end() ? nullptr : &entry->second;
  }

 private:
  // A table that the library has renamed to a chosen name needs the changes of all tables.
  void set_catalog(const Catalog& catalog) {
    std::map<TableId, RowChanges> previous = std::exchange(changes_, {});
    const auto keep_changes = [&](TableId id) {
      if (auto entry = previous.extract(id)) {
        changes_.insert(std::move(entry));
      } else if (!has_catalog_ || id >= catalog_.get_next_table_id()) {
        changes_.try_emplace(id);
      }
    };
    for (const auto& [name, table] : catalog.get_tables()) {
      if (table_names_.empty() || table_names_.contains(std::string(get_real_table_name(name)))) {
        keep_changes(table->id);
        keep_changes(table->list_ids().sequences);
      }
    }
    if (!has_catalog_) {
      first_created_table_ = catalog.get_next_table_id();
    }
    catalog_ = catalog;
    has_catalog_ = true;
  }

  const ArchivedBackup& backup_;
  const TargetPoint& target_;
  const std::set<std::string>& table_names_;
  Catalog catalog_;
  bool has_catalog_ = false;
  TableId first_created_table_;
  std::optional<Catalog> backup_catalog_;
  bool is_skipping_ = false;
  ArchivePoint point_;
  std::optional<ArchivePoint> complete_point_;
  std::map<TableId, RowChanges> changes_;
  ProgressPrinter progress_{"reading the changes"};
};

// Merges a backup with the changes after it.
class BackupMerger {
 public:
  BackupMerger(ChangeCollector& collector, int output)
      : collector_(collector),
        writer_([output](ByteView bytes) { return write_fully(output, bytes, kOutputName); }) {}

  Status select_tables(const std::set<std::string>& names) {
    const Catalog& catalog = collector_.get_catalog();
    std::set<std::string> selected_names = names;
    for (const std::string& name : names) {
      std::ranges::move(list_identity_sequences(name, catalog.get_sql_objects()),
                        std::inserter(selected_names, selected_names.end()));
    }
    for (const auto& [name, table] : catalog.get_tables()) {
      if (!is_hidden_table(name) && !is_staged_table_name(name) && table->schema.restore_id == 0 &&
          (names.empty() || selected_names.contains(name))) {
        tables_.push_back({table.get(), collector_.find_changes(table->id)});
      }
    }
    for (const std::string& name : names) {
      if (std::ranges::none_of(
              tables_, [&](const Target& target) { return target.table->schema.name == name; })) {
        return make_error(ErrorCode::kUnknownTable, "table {} does not exist at {}",
                          quote_excerpt(name), format_point(collector_.get_point()));
      }
    }
    includes_functions_ = names.empty();
    return tables_.empty() ? make_error(ErrorCode::kFailedPrecondition, "no table exists at {}",
                                        format_point(collector_.get_point()))
                           : Status();
  }

  [[nodiscard]] bool has_all_changes() const {
    return std::ranges::all_of(tables_,
                               [](const Target& target) { return target.changes != nullptr; });
  }

  // `input` is null if the backup has no table.
  Status write_backup(const ArchivedBackup& backup, InputFile* input) {
    const auto handle_header = [&](const BackupManifest& manifest) -> Status {
      TESSDB_RETURN_IF_ERROR(check_backup_epoch(backup, manifest));
      return write_header(manifest);
    };
    if (input == nullptr) {
      TESSDB_RETURN_IF_ERROR(write_header({}));
    } else {
      TESSDB_RETURN_IF_ERROR(
          read_backup(*input, std::bind_front(&BackupMerger::merge_row, this), handle_header)
              .get_status());
    }
    for (std::uint32_t index = 0; index < tables_.size(); ++index) {
      TESSDB_RETURN_IF_ERROR(tables_[index].changes->visit_inserted_rows(
          *tables_[index].table, std::bind_front(&BackupMerger::add_row, this, index)));
    }
    return writer_.write_trailer();
  }

 private:
  struct Target {
    const Table* table = nullptr;
    RowChanges* changes = nullptr;
  };

  // A table of the backup.
  struct Source {
    std::optional<std::uint32_t> target_index;
    std::size_t column_count = 0;
  };

  Status write_header(const BackupManifest& backup) {
    for (const TableSchema& schema : backup.tables) {
      const Result<const Table*> table = collector_.get_backup_catalog().find_table(schema.name);
      if (!table.is_ok() || schema.columns.size() > (*table)->schema.columns.size()) {
        return make_error(ErrorCode::kCorruption, "table '{}' of the backup is not in the changes",
                          schema.name);
      }
      const auto target = std::ranges::find(
          tables_, (*table)->id, [](const Target& element) { return element.table->id; });
      sources_.push_back({target == tables_.end()
                              ? std::nullopt
                              : std::optional<std::uint32_t>(target - tables_.begin()),
                          schema.columns.size()});
    }
    std::vector<TableSchema> schemas;
    std::vector<SequenceValue> sequences;
    for (const Target& target : tables_) {
      schemas.push_back(remove_unfinished_indexes(target.table->schema));
      for (const ColumnSchema& column : target.table->schema.columns) {
        if (has_sequence(column)) {
          sequences.push_back({target.table->schema.name, column.name,
                               find_sequence_value(backup, *target.table, column)});
        }
      }
    }
    const std::vector<SqlObject> objects = select_saved_objects(
        schemas, collector_.get_catalog().get_sql_objects(), includes_functions_);
    return writer_.write_header(collector_.get_point().epoch, schemas, sequences, objects);
  }

  std::int64_t find_sequence_value(const BackupManifest& backup, const Table& table,
                                   const ColumnSchema& column) {
    std::int64_t value = 0;
    for (const SequenceValue& sequence : backup.sequences) {
      if (const Result<const Table*> earlier =
              collector_.get_backup_catalog().find_table(sequence.table);
          earlier.is_ok() && (*earlier)->list_ids().sequences == table.sequences->id &&
          sequence.column == column.name) {
        value = sequence.last_value;
      }
    }
    Buffer key;
    append_key_value(key, column.name);
    if (const RowChanges* changes = collector_.find_changes(table.sequences->id)) {
      value =
          std::max(value, changes->find_value(*table.sequences, key.get_view(), kSequenceValueIndex)
                              .value_or(0)
                              .get_bits());
    }
    // A recovery may have lost the reservation of values that were used afterwards.
    const std::int64_t margin = collector_.get_point().epoch.generation > backup.epoch.generation
                                    ? get_sequence_margin(column)
                                    : 0;
    return std::min(value, INT64_MAX - margin) + margin;
  }

  Status merge_row(std::uint32_t table_index, ByteView row) {
    const auto& [target_index, column_count] = sources_[table_index];
    if (!target_index) {
      return {};
    }
    const auto& [table, changes] = tables_[*target_index];
    values_.clear();
    for (Decoder decoder(row); values_.size() < table->schema.columns.size();) {
      values_.push_back(values_.size() < column_count ? decoder.read<ValueView>()
                                                      : table->layout.get_default(values_.size()));
    }
    TESSDB_ASSIGN_OR_RETURN(exists, changes->update_row(*table, values_));
    return exists ? add_row(*target_index, values_) : Status();
  }

  Status add_row(std::uint32_t table_index, std::span<const ValueView> values) {
    progress_.add_rows(1);
    return writer_.write_row(table_index, values);
  }

  ChangeCollector& collector_;
  BackupWriter writer_;
  std::vector<Target> tables_;
  std::vector<Source> sources_;
  bool includes_functions_ = false;
  std::vector<ValueView> values_;
  ProgressPrinter progress_{"applying the changes"};
};

Status collect_changes(const std::filesystem::path& directory, const ArchiveIndex& index,
                       Epoch stream_epoch, ChangeCollector& collector) {
  for (const ArchivedSegment& segment : index.list_segments_after(stream_epoch)) {
    const Result<bool> continues = read_segment_file(directory, segment, collector);
    if (!continues.is_ok()) {
      const std::optional<ArchivePoint>& point = collector.find_complete_point();
      return make_error(continues.get_code(), "{}{}", continues.get_status().get_message(),
                        point ? "; the archive can be restored until " + format_point(*point) : "");
    }
    if (!*continues) {
      break;
    }
  }
  collector.pass_backup();
  return {};
}

// Sets `is_backup_damaged` if an earlier backup may succeed.
Result<ArchivePoint> extract_from_backup(const std::filesystem::path& directory,
                                         const ArchiveIndex& index, const ArchivedBackup& backup,
                                         const TargetPoint& target,
                                         const std::set<std::string>& table_names, int output,
                                         bool& is_backup_damaged) {
  const std::set<std::string> all_tables;
  // The files from before the backup are read last, so that their damage affects the fewest points.
  const std::array attempts = {
      std::pair(backup.point.epoch, &table_names), std::pair(backup.point.epoch, &all_tables),
      std::pair(backup.stream_epoch, &table_names), std::pair(backup.stream_epoch, &all_tables)};
  for (const auto& [start_epoch, collected_tables] : attempts) {
    ChangeCollector collector(backup, target, *collected_tables);
    TESSDB_RETURN_IF_ERROR(collect_changes(directory, index, start_epoch, collector));
    if (ftruncate(output, 0) != 0 || lseek(output, 0, SEEK_SET) != 0) {
      return make_system_error("truncate", kOutputName);
    }
    BackupMerger merger(collector, output);
    TESSDB_RETURN_IF_ERROR(merger.select_tables(table_names));
    if (!merger.has_all_changes()) {
      continue;
    }
    Result<InputFile> input = InputFile::open(directory / backup.get_file_name());
    const Status status = !backup.has_file ? merger.write_backup(backup, nullptr)
                          : input.is_ok()  ? merger.write_backup(backup, &*input)
                                           : input.get_status();
    is_backup_damaged =
        status.get_code() == ErrorCode::kCorruption || (backup.has_file && !input.is_ok());
    TESSDB_RETURN_IF_ERROR(status);
    return collector.get_point();
  }
  return Status(ErrorCode::kCorruption, "the archive lacks the creation of a table");
}

// Decodes everything, and keeps nothing.
class SegmentChecker final : public SegmentVisitor {
 public:
  Status start_segment(const Catalog& catalog) override {
    catalog_ = catalog;
    return {};
  }
  bool start_batch(const ArchivePoint& /*end*/) override { return true; }
  Status apply_writes(ByteView write_set) override {
    return visit_writes(write_set, [](const RowWrite& /*write*/) {})
               ? Status()
               : Status(ErrorCode::kCorruption, "a write is malformed");
  }
  Status apply_catalog_change(ByteView logged_change) override {
    TESSDB_ASSIGN_OR_RETURN(catalog, catalog_.replay_logged_change(logged_change));
    return start_segment(catalog);
  }

 private:
  Catalog catalog_;
};

}  // namespace

Result<RecoveryTarget> parse_recovery_target(std::string_view text) {
  if (text == "latest") {
    return RecoveryTarget();
  }
  if (const Result<Epoch> epoch = parse_epoch(text); epoch.is_ok()) {
    return RecoveryTarget(*epoch);
  }
  Buffer scratch;
  if (const Result<ValueView> time = parse_value({ValueType::kTimestamp}, text, {}, scratch);
      time.is_ok()) {
    return RecoveryTarget(time->get_timestamp());
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "--until is {}; expected an epoch, \"latest\", or a time with an offset such as "
      "2027-01-31T12:30:00Z",
      quote_excerpt(text));
}

Result<ArchivePoint> extract_backup(const std::filesystem::path& directory,
                                    const RecoveryTarget& recovery_target,
                                    const std::set<std::string>& table_names, int output) {
  TESSDB_ASSIGN_OR_RETURN(index, read_archive_index(directory));
  const auto* time = std::get_if<Timestamp>(&recovery_target);
  TESSDB_ASSIGN_OR_RETURN(epochs,
                          time != nullptr ? find_epochs_of_time(index, *time) : AscendingEpochs{});
  const TargetPoint target{recovery_target, epochs};
  const std::vector<ArchiveRange> ranges = index.list_ranges();
  const auto range = std::ranges::find_if(ranges, [&](const ArchiveRange& candidate) {
    return recovery_target.index() == 0 ? &candidate == &ranges.back()
                                        : !is_after_target(candidate.first, target) &&
                                              reaches_target(candidate.last, target);
  });
  if (range == ranges.end()) {
    return make_error(ErrorCode::kNotFound, "the archive does not have that point; it has {}",
                      format_ranges(ranges));
  }
  Result<ArchivePoint> result = Status(ErrorCode::kCorruption, "the index lists no backup");
  for (auto backup = index.backups.rbegin(); backup != index.backups.rend(); ++backup) {
    if (backup->point.epoch < range->first.epoch || backup->point.epoch > range->last.epoch ||
        is_after_target(backup->point, target)) {
      continue;
    }
    bool is_backup_damaged = false;
    result = extract_from_backup(directory, index, *backup, target, table_names, output,
                                 is_backup_damaged);
    if (!is_backup_damaged) {
      break;
    }
    if (backup->point.epoch != range->first.epoch) {
      fmt::print(stderr, "using an earlier backup: {}\n", result.get_status().get_message());
    }
  }
  return result;
}

Result<ArchiveIndex> verify_archive(const std::filesystem::path& directory) {
  TESSDB_ASSIGN_OR_RETURN(index, read_archive_index(directory));
  std::vector<std::string> problems;
  const auto record_problem = [&](const Status& status) {
    if (!status.is_ok()) {
      problems.push_back(status.get_message());
    }
  };
  for (const ArchivedBackup& backup : index.backups) {
    if (backup.has_file) {
      const Result<BackupManifest> manifest = verify_backup(directory / backup.get_file_name());
      record_problem(manifest.is_ok() ? check_backup_epoch(backup, *manifest)
                                      : manifest.get_status());
    }
  }
  for (const ArchivedSegment& segment : index.segments) {
    SegmentChecker checker;
    record_problem(read_segment_file(directory, segment, checker).get_status());
  }
  if (!problems.empty()) {
    return make_error(ErrorCode::kCorruption, "{}", fmt::join(problems, "\n"));
  }
  return std::move(index);
}

}  // namespace tessdb::transfer
