#include "gateway/protocol/query_protocol.h"

#include "gateway/catalog/asyncpg_catalog.h"
#include "gateway/protocol/query_messages.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// Text formats can be twice as large as the 16 MiB of values that a transaction holds.
constexpr std::size_t kMaxMessageSize = 40 * kMiB;
constexpr std::size_t kMaxPortalPlanBytes = 256 * kMiB;

// Returns true if `message` describes, executes or closes the portal `name`.
bool is_for_portal(const FrontendMessage& message, std::string_view name) {
  WireReader reader(message.payload);
  if (message.type == frontend::kDescribe || message.type == frontend::kClose) {
    const auto [is_statement, target] = read_target(reader);
    return !is_statement && target == name;
  }
  return message.type == frontend::kExecute && reader.read_string() == name;
}

// The tag of a statement that returns rows counts those of the last Execute, if it has a count.
std::string replace_row_count(const std::string& tag, std::uint64_t row_count) {
  const std::size_t space = tag.rfind(' ');
  return space == std::string::npos ? tag : tag.substr(0, space + 1) + std::to_string(row_count);
}

}  // namespace

void QueryProtocol::serve_messages() {
  stream_.set_max_message_size(kMaxMessageSize);
  send_ready();
  for (bool skips_until_sync = false;; stream_.flush_if_full()) {
    const FrontendMessage message = stream_.read_message();
    if (message.type == frontend::kTerminate) {
      throw ConnectionEnd();
    }
    if (skips_until_sync && message.type != frontend::kSync) {
      continue;
    }
    try {
      // The payload stays valid, because a query reads nothing from the stream.
      if (unstarted_query_ && !is_for_portal(message, *unstarted_query_)) {
        prefetch_unstarted_query(message.type);
      }
      handle_message(message);
    } catch (const SqlError& error) {
      append_report(output_, "ERROR", session_.explain_error(error));
      session_.fail_transaction();
      unstarted_query_.reset();
      skips_until_sync = true;
    }
    session_.resume_checks();
    if (message.type == frontend::kSync || message.type == frontend::kQuery ||
        message.type == frontend::kFunctionCall) {
      skips_until_sync = false;
      send_ready();
    } else if (skips_until_sync) {
      stream_.flush_output();
    }
  }
}

void QueryProtocol::handle_message(const FrontendMessage& message) {
  const WireReader reader(message.payload);
  switch (message.type) {
    case frontend::kQuery:
      return handle_query(reader);
    case frontend::kParse:
      return handle_parse(reader);
    case frontend::kBind:
      return handle_bind(message.payload);
    case frontend::kDescribe:
      return handle_describe(reader);
    case frontend::kExecute:
      return handle_execute(reader);
    case frontend::kClose:
      return handle_close(reader);
    case frontend::kSync:
      return session_.finish_batch();
    case frontend::kFlush:
      stream_.flush_output();
      return stream_.wait_while_idle();
    case frontend::kFunctionCall:
      throw_unsupported("the fast-path function call protocol");
    case frontend::kCopyData:
    case frontend::kCopyDone:
    case frontend::kCopyFail:
      return;  // The rest of a failed COPY.
    default:
      throw ConnectionEnd(sqlstate::kProtocolViolation,
                          fmt::format("invalid frontend message type {:d}", message.type));
  }
}

void QueryProtocol::handle_query(WireReader reader) {
  statements_.remove_statement("");
  portals_.erase("");
  const auto tree = session_.parse_sql(reader.read_string());
  reader.expect_end();
  if (tree->get_statements().empty()) {
    session_.finish_batch();
    append_empty_message(output_, backend::kEmptyQueryResponse);
  }
  for (const ParseNode& node : tree->get_statements()) {
    Portal portal{std::make_shared<SqlStatement>(SqlStatement{tree, node})};
    portal.owes_description = true;
    const bool is_last = &node == &tree->get_statements().back();
    session_.prepare_statement(*portal.statement);
    run_portal(portal, is_last);
    if (is_last) {
      session_.finish_batch();
    }
    WireMessage(output_, backend::kCommandComplete).add_string(*portal.command_tag);
    stream_.flush_if_full();
  }
}

