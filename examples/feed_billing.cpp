// Copies each new row of the table `usage` into PostgreSQL exactly once, because one transaction
// stores the records and the position. Kill it at any time, and start it again.
//
//   tessdb subscription create billing --tables usage
//   feed_billing cluster.toml "host=billing dbname=billing"

#include <libpq-fe.h>

#include "example_support.h"

namespace {

using tessdb::ChangeBatch;
using tessdb::ErrorCode;
using tessdb::Status;

constexpr const char* kSubscription = "billing";

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

QueryResult execute_sql(PGconn* connection, const std::string& sql) {
  QueryResult result(PQexec(connection, sql.c_str()), PQclear);
  if (const ExecStatusType status = PQresultStatus(result.get());
      status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
    exit_on_error({ErrorCode::kIoError, PQerrorMessage(connection)});
  }
  return result;
}

std::string quote_literal(PGconn* connection, std::string_view text) {
  const std::unique_ptr<char, decltype(&PQfreemem)> quoted(
      PQescapeLiteral(connection, text.data(), text.size()), PQfreemem);
  if (quoted == nullptr) {
    exit_on_error({ErrorCode::kIoError, PQerrorMessage(connection)});
  }
  return quoted.get();
}

// The lock keeps a second instance waiting, and also waits for the last commit of a killed one.
std::optional<tessdb::Epoch> load_position(PGconn* connection) {
  execute_sql(connection, R"(
      SELECT pg_advisory_lock(hashtext('feed_billing'));
      CREATE TABLE IF NOT EXISTS usage_record (session_key text, account_id bigint, amount bigint);
      CREATE TABLE IF NOT EXISTS feed_position (subscription text PRIMARY KEY, epoch text))");
  const QueryResult result = execute_sql(connection, "SELECT epoch FROM feed_position");
  if (PQntuples(result.get()) == 0) {
    return std::nullopt;
  }
  const tessdb::Result<tessdb::Epoch> epoch = tessdb::parse_epoch(PQgetvalue(result.get(), 0, 0));
  exit_on_error(epoch.get_status());
  return *epoch;
}

// Rows expire from `usage`, so billing ignores deletes.
void store_batch(PGconn* connection, const ChangeBatch& batch) {
  std::string rows;
  exit_on_error(batch.visit_changes([&](const tessdb::Change& change) {
    if (change.kind == tessdb::ChangeKind::kInsert) {
      // An insert has all columns in the table's order: session_key, account_id, amount.
      rows += (rows.empty() ? "(" : ",(") +
              quote_literal(connection, change.values[0].value.get_string()) + ',' +
              to_string(change.values[1].value) + ',' + to_string(change.values[2].value) + ')';
    }
    return Status();
  }));
  // The statements of one query string are one transaction.
  execute_sql(connection, (rows.empty() ? "" : "INSERT INTO usage_record VALUES " + rows + ';') +
                              "INSERT INTO feed_position VALUES ('" + kSubscription + "', '" +
                              to_string(batch.get_epoch()) +
                              "') ON CONFLICT (subscription) DO UPDATE SET epoch = excluded.epoch");
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "Usage: " << argv[0] << " CLUSTER_TOML POSTGRESQL_CONNECTION_STRING\n";
    return EXIT_FAILURE;
  }
  const std::unique_ptr<tessdb::Client> client = connect_or_exit(2, argv);
  const std::unique_ptr<PGconn, decltype(&PQfinish)> postgres(PQconnectdb(argv[2]), PQfinish);
  if (PQstatus(postgres.get()) != CONNECTION_OK) {
    exit_on_error({ErrorCode::kUnavailable, PQerrorMessage(postgres.get())});
  }
  const auto cursor = client->open_subscription(kSubscription, load_position(postgres.get()));
  exit_on_error(cursor.get_status());

  for (auto acknowledgement_time = std::chrono::steady_clock::now();;) {
    const tessdb::Result<ChangeBatch> batch = client->read_changes(*cursor);
    if (batch.get_code() == ErrorCode::kUnavailable) {
      std::cerr << "waiting: " << batch.get_status().get_message() << '\n';
      continue;
    }
    exit_on_error(batch.get_status());
    if (!batch->is_empty()) {
      store_batch(postgres.get(), *batch);
    }
    // This only releases the cluster's log, so a later call makes up for a failed one.
    if (const auto now = std::chrono::steady_clock::now(); now >= acknowledgement_time) {
      client->acknowledge_changes_async(*batch, [](const Status& /*status*/) {});
      acknowledgement_time = now + std::chrono::seconds(1);
    }
  }
}
