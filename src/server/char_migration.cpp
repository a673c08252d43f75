#include "server/char_migration.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "client/driver_handle.h"
#include "common/errors.h"
#include "common/user_text.h"
#include "engine/program/catalog.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxPendingRewriteCount = 256;
constexpr Duration kMigrationRetryDelay = 500ms;

using ColumnSet = std::set<std::string>;

Expression has_trailing_spaces(const std::string& column_name) {
  return column(column_name) != trim_trailing_spaces(column(column_name));
}

// Returns true if the row cannot be stored with the trimmed value, as when another row has its key.
bool is_caused_by_row(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes{kDuplicateKey, kCheckViolation, kNullViolation, kOverflow,
                              kTypeMismatch, kDivisionByZero, kLimitExceeded};
  return std::ranges::count(kCodes, code) > 0;
}

class CharMigration {
 public:
  // `table` is from the schema with `schema_version`. `client` is caller-driven.
  CharMigration(Client& client, const Table& table, SchemaVersion schema_version)
      : client_(client), table_(table), schema_version_(schema_version) {}

  Status migrate_table() {
    TESSDB_ASSIGN_OR_RETURN(padded_columns, find_padded_columns());
    for (const std::string& name : padded_columns) {
      TESSDB_RETURN_IF_ERROR(trim_column(name));
    }
    // A cluster recovery can undo rewrites, so the result counts only as of a durable snapshot.
    if (!padded_columns.empty()) {
      TESSDB_ASSIGN_OR_RETURN(remaining_columns, find_padded_columns());
      if (remaining_columns != untrimmable_columns_) {
        return {ErrorCode::kAborted, "rows changed during the migration"};
      }
    }
    TESSDB_RETURN_IF_ERROR(client_.wait_until_durable(scan_epoch_));
    return finish_migration();
  }

 private:
  Status scan_rows(const Expression& condition, std::vector<Expression> values,
                   const std::function<Status(const ResultRow&)>& visit_row) {
    ScanQuery query;
    query.program.scan(table_.schema.name).skip_unless(condition).returning(std::move(values));
    TESSDB_ASSIGN_OR_RETURN(epoch, client_.scan({query}, [&](const ScanPage& page) {
      for (const ResultRow& row : page.rows.get_rows()) {
        TESSDB_RETURN_IF_ERROR(visit_row(row));
      }
      return Status();
    }));
    scan_epoch_ = epoch;
    return {};
  }

  Result<ColumnSet> find_padded_columns() {
    const std::vector<std::size_t> indexes = list_char_columns(table_.schema);
    std::vector<Expression> flags;
    flags.reserve(indexes.size());
    for (const std::size_t index : indexes) {
      flags.push_back(has_trailing_spaces(table_.schema.columns[index].name));
    }
    // A balanced tree keeps the condition of a wide table within the depth limit.
    std::vector<Expression> terms = flags;
    for (std::size_t index = 0; index + 1 < terms.size(); index += 2) {
      terms.push_back(terms[index] || terms[index + 1]);
    }
    ColumnSet names;
    TESSDB_RETURN_IF_ERROR(scan_rows(terms.back(), flags, [&](const ResultRow& row) {
      for (auto index = indexes.begin(); const ValueView flag : row) {
        if (const std::string& name = table_.schema.columns[*index++].name;
            flag == ValueView(true)) {
          names.insert(name);
        }
      }
      return Status();
    }));
    return names;
  }

  // The parameters are the stored primary key. The program has no effect if it runs again.
  [[nodiscard]] Program make_rewrite(const std::string& name) const {
    const TableSchema& schema = table_.schema;
    const std::string table_name =
        schema.name + std::string(table_.is_closed_for_migration ? kRestoringSuffix : "");
    std::vector<Expression> key(schema.primary_key.size());
    std::ranges::generate(key, [index = 0U]() mutable { return parameter(index++); });
    Program program;
    if (std::ranges::count(schema.primary_key, name) == 0) {
      program.update(table_name, key).set(name, trim_trailing_spaces(column(name)));
    } else {
      const OperationBuilder erasure = program.erase(table_name, key).returning_all_columns();
      OperationBuilder insertion = program.insert(table_name).only_if(erasure.get_row_count() > 0);
      for (std::uint32_t index = 0; index < schema.columns.size(); ++index) {
        const std::string& column_name = schema.columns[index].name;
        const Expression value = erasure.get_result(index);
        insertion.set(column_name, column_name == name ? trim_trailing_spaces(value) : value);
      }
    }
    // The row has satisfied them in the time zone of its writer.
    program.operations.back().conditions.push_back({true, ConditionAction::kSkipTimeZoneChecks});
    return program;
  }