void QueryProtocol::handle_parse(WireReader reader) {
  const std::string name(reader.read_string());
  if (!name.empty() && statements_.has_statement(name)) {
    throw SqlError(sqlstate::kDuplicatePreparedStatement,
                   "prepared statement \"{}\" already exists", name);
  }
  statements_.remove_statement(name);
  auto statement = std::make_shared<SqlStatement>();
  session_.parse_statement(*statement, reader.read_string());
  for (auto count = reader.read_integer<std::uint16_t>(); count > 0; --count) {
    const auto oid = reader.read_integer<std::uint32_t>();
    const std::optional<SqlType> type = find_type_by_oid(oid);
    if (!type) {
      throw_unsupported(fmt::format("a parameter of the type with OID {}", oid));
    }
    statement->declared_types.push_back(*type);
  }
  reader.expect_end();
  statement->parameter_types = statement->declared_types;
  session_.prepare_statement(*statement);
  // The request that executes an unnamed statement also confirms it, which saves a round trip.
  if (!name.empty() || stream_.peek_message().type != frontend::kBind) {
    session_.confirm_statement(*statement);
  }
  statements_.add_statement(name, std::move(statement));
  append_empty_message(output_, backend::kParseComplete);
}

void QueryProtocol::handle_bind(ByteView payload) {
  WireReader reader(payload);
  const std::string name(reader.read_string());
  Portal portal{statements_.get_statement(reader.read_string())};
  session_.check_not_failed(*portal.statement);
  portal.savepoint_number = session_.get_last_savepoint_number();
  const ByteView arguments = reader.get_remainder();
  const FormatContext context = session_.get_format_context();
  if (portal.statement->is_confirmed || !bind_tentatively(portal, arguments, context)) {
    session_.confirm_statement(*portal.statement);
    bind_arguments(portal, arguments, context);
  }
  if (!name.empty()) {
    if (portals_.contains(name)) {
      throw SqlError(sqlstate::kDuplicateCursor, "portal \"{}\" already exists", name);
    }
    check_session_size(name.size() + portal.byte_count);
  }
  if (const auto& plan = portal.statement->plan;
      plan && is_plannable(portal.statement->node) && !plan->has_write()) {
    unstarted_query_ = name;
  }
  portals_.insert_or_assign(name, std::make_shared<Portal>(std::move(portal)));
  append_empty_message(output_, backend::kBindComplete);
}

void QueryProtocol::bind_arguments(Portal& portal, ByteView arguments,
                                   const FormatContext& context) {
  WireReader reader(arguments);
  portal.parameters = read_parameters(reader, portal.statement->parameter_types, context);
  portal.result_formats = read_formats(reader);
  portal.byte_count = arguments.size() + portal.parameters.size() * sizeof(Value);
  reader.expect_end();
  if (portal.statement->columns) {
    check_format_count(portal.result_formats, portal.statement->columns->size());
  }
}

bool QueryProtocol::bind_tentatively(Portal& portal, ByteView arguments,
                                     const FormatContext& context) {
  try {
    bind_arguments(portal, arguments, context);
  } catch (const SqlError&) {
    return false;
  }
  portal.tentative_binding = {std::string(arguments), context, portal.statement->parameter_types};
  portal.byte_count += arguments.size();
  return true;
}

const std::vector<Value>& QueryProtocol::update_parameters() {
  Portal& portal = *running_portal_;
  if (std::optional<TentativeBinding>& binding = portal.tentative_binding;
      binding && binding->parameter_types != portal.statement->parameter_types) {
    binding->parameter_types.clear();  // An error may leave the values of either types.
    bind_arguments(portal, binding->arguments, binding->context);
    binding->parameter_types = portal.statement->parameter_types;
  }
  return portal.parameters;
}

