#include "benchmarks/bench/table_checks.h"

#include <functional>

#include "benchmarks/bench/call_window.h"

namespace tessdb::bench {
namespace {

ScanQuery make_query(const RowScan& scan) {
  ScanQuery query;
  query.program.scan(scan.table).returning_columns(scan.columns);
  return query;
}

}  // namespace

Status scan_rows(Client& client, const std::vector<RowScan>& scans) {
  std::vector<ScanQuery> queries(scans.size());
  std::transform(scans.begin(), scans.end(), queries.begin(), make_query);
  const auto visit_page = [&](const ScanPage& page) {
    transfer::visit_rows(page, scans[page.query_index].visit_row);
    return Status();
  };
  return client.scan(std::move(queries), visit_page).get_status();
}

Status check_unique_index(Client& client, const std::string& table,
                          const std::string& primary_key_column, const std::string& unique_key) {
  Program program;
  program.read(table, by_unique_key(unique_key, {parameter(0)}))
      .returning_columns({primary_key_column});
  const PreparedTransaction lookup(program);
  CallWindow window(client, 8192);
  // The rows of a page are in one partition, whose worker can refuse so many lookups at once.
  const std::function<void(std::int64_t, const Value&)> send_lookup =
      [&](std::int64_t key, const Value& unique_value) {
        const auto check_result = [&, key, unique_value](const TransactionResult& result) {
          if (result.get_code() == ErrorCode::kOverloaded) {
            return send_lookup(key, unique_value);
          }
          window.end_call(result.is_ok()
                              ? check_invariant(result[0].get_value(0) == key,
                                                "the unique key of row {} does not find it", key)
                              : result.get_status());
        };
        client.execute_async(lookup, {unique_value}, {}, check_result);
      };
  const auto look_up_row = [&](std::span<const ValueView> row) {
    window.begin_call();
    send_lookup(row[0].get_int64(), Value(row[1]));
  };
  const RowScan table_scan{table, {primary_key_column, unique_key}, look_up_row};
  ScanQuery index_query;
  index_query.program.scan(table + "." + unique_key);

  std::size_t row_counts[2] = {};
  const Result<Epoch> epoch =
      client.scan({make_query(table_scan), index_query}, [&](const ScanPage& page) {
        row_counts[page.query_index] += page.rows.get_row_count();
        if (page.query_index == 0 && !window.has_failed()) {
          transfer::visit_rows(page, look_up_row);
        }
        return Status();
      });
  TESSDB_RETURN_IF_ERROR(window.wait_for_calls());
  TESSDB_RETURN_IF_ERROR(epoch.get_status());
  return check_invariant(row_counts[0] == row_counts[1], "{} has {} rows, but {} has {} entries",
                         table, row_counts[0], unique_key, row_counts[1]);
}

Status check_replicas(Client& client) {
  TESSDB_ASSIGN_OR_RETURN(comparisons, client.compare_replicas());
  for (const ReplicaComparison& comparison : comparisons) {
    TESSDB_RETURN_IF_ERROR(check_invariant(comparison.is_identical,
                                           "the replicas of partition {} differ",
                                           comparison.partition.value));
  }
  return {};
}

}  // namespace tessdb::bench
