#include "client/program_call.h"

#include "client/client_components.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// An upper bound of the fixed-size fields of an ExecuteRequest.
constexpr std::size_t kRequestOverhead = 128;
constexpr std::size_t kMaxReusableBufferSize = 8 * kKiB;
constexpr std::size_t kMaxReusableOperationCount = 64;

}  // namespace

void append_parameters(Buffer& output, Parameters parameters) {
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    encode(output, parameters[index]);
  }
}

ProgramCall::ProgramCall(ClientComponents& client)
    : TransactionCall(client), hint_resolver_(client.dispatcher, *client.hint_cache) {}

void ProgramCall::initialize(const AsyncClient::Submission& submission, ByteView encoded_parameters,
                             TransactionCallback&& callback) {
  reset(std::move(callback));
  program_ = client_.programs.find_or_add(submission.transaction);
  options_ = submission.options;
  arguments_.clear();
  arguments_.append(submission.read_set);
  arguments_.append(encoded_parameters);
  append_parameters(arguments_, submission.parameters);
  read_set_size_ = submission.read_set.size();
  operation_count_ = submission.transaction.get_operation_count();
  is_optimistic_read_ = submission.is_optimistic_read;
  options_.is_dry_run |= is_optimistic_read_;
  is_started_ = false;
  has_refreshed_catalog_ = false;
  has_requested_hints_ = false;
  has_stale_hint_ = false;
}

bool ProgramCall::is_reusable() const {
  return arguments_.capacity() <= kMaxReusableBufferSize &&
         operation_count_ <= kMaxReusableOperationCount;
}

void ProgramCall::resume() {
  if (!std::exchange(is_started_, true)) {
    target.deadline = client_.context.compute_deadline(options_.timeout);
    target.admission =
        options_.priority == Priority::kLow ? Admission::kHalfLimit : Admission::kFullLimit;
    target.size = arguments_.size();
    if (program_->registration_number == 0) {
      target.size += program_->source.get_encoding().size();
    }
    // With an ID, even a program without writes logs its outcome, so that get_outcome finds it.
    if (options_.id && !options_.is_dry_run) {
      adopt_id(*options_.id);
    }
  }
  prepare_and_submit();
}

void ProgramCall::prepare_and_submit() {
  if (!client_.catalog.is_valid()) [[unlikely]] {
    return client_.catalog.wait_for_refresh(*this);
  }
  const Result<bool> is_bound = bind_parameters();
  if (!is_bound.is_ok()) [[unlikely]] {
    // Another client may have changed the schema since the catalog was fetched.
    return has_refreshed_catalog_ ? abandon(is_bound.get_status())
                                  : client_.catalog.wait_for_refresh(*this);
  }
  if (!*is_bound) {
    has_requested_hints_ = true;
    return hint_resolver_.request_missing_hints(target, client_.get_topology(), *this);
  }
  if (target.size + hints_.size() > kMaxClientPayloadSize - kRequestOverhead) [[unlikely]] {
    return abandon(make_error(
        ErrorCode::kLimitExceeded, "the transaction's size is {} bytes; expected at most {}",
        target.size + hints_.size(), kMaxClientPayloadSize - kRequestOverhead));
  }
  choose_home();
  client_.dispatcher.submit(*this);
}