void QueryProtocol::handle_describe(WireReader reader) {
  const auto [is_statement, name] = read_target(reader);
  if (is_statement) {
    Portal portal{statements_.get_statement(name)};
    check_describable(*portal.statement);
    session_.confirm_statement(*portal.statement);
    {
      WireMessage message(output_, backend::kParameterDescription);
      message.add_integer<std::uint16_t>(portal.statement->parameter_types.size());
      for (const SqlType& type : portal.statement->parameter_types) {
        message.add_integer<std::uint32_t>(is_asyncpg_type_query(portal.statement->tree->get_sql())
                                               ? kOidArrayOid
                                               : type.get_oid());
      }
    }
    return send_description(portal);
  }
  Portal& portal = *get_portal(name);
  check_describable(*portal.statement);
  const FrontendMessage next = stream_.peek_message();
  portal.owes_description = next.type == frontend::kExecute &&
                            WireReader(next.payload).read_string() == name &&
                            portal.statement->columns && !portal.has_started;
  if (!portal.owes_description) {
    if (portal.statement->columns) {
      session_.confirm_statement(*portal.statement);
    }
    send_description(portal);
  }
}

void QueryProtocol::handle_execute(WireReader reader) {
  const std::string_view name = reader.read_string();
  const std::shared_ptr<Portal> portal = get_portal(name);  // Its statement may close it.
  const auto row_limit = reader.read_integer<std::int32_t>();
  if (!portal->statement->node) {
    return append_empty_message(output_, backend::kEmptyQueryResponse);
  }
  session_.check_not_failed(*portal->statement);
  if (!std::exchange(portal->is_executable, false)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", name);
  }
  if (portal->prefetch_error) {
    throw SqlError(*portal->prefetch_error);
  }
  fetch_rows(*portal, row_limit > 0 ? row_limit : UINT64_MAX, name.empty());
  portal->is_executable = portal->statement->columns.has_value();
}

bool QueryProtocol::has_effects_for_each_row(const SqlStatement& statement) {
  const Plan* plan = statement.plan.get();
  if (plan == nullptr || !is_plannable(statement.node) || plan->is_sole_call ||
      !plan->calls_routines || plan->has_write()) {
    return false;
  }
  const Query& query = plan->get_main_query();
  return !query.sources.empty() && !query.output.combines_rows() && !query.output.is_distinct &&
         session_.can_write(statement);
}

std::uint64_t QueryProtocol::get_row_limit() const {
  const Portal& portal = *running_portal_;
  return portal.is_last_execute || portal.is_truncated || portal.suspended_query ? portal.row_quota
                                                                                 : UINT64_MAX;
}

SuspendedQuery* QueryProtocol::find_suspended_query() {
  std::optional<SuspendedQuery>& query = running_portal_->suspended_query;
  return query ? &*query : nullptr;
}

void QueryProtocol::prepare_suspension(Portal& portal) {
  if (has_effects_for_each_row(*portal.statement) &&
      SuspendedQuery::is_suspendable(*portal.statement->plan)) {
    portal.suspended_query.emplace();
  }
}

void QueryProtocol::fetch_rows(Portal& portal, std::uint64_t row_limit, bool is_unnamed) {
  if (portal.is_truncated) {
    throw_unsupported("continuing the unnamed portal of a query whose function writes after a Sync",
                      "Name the portal, or send Flush instead of Sync.");
  }
  portal.row_quota = row_limit;
  if (!portal.has_started) {
    // A client must send Sync or Flush before it can expect an answer, so this wait ends. But COPY
    // FROM answers at once, and ignores a Sync before the end of its data.
    const ParseNode& node = portal.statement->node;
    const bool receives_data = node.get_type() == "CopyStmt" && node["is_from"];
    const bool ends_batch = !receives_data && stream_.peek_message().type == frontend::kSync;
    // That is how drivers ask for only the first rows.
    const bool is_likely_last = ends_batch && is_unnamed && row_limit != UINT64_MAX &&
                                has_effects_for_each_row(*portal.statement);
    const bool ends_transaction = ends_batch && session_.get_state() == SqlSession::State::kIdle;
    // A suspended query would lock the rows that other consumers of a queue need.
    if (row_limit != UINT64_MAX && !ends_transaction &&
        !(is_likely_last &&
          portal.statement->plan->get_main_query().lock_wait == LockWait::kSkip)) {
      prepare_suspension(portal);
    }
    portal.is_truncated = is_likely_last && !portal.suspended_query;
    run_portal(portal, ends_batch);
    portal.is_truncated &= portal.row_quota == 0;
  } else if (const std::optional<SuspendedQuery>& query = portal.suspended_query;
             query && query->has_started() && query->has_rows()) {
    run_portal(portal, false);
  }
  if (portal.suspended_query) {
    check_session_size(0);
  }
  for (; portal.row_quota > 0 && !portal.waiting_rows.empty(); --portal.row_quota) {
    output_.append(portal.waiting_rows.front());
    portal.waiting_rows.pop_front();
    stream_.flush_if_full();
  }
  if (portal.row_quota == 0) {
    return append_empty_message(output_, backend::kPortalSuspended);
  }
  WireMessage(output_, backend::kCommandComplete)
      .add_string(portal.statement->columns
                      ? replace_row_count(*portal.command_tag, row_limit - portal.row_quota)
                      : *portal.command_tag);
}

