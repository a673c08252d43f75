#pragma once

// Test support: one or more partitions without locks or a log.

#include <deque>
#include <functional>

#include "common/errors.h"
#include "engine/storage/executor.h"
#include "engine/storage/row_cursors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

class TestDatabase {
 public:
  explicit TestDatabase(std::uint16_t partition_count = 1)
      : topology(Topology::make_uniform({.group_count = partition_count, .replica_count = 1})),
        stores(partition_count),
        executors(partition_count) {}

  // As in a worker, each partition gets its own Table objects.
  Status change_catalog(const CatalogChange& change) {
    for (RowStore& store : stores) {
      TESSDB_ASSIGN_OR_RETURN(catalog, store.get_catalog().apply_change(change));
      store.set_catalog(catalog);
    }
    return {};
  }

  // Runs `program` through its wire form and applies it. Sets `results`.
  Status commit(const Program& program, const std::vector<ValueView>& parameters = {}) {
    TESSDB_ASSIGN_OR_RETURN(compiled, compile_program(encode_to_string(program), get_catalog()));
    Buffer encoded_parameters;
    encode_parameters(encoded_parameters, parameters);
    return commit_compiled(*compiled, encoded_parameters.get_view());
  }

  Status commit_compiled(const CompiledProgram& program, ByteView parameters) {
    BoundProgram bound;
    TESSDB_RETURN_IF_ERROR(bound.set_parameters(program, parameters));
    Buffer hints;
    for (const std::uint32_t index : program.unique_key_operations) {
      TESSDB_ASSIGN_OR_RETURN(key, bound.get_index_key(index));
      encode(hints, stores[topology.get_partition(key.get_hash()).value].find_hint(key));
    }
    TESSDB_RETURN_IF_ERROR(
        bound.route_operations(forced_hints ? *forced_hints : hints.get_view(), topology));
    if (bound.is_dependent() || forces_dependent_execution) {
      return commit_dependent(bound);
    }
    TESSDB_RETURN_IF_ERROR(execute_operations(bound));
    TESSDB_RETURN_IF_ERROR(execute_index_changes());
    apply_write_sets();
    return results.parse(encoded_results_);
  }

  // Returns the rows of one result as "a,b;c,d;".
  [[nodiscard]] static std::string format_rows(const OperationResult& result) {
    std::string text;
    for (const ResultRow& row : result.get_rows()) {
      for (std::size_t index = 0; index < row.size(); ++index) {
        text += (index > 0 ? "," : "") + to_string(row[index]);
      }
      text += ';';
    }
    return text;
  }

  // Returns the rows of the last operation, or the name of the error code.
  std::string query_rows(const Program& program, const std::vector<ValueView>& parameters = {}) {
    const Status status = commit(program, parameters);
    return status.is_ok() ? format_rows(results[results.size() - 1])
                          : std::string(to_string(status.get_code()));
  }

  [[nodiscard]] static std::uint64_t compute_digest(const RowStore& store) {
    DigestCursor cursor(store);
    while (cursor.digest_rows(kMiB)) {
    }
    return cursor.get_digest();
  }

  [[nodiscard]] const Catalog& get_catalog() const { return stores[0].get_catalog(); }

  Topology topology;
  std::deque<RowStore> stores;
  std::deque<Executor> executors;
  ResultSet results;
  RowVersion version = 0;
  std::uint64_t memory_limit = kNoMemoryLimit;
  std::optional<std::string> forced_hints;
  bool forces_dependent_execution = false;
  WorkAmount fetch_budget = kMaxBudget;             // For each access.
  std::size_t fetch_round_count = 0;                // Of the last dependent transaction.
  std::size_t fetched_byte_count = 0;               // Of the last one that has fetched rows.
  Buffer undo;                                      // Of all writes of partition 0.
  std::function<void(ByteView)> observe_write_set;  // Called before partition 0 applies it.

