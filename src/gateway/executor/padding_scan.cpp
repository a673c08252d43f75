#include "gateway/executor/padding_scan.h"

#include "gateway/sql_error.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// A scan opens or fails sooner, unless it waits for a replica of an offline group to catch up.
constexpr Duration kMaxOpeningWait = 1s;

// Returns a value for each element of CharPadding::lengths, which is null without trailing spaces.
ScanQuery make_padding_query(const SqlTable& table) {
  Expression has_padding = false;
  std::vector<Expression> lengths;
  for (const auto& entry : table.char_padding->lengths) {
    const Expression value = column(table.columns[entry.first].name);
    const Expression is_padded = value != trim_trailing_spaces(value);
    has_padding = has_padding || is_padded;
    lengths.push_back(if_else(is_padded, get_length(value), std::nullopt));
  }
  ScanQuery query;
  query.program.scan(table.get_name()).skip_unless(has_padding).returning(lengths);
  query.expected_columns = table.get_schema().columns;
  return query;
}

void finish_padding_scan(CharPadding& padding, const Status& status) {
  padding.is_known = status.is_ok();
  padding.is_scanning = false;
  ++padding.finished_scan_count;
  if (padding.is_known) {
    for (auto& [column_index, lengths] : padding.lengths) {
      lengths = padding.scanned_lengths[column_index];  // Plans point to the sets.
    }
  } else if ((status.get_code() == ErrorCode::kUnavailable ||
              status.get_code() == ErrorCode::kDeadlineExceeded) &&
             !std::exchange(padding.is_unavailable, true)) {
    padding.assume_all_lengths();
  }
  for (const StatusCallback& waiter : std::exchange(padding.waiters, {})) {
    waiter(status);
  }
}

void read_padding_pages(const std::shared_ptr<CharPadding>& padding, AsyncClient& client,
                        const ScanCursor& cursor) {
  client.read_scan_page_async(cursor, [padding, &client, cursor](const Result<ScanPage>& page) {
    if (!page.is_ok()) {
      return finish_padding_scan(*padding, page.get_status());
    }
    for (const ResultRow& row : page->rows.get_rows()) {
      auto value = row.begin();
      for (const auto& entry : padding->lengths) {
        if (const ValueView length = *value++; !length.is_null()) {
          padding->scanned_lengths[entry.first].insert(length.get_int64());
        }
      }
    }
    page->is_last ? finish_padding_scan(*padding, {}) : read_padding_pages(padding, client, cursor);
  });
}

void start_padding_scan(const SqlTable& table, AsyncClient& client) {
  const std::shared_ptr<CharPadding>& padding = table.char_padding;
  if (std::exchange(padding->is_scanning, true)) {
    return;
  }
  padding->wait_deadline = read_clock() + kMaxOpeningWait;
  client.open_scan_async({make_padding_query(table)},
                         [padding, &client](const Result<ScanCursor>& cursor) {
                           padding->wait_deadline = kNever;
                           cursor.is_ok() ? read_padding_pages(padding, client, *cursor)
                                          : finish_padding_scan(*padding, cursor.get_status());
                         });
}

}  // namespace

bool scan_char_padding(const SqlTablePointer& table, AsyncClient& client, SessionTask& task) {
  constexpr int kMaxScanCount = 10;  // Each failover aborts one.
  CharPadding& padding = *table->char_padding;
  if (padding.is_unavailable) {
    start_padding_scan(*table, client);
    // Other statements may start further scans meanwhile.
    for (const std::uint64_t scan_count = padding.finished_scan_count;
         padding.finished_scan_count == scan_count && read_clock() < padding.wait_deadline;) {
      task.sleep_for(1ms);
    }
    return padding.is_known;
  }
  for (int scan_count = 1; !padding.is_known && !padding.is_unavailable; ++scan_count) {
    start_padding_scan(*table, client);
    const auto status = task.wait_for_callback<Status>(
        [&](auto callback) { padding.waiters.emplace_back(std::move(callback)); });
    if (!padding.is_unavailable &&
        (status.get_code() != ErrorCode::kAborted || scan_count == kMaxScanCount)) {
      throw_if_error(status);
    }
  }
  return true;
}

}  // namespace tessdb::gateway
