#include "transfer/csv_import.h"

#include <future>

#include "common/errors.h"
#include "transfer/csv_converter.h"
#include "transfer/foreign_keys.h"
#include "transfer/import_repetition.h"
#include "transfer/progress.h"
#include "transfer/sequence_advancer.h"

namespace tessdb::transfer {
namespace {

// Each chunk costs a thread start. But the rows of a pipe are not loaded until their chunk is full.
std::size_t choose_chunk_size(const InputFile& file) {
  return file.is_seekable() ? 4 * kMiB : kMiB;
}

// Unless `log` has a head, loads the first of `rows` as one. Returns their number.
Result<std::size_t> load_head(const RowList& rows, ImportLog& log, BulkLoader& loader) {
  constexpr std::size_t kMaxHeadRowCount = 256;
  constexpr std::size_t kMaxHeadSize = 128 * kKiB;
  std::size_t index = 0;
  while (!log.has_head() && index < rows.size()) {
    const std::size_t end_index = std::min(rows.size(), index + kMaxHeadRowCount);
    for (std::size_t size = 0; index < end_index && size < kMaxHeadSize; ++index) {
      size += rows.get_row(index).size();
      TESSDB_RETURN_IF_ERROR(loader.add_row(rows.get_row(index), rows.get_number(index)));
    }
    TESSDB_RETURN_IF_ERROR(loader.finish());
    if (loader.get_counts().written_count > 0) {
      log.end_head();
    }
  }
  return index;
}

// Returns true if a row with values for `columns` can refer to a row of another partition.
bool has_remote_parents(const TableSchema& table, const std::vector<std::string>& columns,
                        const SchemaSnapshot& schema) {
  return std::ranges::any_of(
      list_foreign_keys(table, schema.sql_objects), [&](const ForeignKey& key) {
        const auto parent = std::ranges::find(schema.tables, key.parent, &TableSchema::name);
        return std::ranges::find_first_of(columns, key.columns) != columns.end() &&
               parent != schema.tables.end() && !is_parent_colocated(key, table, *parent);
      });
}

void append_chunk(ConvertedChunk& chunk, const ConvertedChunk& next) {
  for (std::size_t index = 0; index < next.rows.size(); ++index) {
    chunk.rows.add_row(next.rows.get_row(index), next.rows.get_number(index));
  }
  std::ranges::copy(next.row_errors, std::back_inserter(chunk.row_errors));
  chunk.file_error = next.file_error;
  chunk.readings.add(next.readings);
}

class CsvImport {
 public:
  CsvImport(InputFile& file, const ImportOptions& options, ImportReport& report)
      : path_(file.get_path()),
        options_(options),
        report_(report),
        reader_(file, choose_chunk_size(file), options.dialect) {}

