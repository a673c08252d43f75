#include "transfer/import_repetition.h"

#include <thread>

#include "common/errors.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kMaxAddedLineCount = 32;

// In ascending order.
enum class Similarity : std::uint8_t { kNone, kSimilarRows, kSamePathOrContent, kSameFile };

// Returns true if `rows` begin with most of the head of `run`, in its order. The operator may have
// corrected, added or deleted lines.
bool resembles_head(const RowList& rows, const ImportRun& run) {
  std::vector<std::uint64_t> head;
  std::uint64_t last_line = 0;
  for (const auto& [line, hashes] : run.head_hashes) {
    head.insert(head.end(), hashes.begin(), hashes.end());
    last_line = line + kMaxAddedLineCount;
  }
  // Element i is the length of the longest common subsequence with the first i rows of the head.
  std::vector<std::size_t> lengths(head.size() + 1);
  for (std::size_t row = 0; row < rows.size() && rows.get_number(row) <= last_line; ++row) {
    const std::uint64_t hash = hash_imported_row(rows.get_row(row));
    for (std::size_t index = 0, diagonal = 0; index < head.size(); ++index) {
      const std::size_t length =
          head[index] == hash ? diagonal + 1 : std::max(lengths[index], lengths[index + 1]);
      diagonal = std::exchange(lengths[index + 1], length);
    }
  }
  return lengths.back() > 0 && lengths.back() >= head.size() * 3 / 4;
}

Similarity compare_with_run(const ImportSource& source, const RowList& rows, const ImportRun& run) {
  const auto shares_field = [&](std::int64_t ImportSource::*field) {
    return source.*field != 0 && std::ranges::count(run.sources, source.*field, field) > 0;
  };
  const bool has_same_content = shares_field(&ImportSource::file_digest);
  const bool has_same_path = shares_field(&ImportSource::path_hash);
  if (has_same_content || has_same_path) {
    return has_same_content && has_same_path ? Similarity::kSameFile
                                             : Similarity::kSamePathOrContent;
  }
  return resembles_head(rows, run) ? Similarity::kSimilarRows : Similarity::kNone;
}

// A similar run may belong to a command that is still working. Waits until each has ended or
// stalled.
Status wait_for_similar_runs(const std::string& table, const RowList& rows, ImportLog& log) {
  constexpr Duration kStallTimeout = 2s;
  constexpr int kMaxRoundCountForNewRuns = 5;
  std::map<std::int64_t, std::size_t> row_count_by_run;
  for (const ImportRun* run : log.list_unfinished_runs()) {
    if (compare_with_run(log.get_source(), rows, *run) != Similarity::kNone) {
      row_count_by_run[run->id] = run->row_hashes.size();
    }
  }
  int round_count = 0;
  for (bool has_progress = !row_count_by_run.empty(); has_progress; ++round_count) {
    std::this_thread::sleep_for(kStallTimeout);
    TESSDB_RETURN_IF_ERROR(retry_interrupted_scan([&] { return log.read_records(table); }));
    has_progress = false;
    for (const ImportRun* run : log.list_unfinished_runs()) {
      if (const auto entry = row_count_by_run.find(run->id); entry != row_count_by_run.end()) {
        has_progress |=
            std::exchange(entry->second, run->row_hashes.size()) != run->row_hashes.size();
      } else if (round_count < kMaxRoundCountForNewRuns &&
                 compare_with_run(log.get_source(), rows, *run) != Similarity::kNone) {
        row_count_by_run[run->id] = run->row_hashes.size();
        has_progress = true;
      }
    }
  }
  return {};
}

// Returns the hashes of the rows of `run` that `table` still has.
Result<std::vector<std::uint64_t>> find_remaining_rows(Client& client, const std::string& table,
                                                       const std::vector<std::string>& columns,
                                                       const ColumnSchema* key_column,
                                                       const ImportRun& run) {
  ScanQuery query;
  OperationBuilder scan = query.program.scan(table).returning_columns(columns);
  if (key_column != nullptr) {
    scan.returning_columns({key_column->name});
  }
  std::vector<std::uint64_t> hashes;
  const auto scan_table = [&] {
    hashes.clear();
    RowHashCounts unseen_rows(run.identity_hashes);
    Buffer encoded_row;
    const auto match_page = [&](const ScanPage& page) {
      visit_rows(page, [&](std::span<const ValueView> row) {
        encoded_row.clear();
        encode_parameters(encoded_row, row.first(columns.size()));
        const std::size_t row_size = encoded_row.size();
        encode_parameters(encoded_row, row.subspan(columns.size()));
        const ByteView values = encoded_row.get_view().substr(0, row_size);
        if (unseen_rows.take_row(encoded_row.get_view()) || unseen_rows.take_row(values)) {
          hashes.push_back(hash_imported_row(values));
        }
      });
      return Status();
    };
    return client.scan({query}, match_page).get_status();
  };
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan(scan_table));
  return hashes;
}

