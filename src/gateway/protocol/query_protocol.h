#pragma once

#include <list>

#include "gateway/protocol/client_stream.h"
#include "gateway/protocol/statement_store.h"
#include "gateway/protocol/wire.h"
#include "gateway/runtime/latency_metric.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {

// The simple and extended query protocols, and COPY, for an authenticated connection.
class QueryProtocol final : private StatementChannel {
 public:
  QueryProtocol(ClientStream& stream, SqlSession& session, LatencyMetric* latency = nullptr)
      : stream_(stream), output_(stream.get_output()), session_(session), latency_(latency) {}

  // Ends by throwing ConnectionEnd.
  [[noreturn]] void serve_messages();

 private:
  // The Bind of a statement that was not confirmed.
  struct TentativeBinding {
    std::string arguments;  // The message after its names.
    FormatContext context;
    std::vector<SqlType> parameter_types;
  };

  struct Portal {
    std::shared_ptr<SqlStatement> statement;
    std::vector<Value> parameters{};
    std::vector<bool> result_formats{};
    std::optional<TentativeBinding> tentative_binding{};
    // A Describe that precedes an Execute is answered with the first row, so that it can reflect
    // a schema change which the execution discovers.
    bool owes_description = false;
    std::uint64_t row_quota = UINT64_MAX;      // Of the current Execute.
    std::list<std::string> waiting_rows{};     // DataRow messages beyond the quota.
    std::optional<std::string> command_tag{};  // Set once the statement has run.
    std::optional<SqlError> prefetch_error{};  // The first Execute reports it.
    std::optional<SuspendedQuery> suspended_query{};
    bool has_started = false;
    bool is_last_execute = false;  // The next message is a Sync that closes the portal.
    bool is_truncated =
        false;  // Its query has stopped at the first row limit, and cannot continue.
    bool is_executable = true;           // False after an error, or after a statement without rows.
    std::uint64_t savepoint_number = 0;  // Of the last savepoint that was created before the Bind.
    std::size_t byte_count = 0;
  };

  void handle_message(const FrontendMessage& message);
  void handle_query(WireReader reader);
  void handle_parse(WireReader reader);
  void handle_bind(ByteView payload);
  static void bind_arguments(Portal& portal, ByteView arguments, const FormatContext& context);
  // Returns false if the arguments do not fit the statement's tentative types.
  static bool bind_tentatively(Portal& portal, ByteView arguments, const FormatContext& context);
  void handle_describe(WireReader reader);
  void handle_execute(WireReader reader);
  void handle_close(WireReader reader);
  void send_ready();

  std::shared_ptr<Portal> get_portal(std::string_view name) const;
  void check_session_size(std::size_t added_bytes) const;
  void check_describable(const SqlStatement& statement) const;
  void prefetch_unstarted_query(char next_message_type);
  void fetch_rows(Portal& portal, std::uint64_t row_limit, bool is_unnamed);
  bool has_effects_for_each_row(const SqlStatement& statement);
  // Sets Portal::suspended_query if the query has calls that can wait until their rows are fetched.
  void prepare_suspension(Portal& portal);
  void run_portal(Portal& portal, bool ends_batch);
  void send_description(Portal& portal);
  void send_copy_response(char type, std::size_t column_count);

  const std::vector<Value>& update_parameters() override;
  [[nodiscard]] std::uint64_t get_row_limit() const override;
  SuspendedQuery* find_suspended_query() override;
  void send_row(std::span<const ValueView> row) override;
  void send_notice(std::string_view severity, const SqlError& notice) override;
  void begin_copy_in(std::size_t column_count) override;
  std::optional<ByteView> receive_copy_data() override;
  void begin_copy_out(std::size_t column_count) override;
  void send_copy_data(ByteView record) override;
  void finish_copy_out() override;
  void close_statements(std::string_view name) override;
  void close_portals(std::uint64_t savepoint_number) override;

  ClientStream& stream_;
  Buffer& output_;
  SqlSession& session_;
  LatencyMetric* latency_;
  TimePoint request_time_ = kNever;  // Of the first message after the last ReadyForQuery.
  StatementStore statements_{session_};
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> portals_;
  std::optional<std::string> unstarted_query_;  // The portal of the last Bind, if it only reads.
  Portal* running_portal_ = nullptr;
};

}  // namespace tessdb::gateway
