#pragma once

#include <gmock/gmock.h>
#include <tessdb/client.h>

#include <cstdlib>
#include <map>

namespace tessdb {

using namespace std::chrono_literals;

inline Status get_status(const Status& status) { return status; }
Status get_status(const auto& result) { return result.get_status(); }

MATCHER_P2(HasError, code, text, "") {
  const Status status = get_status(arg);
  *result_listener << "whose status is " << to_string(status);
  return status.get_code() == code && status.get_message().find(text) != std::string::npos;
}

inline auto IsOk() { return HasError(ErrorCode::kOk, ""); }

inline void PrintTo(const ValueView& value, std::ostream* stream) { *stream << to_string(value); }
inline void PrintTo(ErrorCode code, std::ostream* stream) { *stream << to_string(code); }
inline void PrintTo(const TransactionResult& result, std::ostream* stream) {
  *stream << "a result of " << result.size() << " operations";
}

// Connects to the cluster of $TESSDB_TEST_CONFIG, and replaces all of its tables with these:
// account(id, phone UNIQUE, balance NOT NULL CHECK >= 0, data) and call(account, number, seconds).
class ClusterFixture : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(std::getenv("TESSDB_TEST_CONFIG"), nullptr);
    client_ = connect();
    const std::vector<TableSchema> tables = *client_->list_tables();
    for (const TableSchema& table : tables) {
      ASSERT_THAT(client_->drop_table(table.name), IsOk());
    }
    ASSERT_THAT(client_->create_table({.name = "account",
                                       .columns = {{"id"},
                                                   {"phone", ValueType::kText},
                                                   {"balance", ValueType::kInt64, false, 0},
                                                   {"data", ValueType::kBytes}},
                                       .primary_key = {"id"},
                                       .unique_keys = {{"phone", {"phone"}}},
                                       .checks = {{"covered", column("balance") >= 0}}}),
                IsOk());
    ASSERT_THAT(client_->create_table({.name = "call",
                                       .columns = {{"account"}, {"number"}, {"seconds"}},
                                       .primary_key = {"account", "number"},
                                       .partition_key = {"account"}}),
                IsOk());
  }

  static std::unique_ptr<Client> connect(ClientOptions options = {}) {
    options.default_timeout = 60s;  // For sanitizer builds on a busy machine.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    // Otherwise the client resends a large request faster than a sanitized worker can read it.
    options.link_timeout = 60s;
#endif
    Result<std::unique_ptr<Client>> client =
        Client::connect(std::getenv("TESSDB_TEST_CONFIG"), options);
    EXPECT_THAT(client, IsOk());
    return std::move(*client);
  }

  static std::string make_phone(int id) { return "+49" + std::to_string(id); }

  // Inserts the accounts 0 to `count` - 1.
  void insert_accounts(int count, std::int64_t balance = 100) {
    Program program;
    for (int id = 0; id < count; ++id) {
      program.insert("account", {id}).set("phone", make_phone(id)).set("balance", balance);
    }
    ASSERT_THAT(client_->execute(program), IsOk());
  }

  static Program make_read(KeySelector key, const std::string& column_name = "balance") {
    Program program;
    program.read("account", std::move(key)).returning_columns({column_name});
    return program;
  }

  static Program make_update(KeySelector key, const std::string& column_name, Expression value) {
    Program program;
    program.update("account", std::move(key)).set(column_name, std::move(value));
    return program;
  }

  static Program make_insert(int id, const std::string& column_name, Expression value) {
    Program program;
    program.insert("account", {id}).set(column_name, std::move(value));
    return program;
  }

  // The parameters are the source, the destination and the amount.
  static Program make_transfer() {
    Program program;
    program.update("account", {parameter(1)}).set("balance", column("balance") + parameter(2));
    program.update("account", {parameter(0)})
        .abort_unless(column("balance") >= parameter(2))
        .set("balance", column("balance") - parameter(2));
    return program;
  }

  static KeySelector by_phone(const std::string& phone) { return by_unique_key("phone", {phone}); }

  // Returns the first value of the first operation; null if it has no row.
  static Value get_first_value(const TransactionResult& result) {
    EXPECT_THAT(result, IsOk());
    return result[0].get_value(0);
  }

  Value read_value(KeySelector key, const std::string& column_name = "balance") {
    return get_first_value(client_->execute(make_read(std::move(key), column_name)));
  }

  std::int64_t sum_balances() {
    ScanQuery query;
    query.program.scan("account").returning_columns({"balance"});
    std::int64_t sum = 0;
    const auto add_page = [&sum](const ScanPage& page) {
      for (const ResultRow& row : page.rows.get_rows()) {
        sum += row[0].get_int64();
      }
      return Status();
    };
    EXPECT_THAT(client_->scan({query}, add_page), IsOk());
    return sum;
  }

  std::unique_ptr<Client> client_;
};

}  // namespace tessdb