Result<RowHashCounts> list_omitted_rows(Client& client, const ImportOptions& options,
                                        const std::vector<std::string>& columns,
                                        const ColumnSchema* key_column, const ImportRun& run,
                                        bool has_similar_head) {
  if (options.conflict_policy == ConflictPolicy::kSkip && options.is_resuming && has_similar_head) {
    return RowHashCounts(run.row_hashes);
  }
  TESSDB_ASSIGN_OR_RETURN(hashes,
                          find_remaining_rows(client, options.table, columns, key_column, run));
  // The hashes of rows with other columns match neither the input nor the table.
  if (hashes.size() < run.row_hashes.size() && !has_similar_head) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the {} rows that an unfinished import stored in '{}' match neither the "
                      "first rows of this input nor the table; pass --resume with the same "
                      "columns, or --restart to add every row",
                      run.row_hashes.size(), options.table);
  }
  if (hashes.size() < run.row_hashes.size() &&
      !(options.conflict_policy == ConflictPolicy::kReplace && options.is_resuming)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of the {} rows that an unfinished import stored in '{}' were changed or "
                      "deleted; pass --resume with "
                      "--on-conflict skip to omit them, or with --on-conflict replace to add them "
                      "again, or pass --restart to add every row",
                      run.row_hashes.size() - hashes.size(), run.row_hashes.size(), options.table);
  }
  return RowHashCounts(std::move(hashes));
}

}  // namespace

RowHashCounts::RowHashCounts(std::vector<std::uint64_t> hashes) {
  std::ranges::sort(hashes);
  for (const std::uint64_t hash : hashes) {
    if (counts_.empty() || counts_.back().first != hash) {
      counts_.emplace_back(hash, 0);
    }
    ++counts_.back().second;
  }
}

bool RowHashCounts::take_row(ByteView row) {
  if (counts_.empty()) {
    return false;
  }
  const std::pair<std::uint64_t, std::uint64_t> one_copy(hash_imported_row(row), 1);
  const auto entry = std::ranges::lower_bound(counts_, one_copy);
  if (entry == counts_.end() || entry->first != one_copy.first) {
    return false;
  }
  --entry->second;
  return true;
}

bool covers_heads(const RowList& first_rows, const ImportLog& log) {
  // Far more than a head. It bounds the memory if many rejected lines precede one.
  constexpr std::size_t kMaxComparedSize = 64 * kMiB;
  const std::uint64_t last_line = first_rows.get_number(first_rows.size() - 1);
  return first_rows.get_bytes().size() >= kMaxComparedSize ||
         std::ranges::all_of(log.list_unfinished_runs(), [&](const ImportRun* run) {
           return run->head_hashes.empty() ||
                  run->head_hashes.rbegin()->first + kMaxAddedLineCount <= last_line;
         });
}

Result<RowHashCounts> resolve_repetition(Client& client, const ImportOptions& options,
                                         const std::vector<std::string>& columns,
                                         const RowList& first_rows, ImportLog& log) {
  if (!options.is_resuming && !options.is_restarting) {
    TESSDB_RETURN_IF_ERROR(wait_for_similar_runs(options.table, first_rows, log));
  }
  std::multimap<Similarity, const ImportRun*> runs;
  for (const ImportRun* run : log.list_unfinished_runs()) {
    runs.emplace(compare_with_run(log.get_source(), first_rows, *run), run);
  }
  const Similarity similarity = runs.empty() ? Similarity::kNone : runs.rbegin()->first;
  if (similarity == Similarity::kNone && !options.is_resuming) {
    return RowHashCounts();
  }
  if (options.is_restarting) {
    for (auto run = runs.upper_bound(Similarity::kNone); run != runs.end(); ++run) {
      TESSDB_RETURN_IF_ERROR(log.delete_run(*run->second));
    }
    return RowHashCounts();
  }
  const std::size_t match_count = similarity == Similarity::kNone ? 0 : runs.count(similarity);
  if (match_count != 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} unfinished imports into '{}' match this input; expected 1 to resume; "
                      "pass only --restart to add every row",
                      match_count, options.table);
  }
  const ImportRun& run = *runs.rbegin()->second;
  const bool has_similar_head = resembles_head(first_rows, run);
  // Other options, such as --time-zone, give the same file other rows.
  if (!options.is_resuming && (similarity != Similarity::kSameFile || !has_similar_head)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an unfinished import of similar input has stored {} rows in '{}'; pass "
                      "--resume to omit these rows, or --restart to add every row",
                      run.row_hashes.size(), options.table);
  }
  TESSDB_ASSIGN_OR_RETURN(continued_run, log.continue_run(options.table, run));
  fmt::print(stderr, "continuing an unfinished import that has stored {} rows\n",
             continued_run->row_hashes.size());
  return list_omitted_rows(client, options, columns, log.get_key_column(), *continued_run,
                           has_similar_head);
}

}  // namespace tessdb::transfer