Result<bool> ProgramCall::bind_parameters() {
  const CatalogCache& catalog = client_.catalog;
  const bool has_hints =
      std::exchange(has_requested_hints_, false) && catalog_revision_ == catalog.get_revision();
  catalog_revision_ = catalog.get_revision();
  schema_version_ = catalog.get_catalog().get_version();
  hints_ = {};
  if (options_.schema_version.value_or(schema_version_) != schema_version_) [[unlikely]] {
    return make_error(ErrorCode::kSchemaChanged, "the schema version is {}; expected {}",
                      schema_version_, *options_.schema_version);
  }
  TESSDB_RETURN_IF_ERROR(program_->compile(catalog));
  const CompiledProgram* compiled = program_->compiled.get();
  if (compiled == nullptr) {
    return true;
  }
  BoundProgram& bound = client_.bound_program;
  TESSDB_RETURN_IF_ERROR(
      bound.set_parameters(*compiled, arguments_.get_view().substr(read_set_size_)));
  if (!compiled->unique_key_operations.empty()) {
    if (!has_hints) {
      TESSDB_RETURN_IF_ERROR(hint_resolver_.set_keys(bound));
      if (has_stale_hint_ || !hint_resolver_.read_cache()) {
        return false;
      }
    }
    hints_ = hint_resolver_.encode_hints();
  }
  TESSDB_RETURN_IF_ERROR(bound.route_operations(hints_, client_.get_topology()));
  return true;
}

void ProgramCall::choose_home() {
  if (target.is_write) {
    return;  // The ID fixes the home.
  }
  const CompiledProgram* compiled = program_->compiled.get();
  target.partition = compiled != nullptr ? client_.home_selector.choose_home(client_.bound_program)
                                         : kAnyPartition;
  if (compiled != nullptr && !compiled->is_read_only && !options_.is_dry_run) {
    create_id(*target.partition);
  }
}

void ProgramCall::append_transaction(Buffer& output, const RequestHeader& header,
                                     WorkerLink& link) {
  const ByteView arguments = arguments_.get_view();
  ExecuteRequest request{.header = header,
                         .mode = ExecuteMode::kRead,
                         .last_seen_epoch = client_.context.last_seen_epoch,
                         .schema_version = schema_version_,
                         .program_id = ProgramCache::register_program(*program_, link, output),
                         .hints = hints_,
                         .read_set = arguments.substr(0, read_set_size_),
                         .parameters = {arguments.substr(read_set_size_)}};
  if (request.program_id == kInlineProgramId && operation_count_ > 0) {
    request.inline_program = program_->source.get_encoding();
  }
  if (target.is_write) {
    request.mode = ExecuteMode::kWrite;
    request.identity = get_identity();
    request.flags = options_.waits_for_durability ? kReplyWhenDurableFlag : 0;
  } else if (options_.is_dry_run) {
    request.mode = ExecuteMode::kDryRun;
    request.flags = is_optimistic_read_ ? kReturnReadSetFlag : 0;
  }
  request.flags |= options_.priority == Priority::kLow ? kLowPriorityFlag : 0;
  append_frame(output, request);
}

void ProgramCall::handle_refusal(const Refusal& refusal) {
  target.admission = Admission::kUnlimited;  // The call was admitted before.
  switch (refusal.reason) {
    case RefusalReason::kSchemaChanged:
      client_.context.count_event("client_recompilations_total",
                                  "Transactions resent after a schema change");
      return catalog_revision_ == client_.catalog.get_revision()
                 ? client_.catalog.wait_for_refresh(*this)
                 : prepare_and_submit();
    case RefusalReason::kStaleHint:
      client_.context.count_event("client_stale_hints_total",
                                  "Transactions resent with new unique-key hints");
      has_stale_hint_ = true;
      return prepare_and_submit();
    case RefusalReason::kUnknownProgram:
      program_->registration_number = 0;  // The next execution registers it again.
      return client_.dispatcher.submit(*this);
    default:
      TransactionCall::handle_refusal(refusal);
  }
}

void ProgramCall::handle_catalog_refresh() {
  has_refreshed_catalog_ = true;
  prepare_and_submit();
}

void ProgramCall::handle_hints(const Status& status) {
  status.is_ok() ? client_.scheduler.enqueue(*this) : abandon(status);
}

void ProgramCall::handle_success(Epoch epoch) {
  if (options_.waits_for_durability && target.is_write) {
    client_.context.durable_epoch = std::max(client_.context.durable_epoch, epoch);
  }
}

void ProgramCall::release() {
  program_.reset();
  client_.scheduler.recycle(*this);
}

}  // namespace tessdb