 private:
  Status commit_dependent(const BoundProgram& bound) {
    const PartitionId home = bound.get_home();
    const ExecutionOutput& output = executors[home.value].get_output();
    std::string fetched_rows;
    for (fetch_round_count = 0;; ++fetch_round_count) {
      const Status status = executors[home.value].execute_dependent(
          &bound,
          {{&stores[home.value], &topology, home, version, fetched_rows}, {}, memory_limit});
      if (output.missing_accesses.empty()) {
        TESSDB_RETURN_IF_ERROR(status);
        break;
      }
      std::string new_rows;
      for (const RowAccess& access : output.missing_accesses) {
        Executor& executor = executors[access.partition.value];
        const std::string encoded = encode_to_string(access);
        const RowAccess received = decode<RowAccess>(encoded).value();
        TESSDB_RETURN_IF_ERROR(executor.fetch_rows(stores[access.partition.value], {&received, 1},
                                                   version, memory_limit, fetch_budget));
        new_rows += executor.get_output().results.get_view();
      }
      fetched_rows += new_rows;
      fetched_byte_count = fetched_rows.size();
    }
    ++version;
    for (PartitionId partition; partition.value < stores.size(); ++partition.value) {
      std::string write_set(partition == home ? output.write_set.get_view() : ByteView());
      visit_encoded<RemoteWrite>(output.remote_writes.get_view(), [&](const RemoteWrite& write) {
        if (partition != home && write.partition.value_or(partition) == partition) {
          write_set += write.write_set;
        }
      });
      TESSDB_CHECK(stores[partition.value].apply(write_set, version,
                                                 partition.value == 0 ? &undo : nullptr));
    }
    encoded_results_ = output.results.get_view();
    return results.parse(encoded_results_);
  }

  Status execute_operations(const BoundProgram& bound) {
    encoded_results_.clear();
    for (Executor& executor : executors) {
      executor.reset();
    }
    std::vector<PartitionId> order(bound.get_partitions().begin(), bound.get_partitions().end());
    std::iter_swap(std::find(order.begin(), order.end(), bound.get_home()), order.end() - 1);
    for (const PartitionId partition : order) {
      Executor& executor = executors[partition.value];
      const ByteView imported = partition == bound.get_home() ? encoded_results_ : ByteView();
      TESSDB_RETURN_IF_ERROR(
          executor.execute(stores[partition.value], bound, {partition, imported, memory_limit}));
      encoded_results_ += executor.get_output().results.get_view();
    }
    return {};
  }

  Status execute_index_changes() {
    std::vector<std::vector<IndexChange>> changes(stores.size());
    for (const Executor& executor : executors) {
      for (const IndexChange& change : executor.get_output().index_changes) {
        changes[topology.get_partition(change.entry.get_hash()).value].push_back(change);
      }
    }
    for (std::size_t index = 0; index < stores.size(); ++index) {
      TESSDB_RETURN_IF_ERROR(
          executors[index].execute_index_changes(stores[index], changes[index], memory_limit));
    }
    return {};
  }

  // The predicted growth assumes that each row has its entries.
  static bool writes_unfinished_index(const RowStore& store, ByteView write_set) {
    bool is_unfinished = false;
    visit_writes(write_set, [&](const RowWrite& write) {
      is_unfinished |= !std::ranges::all_of(store.find_table(write.table)->get_table().indexes,
                                            &Index::is_ready);
    });
    return is_unfinished;
  }

  void apply_write_sets() {
    ++version;
    if (observe_write_set) {
      observe_write_set(executors[0].get_output().write_set.get_view());
    }
    for (std::size_t index = 0; index < stores.size(); ++index) {
      const ExecutionOutput& output = executors[index].get_output();
      const std::uint64_t expected_bytes = stores[index].get_used_bytes() + output.memory_growth;
      TESSDB_CHECK(
          stores[index].apply(output.write_set.get_view(), version, index == 0 ? &undo : nullptr));
      TESSDB_CHECK(stores[index].get_used_bytes() == expected_bytes ||
                   writes_unfinished_index(stores[index], output.write_set.get_view()));
    }
  }

  std::string encoded_results_;
};

inline TableSchema make_account_schema() {
  return {.name = "account",
          .columns = {{"id"},
                      {"phone", ValueType::kText},
                      {"balance", ValueType::kInt64, false, 0},
                      {"data", ValueType::kBytes}},
          .primary_key = {"id"},
          .unique_keys = {{"phone", {"phone"}}},
          .checks = {{"solvent", column("balance") >= 0}}};
}

inline TableSchema make_session_schema() {
  return {.name = "session",
          .columns = {{"id"}, {"number"}, {"amount"}, {"note", ValueType::kText}},
          .primary_key = {"id", "number"},
          .partition_key = {"id"}};
}

inline TableSchema make_tariff_schema() {
  return {.name = "tariff",
          .columns = {{"prefix", ValueType::kText}, {"price"}},
          .primary_key = {"prefix"},
          .is_reference = true};
}

inline void create_test_tables(TestDatabase& database) {
  for (const TableSchema& schema :
       {make_account_schema(), make_session_schema(), make_tariff_schema()}) {
    TESSDB_CHECK(database.change_catalog(CreateTable{schema}).is_ok());
  }
}

}  // namespace tessdb