void QueryProtocol::handle_close(WireReader reader) {
  const auto [is_statement, name] = read_target(reader);
  if (is_statement) {
    statements_.remove_statement(name);
  } else {
    portals_.erase(name);
  }
  append_empty_message(output_, backend::kCloseComplete);
}

void QueryProtocol::send_ready() {
  if (session_.get_state() == SqlSession::State::kIdle) {
    close_portals(0);
    session_.release_client();
  }
  session_.get_settings().append_changes(output_);
  WireMessage(output_, backend::kReadyForQuery)
      .add_integer<char>(static_cast<char>(session_.get_state()));
  stream_.flush_output();
  if (latency_ != nullptr && request_time_ != kNever) {
    latency_->record_latency(read_clock() - request_time_);
  }
  const bool is_in_block = session_.get_state() != SqlSession::State::kIdle;
  stream_.wait_while_idle(is_in_block, is_in_block ? session_.get_settings().get_duration(
                                                         Setting::kIdleTransactionTimeout)
                                                   : Duration::zero());
  request_time_ = read_clock();
}

std::shared_ptr<QueryProtocol::Portal> QueryProtocol::get_portal(std::string_view name) const {
  const auto entry = portals_.find(name);
  if (entry == portals_.end()) {
    throw SqlError(sqlstate::kInvalidCursorName, "portal \"{}\" does not exist", name);
  }
  return entry->second;
}

void QueryProtocol::check_session_size(std::size_t added_bytes) const {
  std::size_t byte_count = added_bytes;
  std::size_t plan_bytes = 0;
  for (const auto& [name, portal] : portals_) {
    byte_count += kObjectOverhead + name.size() + portal->byte_count +
                  (portal->suspended_query ? portal->suspended_query->get_byte_count() : 0);
    // The StatementStore may have one of the references.
    plan_bytes += get_compiled_bytes(*portal->statement) /
                  std::max<std::size_t>(portal->statement.use_count() - 1, 1);
  }
  if (byte_count > kMaxBufferedRowBytes || (plan_bytes > kMaxPortalPlanBytes && added_bytes > 0)) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the session's portals exceed {} bytes, or their plans {} bytes",
                   kMaxBufferedRowBytes, kMaxPortalPlanBytes);
  }
  check_free_memory(byte_count + (added_bytes > 0 ? plan_bytes : 0));
}

void QueryProtocol::check_describable(const SqlStatement& statement) const {
  if (statement.columns) {
    session_.check_not_failed(statement);
  }
}

// A query returns the rows as of its Bind. It runs at the last moment at which neither this session
// nor, as far as the client can know, another one has written since.
void QueryProtocol::prefetch_unstarted_query(char next_message_type) {
  const auto entry = portals_.find(*std::exchange(unstarted_query_, std::nullopt));
  const bool ends_transaction =
      next_message_type == frontend::kSync && session_.get_state() == SqlSession::State::kIdle;
  if (entry == portals_.end() || entry->second->has_started || ends_transaction) {
    return;
  }
  Portal& portal = *entry->second;
  if (session_.can_write(*portal.statement)) {
    // Reading its rows would lock them before the first Execute.
    if (!portal.statement->plan->locks_rows()) {
      prepare_suspension(portal);
    }
    if (!portal.suspended_query) {
      return;
    }
  }
  portal.row_quota = 0;
  portal.has_started = true;
  running_portal_ = &portal;
  try {
    portal.command_tag = session_.prefetch_query(*portal.statement, portal.parameters, *this);
  } catch (const SqlError& error) {
    if (error.code == sqlstate::kQueryCanceled) {
      throw;  // It concerns the whole batch.
    }
    portal.prefetch_error = error;
    portal.waiting_rows.clear();
    portal.parameters.clear();
    portal.byte_count = 0;
  }
}