  Status run(Client& client, const std::function<Status()>& report_success) {
    TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(options_.table));
    TESSDB_ASSIGN_OR_RETURN(converter, create_converter(table));
    TESSDB_ASSIGN_OR_RETURN(
        sequences, SequenceAdvancer::create(client, table.name, converter.list_column_names()));
    BulkLoader loader(client, table, converter.list_column_names(), options_.conflict_policy,
                      [&](std::uint64_t line, const Status& reason) {
                        if (sorter_.has_keys() && reason.get_code() == ErrorCode::kCheckViolation) {
                          deferred_lines_.insert(line);
                          return Status();
                        }
                        sequences.record_rejection(line);
                        return reject_row(fmt::format("line {}: {}", line, reason.get_message()));
                      });
    if (options_.conventions.time_zone) {
      loader.set_time_zone(*options_.conventions.time_zone);
    }
    if (loader.has_generated_key()) {
      TESSDB_ASSIGN_OR_RETURN(log,
                              ImportLog::open(client, table, converter.list_column_names(), path_));
      loader.set_log(log_.emplace(std::move(log)));
    }
    TESSDB_ASSIGN_OR_RETURN(schema, client.get_schema());
    if (has_remote_parents(table, converter.list_column_names(), schema)) {
      // Each batch locks parents in all partitions, so more batches mostly wait for each other.
      loader.limit_concurrency(2);
    }
    sorter_ = {table, schema.sql_objects, converter.list_column_names()};
    if (!log_) {
      TESSDB_RETURN_IF_ERROR(start_sorting(loader));
    }
    // The rows before an error in the file are still written.
    const Status input_status = load_chunks(client, converter, loader, sequences);
    std::ignore = start_sorting(loader);  // The loader keeps its error.
    const Status load_status = loader.finish();
    report_.counts = loader.get_counts();
    report_.counts.skipped_count += stored_row_count_;
    print_readings();
    TESSDB_RETURN_IF_ERROR(input_status);
    TESSDB_RETURN_IF_ERROR(load_status);
    TESSDB_RETURN_IF_ERROR(sequences.finish());
    if (report_.rejected_count > 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} rows were rejected; correct them and import the file again{}",
                        report_.rejected_count, log_ && log_->has_head() ? " with --resume" : "");
    }
    TESSDB_RETURN_IF_ERROR(report_success());
    // The deletion may have committed, so a failure here would lead to duplicates.
    if (const Status status = log_ ? log_->delete_records() : Status(); !status.is_ok()) {
      fmt::print(stderr, "warning: all rows are stored, but the import's records remain: {}\n",
                 status);
    }
    return {};
  }

 private:
  using Conversions = std::deque<std::future<std::optional<ConvertedChunk>>>;

  void print_readings() const {
    const auto print_count = [&](std::uint64_t count, fmt::format_string<std::uint64_t&> text) {
      if (count > 0) {
        fmt::print(stderr, "{}: {}\n", path_, fmt::format(text, count));
      }
    };
    print_count(readings_.null_row_count,
                "read {} lines that have only empty fields as rows of nulls");
    if (!options_.dialect.keeps_spaces) {
      print_count(readings_.kept_space_count,
                  "kept the spaces around {} unquoted text values; --spaces trim removes them");
      print_count(readings_.removed_space_count,
                  "removed the spaces around {} unquoted text values, because the header or their "
                  "lines are padded; --spaces keep keeps them");
    }
    print_count(readings_.removed_guard_count,
                "removed the formula guard of {} text values; --no-formula-guard keeps it");
  }

  Result<CsvConverter> create_converter(const TableSchema& table) {
    std::optional<CsvConverter> converter;
    const auto accept_header = [&](const std::vector<std::string>& names, CsvDialect dialect) {
      TextConventions conventions = options_.conventions;
      // Spreadsheets write semicolons in the locales that group digits with periods.
      if (!conventions.decimal_separator && dialect.delimiter != ';') {
        conventions.decimal_separator = '.';
      }
      TESSDB_ASSIGN_OR_RETURN(created, CsvConverter::create(table, names, dialect, conventions,
                                                            options_.ignored_columns));
      converter = std::move(created);
      return Status();
    };
    TESSDB_RETURN_IF_ERROR(reader_.read_header(options_.delimiter, accept_header));
    if (const std::size_t count = reader_.get_title_line_count(); count > 0) {
      fmt::print(stderr, "{}: skipped {} title lines above the header\n", path_, count);
    }
    return *std::move(converter);
  }

  // Reads and converts chunks on other threads. Returns them in the order of the file.
  std::optional<ConvertedChunk> take_chunk(const CsvConverter& converter,
                                           Conversions& conversions) {
    while (conversions.size() < options_.thread_count) {
      conversions.push_back(start_conversion(converter));
    }
    std::optional<ConvertedChunk> chunk = conversions.front().get();
    conversions.pop_front();
    return chunk;
  }

  // The head of an unfinished run can span several chunks, if a wide column is ignored.
  void extend_to_heads(ConvertedChunk& chunk, const CsvConverter& converter,
                       Conversions& conversions) {
    while (chunk.file_error.is_ok() && !covers_heads(chunk.rows, *log_)) {
      const std::optional<ConvertedChunk> next = take_chunk(converter, conversions);
      if (!next) {
        return;
      }
      append_chunk(chunk, *next);
    }
  }

  Status load_chunks(Client& client, const CsvConverter& converter, BulkLoader& loader,
                     SequenceAdvancer& sequences) {
    Conversions conversions;
    while (true) {
      std::optional<ConvertedChunk> chunk = take_chunk(converter, conversions);
      if (!chunk) {
        return {};
      }
      if (log_ && !omitted_rows_ && chunk->rows.size() > 0) {
        extend_to_heads(*chunk, converter, conversions);
        TESSDB_ASSIGN_OR_RETURN(
            rows, resolve_repetition(client, options_, converter.list_column_names(), chunk->rows,
                                     *log_));
        omitted_rows_ = std::move(rows);
      }
      TESSDB_RETURN_IF_ERROR(sequences.advance_before_rows(chunk->rows, loader));
      TESSDB_RETURN_IF_ERROR(load_chunk(*chunk, loader));
    }
  }

  // The result is std::nullopt at the end of the file. Each task reads after the previous one.
  std::future<std::optional<ConvertedChunk>> start_conversion(const CsvConverter& converter) {
    std::promise<void> read_end;
    std::future<void> previous_read_end = std::exchange(last_read_end_, read_end.get_future());
    const auto convert = [this, &converter](
                             std::future<void> previous_end,
                             std::promise<void> end) -> std::optional<ConvertedChunk> {
      if (previous_end.valid()) {
        previous_end.get();
      }
      const Result<CsvChunk> chunk = reader_.read_chunk();
      end.set_value();
      if (!chunk.is_ok()) {
        return ConvertedChunk{.file_error = chunk.get_status()};
      }
      return chunk->text.empty() ? std::nullopt : std::optional(converter.convert_chunk(*chunk));
    };
    return std::async(std::launch::async, convert, std::move(previous_read_end),
                      std::move(read_end));
  }

  RowList omit_stored_rows(const RowList& rows) {
    RowList remaining_rows;
    remaining_rows.reserve_bytes(rows.get_bytes().size());
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (omitted_rows_ && omitted_rows_->take_row(rows.get_row(index))) {
        ++stored_row_count_;
      } else {
        remaining_rows.add_row(rows.get_row(index), rows.get_number(index));
      }
    }
    return remaining_rows;
  }

  Status load_chunk(const ConvertedChunk& chunk, BulkLoader& loader) {
    for (const std::string& message : chunk.row_errors) {
      TESSDB_RETURN_IF_ERROR(reject_row(message));
    }
    const RowList remaining_rows = log_ ? omit_stored_rows(chunk.rows) : RowList();
    const RowList& rows = log_ ? remaining_rows : chunk.rows;
    TESSDB_RETURN_IF_ERROR(log_ ? log_->assign_keys(options_.table, rows) : Status());
    TESSDB_ASSIGN_OR_RETURN(head_row_count, log_ ? load_head(rows, *log_, loader) : std::size_t{0});
    for (std::size_t index = 0; index < head_row_count; ++index) {
      if (deferred_lines_.erase(rows.get_number(index)) > 0) {
        deferred_rows_.add_row(rows.get_row(index), rows.get_number(index));
      }
    }
    TESSDB_RETURN_IF_ERROR(log_ && log_->has_head() ? start_sorting(loader) : Status());
    for (std::size_t index = head_row_count; index < rows.size(); ++index) {
      TESSDB_RETURN_IF_ERROR(loader.add_row(rows.get_row(index), rows.get_number(index)));
    }
    progress_.add_rows(chunk.rows.size());
    readings_.add(chunk.readings);
    return chunk.file_error;
  }

  // The head must have the order of the file, so its rows with a later parent are loaded again.
  Status start_sorting(BulkLoader& loader) {
    if (sorter_.has_keys()) {
      loader.set_sorter(std::exchange(sorter_, {}));
    }
    const RowList rows = std::exchange(deferred_rows_, {});
    for (std::size_t index = 0; index < rows.size(); ++index) {
      TESSDB_RETURN_IF_ERROR(loader.add_row(rows.get_row(index), rows.get_number(index)));
    }
    return {};
  }

  Status reject_row(const std::string& message) {
    fmt::print(stderr, "{}: {}\n", path_, message);
    return ++report_.rejected_count <= options_.max_error_count
               ? Status()
               : make_error(ErrorCode::kInvalidArgument,
                            "the import stopped after more than --max-errors ({}) rejected rows",
                            options_.max_error_count);
  }

  const std::string& path_;
  const ImportOptions& options_;
  ImportReport& report_;
  CsvReader reader_;
  std::future<void> last_read_end_;
  std::optional<ImportLog> log_;
  TopologicalSorter sorter_;  // Empty after start_sorting, like the next two.
  std::set<std::uint64_t> deferred_lines_;
  RowList deferred_rows_;
  std::optional<RowHashCounts> omitted_rows_;
  std::uint64_t stored_row_count_ = 0;  // By the run that this import continues.
  ReadingCounts readings_;
  ProgressPrinter progress_{"importing"};
};

}  // namespace

Status import_csv(Client& client, InputFile& file, const ImportOptions& options,
                  ImportReport& report, const std::function<Status()>& report_success) {
  return CsvImport(file, options, report).run(client, report_success);
}

}  // namespace tessdb::transfer