  Status trim_column(const std::string& name) {
    const PreparedTransaction rewrite = make_rewrite(name);
    std::size_t pending_count = 0;
    Status failure;
    const auto wait_for_rewrites = [&](std::size_t max_pending_count) {
      while (pending_count > max_pending_count) {
        client_.poll(1s);
      }
      return failure;
    };
    const auto record_result = [&](const TransactionResult& result) {
      --pending_count;
      if (is_caused_by_row(result.get_code())) {
        untrimmable_columns_.insert(name);
      } else if (!result.is_ok()) {
        failure = result.get_status();
      }
    };
    std::vector<Expression> key;
    std::ranges::transform(table_.schema.primary_key, std::back_inserter(key), column);
    Status status = scan_rows(has_trailing_spaces(name), key, [&](const ResultRow& row) {
      ++pending_count;
      client_.execute_async(rewrite, std::vector<ValueView>(row.begin(), row.end()),
                            {.schema_version = schema_version_}, record_result);
      return wait_for_rewrites(kMaxPendingRewriteCount);
    });
    TESSDB_RETURN_IF_ERROR(wait_for_rewrites(0));
    return status;
  }

  Status finish_migration() {
    std::optional<Status> status;
    client_.finish_char_migration_async(
        table_.schema.name, table_.id.value,
        {untrimmable_columns_.begin(), untrimmable_columns_.end()},
        [&](const TransactionResult& result) { status = result.get_status(); });
    while (!status) {
      client_.poll(1s);
    }
    for (const std::string& name : status->is_ok() ? untrimmable_columns_ : ColumnSet()) {
      spdlog::warn(
          "column {} of table {} is now a varchar, because some rows would have a duplicate key "
          "or violate a constraint without their trailing spaces",
          quote_excerpt(name, kMaxNameSize), quote_excerpt(table_.schema.name, kMaxNameSize));
    }
    return *status;
  }

  Client& client_;
  const Table& table_;
  const SchemaVersion schema_version_;
  Epoch scan_epoch_;
  ColumnSet untrimmable_columns_;
};

Result<std::unique_ptr<Client>> connect_with_cluster_key(const ClusterConfig& config) {
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(config.security));
  const ClientCredentials credentials{kClusterKeyUser, key,
                                      get_credential_path(config.security, kCaCertificateFile),
                                      config.security.tls};
  TESSDB_ASSIGN_OR_RETURN(loop, create_configured_event_loop(config, credentials));
  return connect_driver(create_driver(std::move(loop), config.topology.list_processes(),
                                      {.threading = Threading::kCallerDriven}));
}

// Returns the last error. A table that fails does not delay the others.
Status migrate_char_tables(const ClusterConfig& config) {
  TESSDB_ASSIGN_OR_RETURN(client, connect_with_cluster_key(config));
  std::set<std::string> visited_names;
  Status failure;
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(schema, client->get_schema());
    std::shared_ptr<const Table> next;
    for (std::size_t index = 0; index < schema.tables.size(); ++index) {
      const TableSchema& candidate = schema.tables[index];
      if (schema.untrimmed_tables.contains(candidate.name) &&
          !visited_names.contains(candidate.name)) {
        const TableId id{static_cast<std::uint32_t>(schema.table_ids[index])};
        TESSDB_ASSIGN_OR_RETURN(table, build_table({.table = id}, candidate));
        next = table;
        if (next->is_closed_for_migration) {
          break;  // Applications wait for it.
        }
      }
    }
    if (next == nullptr) {
      return failure;
    }
    visited_names.insert(next->schema.name);
    if (const Status status = CharMigration(*client, *next, schema.version).migrate_table();
        !status.is_ok()) {
      failure = make_error(status.get_code(), "table {}: {}",
                           quote_excerpt(next->schema.name, kMaxNameSize), status.get_message());
    }
  }
}

}  // namespace

void serve_char_migrations(const ClusterConfig& config, ActorHost& host) {
  pthread_setname_np(pthread_self(), "char-migration");
  for (ErrorCode last_code = ErrorCode::kOk;;) {
    host.wait_for_char_migration_request();
    const Status status = migrate_char_tables(config);
    if (std::exchange(last_code, status.get_code()) != status.get_code() && !status.is_ok()) {
      spdlog::warn("the removal of trailing spaces from char columns will be repeated: {}", status);
    }
    std::this_thread::sleep_for(status.is_ok() ? 0ms : kMigrationRetryDelay);
  }
}

}  // namespace tessdb