void QueryProtocol::run_portal(Portal& portal, bool ends_batch) {
  portal.has_started = true;
  portal.is_last_execute = ends_batch && session_.get_state() == SqlSession::State::kIdle;
  running_portal_ = &portal;
  portal.command_tag =
      session_.execute_statement(*portal.statement, portal.parameters, ends_batch, *this);
  if (portal.owes_description && portal.statement->columns) {
    send_description(portal);
  }
}

void QueryProtocol::send_description(Portal& portal) {
  portal.owes_description = false;
  portal.statement->is_described = true;
  if (!portal.statement->columns) {
    return append_empty_message(output_, backend::kNoData);
  }
  append_row_description(output_, *portal.statement->columns, portal.result_formats);
}

void QueryProtocol::send_row(std::span<const ValueView> row) {
  Portal& portal = *running_portal_;
  if (portal.owes_description) {
    send_description(portal);
  }
  if (portal.row_quota == 0 && portal.is_last_execute) {
    return;
  }
  const std::size_t row_offset = output_.size();
  append_data_row(output_, *portal.statement->columns, portal.result_formats, row,
                  session_.get_format_context());
  if (portal.row_quota > 0) {
    --portal.row_quota;
    return stream_.flush_if_full();
  }
  portal.byte_count +=
      sizeof(std::string) +
      portal.waiting_rows.emplace_back(output_.get_view().substr(row_offset)).size();
  output_.truncate(row_offset);
  // The results of a write are bounded by the cluster, and it may have committed already.
  if (portal.statement->plan && !portal.statement->plan->may_write()) {
    check_session_size(0);
  }
}

void QueryProtocol::send_notice(std::string_view severity, const SqlError& notice) {
  append_report(output_, severity, notice);
}

void QueryProtocol::send_copy_response(char type, std::size_t column_count) {
  // The overall format and the format of each column are 0, for text.
  WireMessage(output_, type)
      .add_integer<std::uint8_t>(0)
      .add_integer<std::uint16_t>(column_count)
      .add_bytes(std::string(2 * column_count, '\0'));
}

void QueryProtocol::begin_copy_in(std::size_t column_count) {
  send_copy_response(backend::kCopyInResponse, column_count);
  stream_.flush_output();
}

std::optional<ByteView> QueryProtocol::receive_copy_data() {
  for (FrontendMessage message = stream_.read_message(); message.type != frontend::kCopyDone;
       message = stream_.read_message()) {
    if (message.type == frontend::kCopyData) {
      return message.payload;
    }
    if (message.type == frontend::kCopyFail) {
      throw SqlError(sqlstate::kQueryCanceled, "COPY from stdin failed: {}",
                     WireReader(message.payload).read_string());
    }
    if (message.type != frontend::kFlush && message.type != frontend::kSync) {
      throw SqlError(sqlstate::kProtocolViolation,
                     "unexpected message type {:d} during COPY from stdin", message.type);
    }
  }
  return std::nullopt;
}

void QueryProtocol::begin_copy_out(std::size_t column_count) {
  send_copy_response(backend::kCopyOutResponse, column_count);
}

void QueryProtocol::send_copy_data(ByteView record) {
  WireMessage(output_, backend::kCopyData).add_bytes(record);
  stream_.flush_if_full();
}

void QueryProtocol::finish_copy_out() { append_empty_message(output_, backend::kCopyDone); }

void QueryProtocol::close_portals(std::uint64_t savepoint_number) {
  std::erase_if(portals_, [&](const auto& entry) {
    return entry.second->savepoint_number >= savepoint_number;
  });
}

void QueryProtocol::close_statements(std::string_view name) {
  if (name.empty()) {
    statements_.remove_named_statements();
  } else if (!statements_.remove_statement(name)) {
    StatementStore::throw_unknown_name(name);
  }
}

}  // namespace tessdb::gateway
