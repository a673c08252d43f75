#include "benchmarks/bench/dataset_registry.h"

#include <fmt/format.h>

#include "benchmarks/bench/charging/dataset.h"
#include "benchmarks/bench/tatp/dataset.h"
#include "benchmarks/bench/telco/dataset.h"
#include "common/errors.h"

namespace tessdb::bench {
namespace {

// Of the first column, because SQL takes that of a table for the name of its primary key.
constexpr std::string_view kDatasetAnnotation = "tessdb bench load";

// A copy of another table of the load has its annotation too, but not these columns.
bool has_columns_of(const TableSchema& table, const TableSchema& expected) {
  return table.columns.size() >= expected.columns.size() &&
         std::equal(expected.columns.begin(), expected.columns.end(), table.columns.begin(),
                    [](const ColumnSchema& left, const ColumnSchema& right) {
                      return left.name == right.name && left.type == right.type;
                    });
}

// Releases up to 0.3.0 marked no table. Such a load has all tables of `dataset`, without a mark.
bool has_unmarked_load(const std::vector<TableSchema>& tables, const Dataset& dataset) {
  return std::ranges::all_of(dataset.get_schemas(), [&](const TableSchema& expected) {
    const auto table = std::ranges::find(tables, expected.name, &TableSchema::name);
    return table != tables.end() && has_columns_of(*table, expected) &&
           std::all_of(table->columns.begin(),
                       table->columns.begin() + std::ssize(expected.columns),
                       [](const ColumnSchema& column) { return column.annotation.empty(); });
  });
}

}  // namespace

const std::vector<DatasetKind>& list_dataset_kinds() {
  static const std::vector<DatasetKind> kinds = {
      {"telco", {"telco", "hot_debit", "hot_debit_insert"}, telco::create_dataset},
      {"charging", {"charging", "hot_fleet", "hot_fleet_moves"}, charging::create_dataset},
      {"tatp", {"tatp"}, tatp::create_dataset}};
  return kinds;
}

std::vector<std::string> list_workload_names() {
  std::vector<std::string> names;
  for (const DatasetKind& kind : list_dataset_kinds()) {
    names.insert(names.end(), kind.workload_names.begin(), kind.workload_names.end());
  }
  return names;
}

Result<const DatasetKind*> find_dataset_kind(const std::string& workload_name) {
  for (const DatasetKind& kind : list_dataset_kinds()) {
    if (std::count(kind.workload_names.begin(), kind.workload_names.end(), workload_name) > 0) {
      return &kind;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "workload is \"{}\"; expected one of: {}",
                    workload_name, fmt::join(list_workload_names(), ", "));
}

Result<std::unique_ptr<Client>> connect_bulk_client(const std::string& config_path) {
  return Client::connect(config_path, {.threading = Threading::kCallerDriven,
                                       .default_timeout = 30s,
                                       .hint_cache_bytes = 0,
                                       .unavailable_timeout = 5s});
}

Result<std::uint32_t> read_dataset_number(Client& client, const std::string& name) {
  Program program;
  program.read("bench_dataset", {name}).returning_columns({"subscriber_count"});
  const TransactionResult result = client.execute(program);
  if (result.get_code() == ErrorCode::kUnknownTable || (result.is_ok() && !result[0].has_row())) {
    return make_error(ErrorCode::kNotFound, "bench_dataset has no row \"{}\"", name);
  }
  TESSDB_RETURN_IF_ERROR(result.get_status());
  return static_cast<std::uint32_t>(result[0].get_value(0).get_int64());
}

Status write_dataset_numbers(Client& client, const std::map<std::string, std::uint32_t>& numbers) {
  Status status = client.create_table(
      {.name = "bench_dataset",
       .columns = {{"name", ValueType::kText}, {"subscriber_count", ValueType::kInt64, false}},
       .primary_key = {"name"}});
  if (!status.is_ok() && status.get_code() != ErrorCode::kAlreadyExists) {
    return status;
  }
  Program program;
  for (const auto& [name, number] : numbers) {
    program.upsert("bench_dataset", {name}).set("subscriber_count", number);
  }
  return client.execute(program, {}, {.timeout = 10min, .waits_for_durability = true}).get_status();
}

Result<std::uint32_t> read_subscriber_count(Client& client, const DatasetKind& kind) {
  Result<std::uint32_t> count = read_dataset_number(client, kind.name);
  if (count.get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "{0} is not loaded; run `tessdb bench load --workload {0}`", kind.name);
  }
  return count;
}

void mark_dataset_table(TableSchema& table) {
  table.columns.front().annotation = kDatasetAnnotation;
}

Result<std::vector<std::string>> list_loaded_tables(Client& client, const DatasetKind& kind,
                                                    const Dataset& dataset, bool requires_marks) {
  const Status record_status = read_subscriber_count(client, kind).get_status();
  if (record_status.get_code() != ErrorCode::kNotFound) {
    TESSDB_RETURN_IF_ERROR(record_status);
  }
  TESSDB_ASSIGN_OR_RETURN(tables, client.list_tables());
  const bool is_unmarked = !requires_marks && has_unmarked_load(tables, dataset);
  std::vector<std::string> names;
  for (const TableSchema& expected : dataset.get_schemas()) {
    const auto table = std::ranges::find(tables, expected.name, &TableSchema::name);
    if (table == tables.end()) {
      continue;
    }
    if (!record_status.is_ok() || !has_columns_of(*table, expected) ||
        (!is_unmarked && table->columns.front().annotation != kDatasetAnnotation)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "table {} exists and was not created by `bench load` of release 0.4.0 or "
                        "later; drop it first",
                        table->name);
    }
    names.push_back(table->name);
  }
  return names;
}

Result<std::unique_ptr<Dataset>> open_dataset(Client& client, const DatasetKind& kind) {
  TESSDB_ASSIGN_OR_RETURN(subscriber_count, read_subscriber_count(client, kind));
  if (subscriber_count == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the load of {0} has not finished; run `tessdb bench load --workload {0}`",
                      kind.name);
  }
  return kind.create_dataset(subscriber_count);
}

}  // namespace tessdb::bench
