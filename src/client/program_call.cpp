#include "client/program_call.h"

#include "client/client_components.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// An upper bound of the fixed-size fields of an ExecuteRequest.
constexpr std::size_t kRequestOverhead = 128;
constexpr std::size_t kMaxReusableBufferSize = 8 * kKiB;

constexpr std::size_t kMaxHandoffArgumentSize = 4 * kKiB;

// Returns the other partition of a write of a few rows in two partitions. If that one prepares
// first and hands the write to `decider`, it takes one hop and one packet fewer.
std::optional<PartitionId> find_initiator(const BoundProgram& bound, PartitionId decider) {
  const CompiledProgram& program = bound.get_program();
  const std::span<const PartitionId> partitions = bound.get_partitions();
  const bool is_small =
      program.operations.size() <= BoundProgram::kRetainedKeyCount &&
      std::ranges::none_of(program.operations, [](const CompiledOperation& operation) {
        return operation.key_kind == KeyKind::kPrefix;
      });
  if (partitions.size() != 2 || !is_small || bound.is_dependent() ||
      program.can_change_unique_keys || program.writes_reference_table) {
    return std::nullopt;
  }
  return partitions[partitions[0] == decider ? 1 : 0];
}

}  // namespace

void append_parameters(Buffer& output, Parameters parameters) {
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    encode(output, parameters[index]);
  }
}

void ProgramCall::initialize(const AsyncClient::Submission& submission, ByteView encoded_parameters,
                             TransactionCallback&& callback) {
  const TransactionOptions& options = submission.options;
  is_dry_run_ = options.is_dry_run || submission.is_optimistic_read;
  reset(std::move(callback), options.id && !is_dry_run_ ? &*options.id : nullptr, options.id_owner);
  program_ = client_.programs.find_or_add(submission.transaction);
  timeout_ = options.timeout;
  is_schema_version_fixed_ = options.schema_version.has_value();
  schema_version_ = options.schema_version.value_or(SchemaVersion());
  flags_ = (options.priority == Priority::kLow ? kLowPriorityFlag : 0) |
           (options.waits_for_durability ? kReplyWhenDurableFlag : 0) |
           (submission.is_optimistic_read || options.returns_read_set ? kReturnReadSetFlag : 0) |
           (submission.skips_unique_checks ? kSkipUniqueChecksFlag : 0) |
           (options.allows_large_results ? 0 : kLimitResultsFlag);
  decider_.reset();
  is_started_ = false;
  was_sent_ = false;
  has_refreshed_catalog_ = false;
  has_requested_hints_ = false;
  has_stale_hint_ = false;
  was_schema_refused_ = false;

  has_extension_ = !submission.extension.empty();
  const ByteView prefix = has_extension_ ? submission.extension : submission.read_set;
  read_set_size_ = prefix.size();
  store_arguments(prefix, encoded_parameters, submission.parameters);
  prefetch_hint();
}

// Encoding the key twice costs less than waiting for the cache entry when the batch runs.
void ProgramCall::prefetch_hint() {
  const CompiledProgram* compiled = program_->compiled.get();
  if (compiled != nullptr && compiled->unique_key_operations.size() == 1 &&
      client_.bound_program.set_parameters(*compiled, arguments_.substr(read_set_size_)).is_ok()) {
    client_.hint_prefetcher.add_first_key(client_.bound_program);
  }
}

void ProgramCall::store_arguments(ByteView read_set, ByteView encoded_parameters,
                                  Parameters parameters) {
  std::size_t size = read_set.size() + encoded_parameters.size();
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    size += get_encoded_size(parameters[index]);
  }
  large_arguments_.clear();
  char* output =
      size <= small_arguments_.size() ? small_arguments_.data() : large_arguments_.extend(size);
  arguments_ = {output, size};
  output = store_bytes(store_bytes(output, read_set), encoded_parameters);
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    output = store_encoded_value(output, parameters[index]);
  }
}

bool ProgramCall::is_reusable() const {
  return large_arguments_.capacity() + hints_.capacity() <= kMaxReusableBufferSize &&
         !hint_resolver_;
}

void ProgramCall::resume() {
  if (!is_started_) {
    is_started_ = true;
    target.deadline = client_.context.compute_deadline(timeout_);
    target.admission =
        (flags_ & kLowPriorityFlag) != 0 ? Admission::kHalfLimit : Admission::kFullLimit;
    target.size = arguments_.size();
    if (program_->registration_number == 0) {
      target.size += program_->source.get_encoding().size();
    }
    // With an ID, even a program without writes logs its outcome, so that get_outcome finds it.
    adopt_id();
  }
  prepare_and_submit();
}

void ProgramCall::prepare_and_submit() {
  if (!client_.catalog.is_valid()) [[unlikely]] {
    return client_.catalog.wait_for_refresh(*this);
  }
  if (may_have_committed_elsewhere()) [[unlikely]] {
    return abandon({ErrorCode::kAborted,
                    "the transaction has not executed, and its ID cannot be used in this cluster"});
  }
  if (original_) [[unlikely]] {
    discard_outdated_defaults();
  }
  const Result<bool> is_bound = bind_parameters();
  if (!is_bound.is_ok()) [[unlikely]] {
    // Another client may have changed the schema since the catalog was fetched.
    return has_refreshed_catalog_ ? handle_binding_error(is_bound.get_status())
                                  : client_.catalog.wait_for_refresh(*this);
  }
  if (!*is_bound) {
    if (program_->compiled->omits_computed_defaults) {
      return generate_defaults();
    }
    has_requested_hints_ = true;
    return hint_resolver_->request_missing_hints(target, client_.get_topology(), *this);
  }
  if (target.size + hints_.size() > kMaxClientPayloadSize - kRequestOverhead) [[unlikely]] {
    return abandon(make_error(
        ErrorCode::kLimitExceeded, "the transaction's size is {} bytes; expected at most {}",
        target.size + hints_.size(), kMaxClientPayloadSize - kRequestOverhead));
  }
  choose_home();
  client_.dispatcher.submit(*this);
}

// An outcome request would abort the ID. The home refuses another schema version only if the ID has
// no outcome, and no send with that version can execute later.
void ProgramCall::handle_binding_error(const Status& error) {
  if (error.get_code() == ErrorCode::kSchemaChanged && is_schema_version_fixed_ && has_open_send) {
    if (!was_schema_refused_) {
      return client_.dispatcher.submit(*this);
    }
    has_open_send = false;
  }
  abandon(error);
}

void ProgramCall::generate_defaults() {
  original_ = std::make_unique<OriginalRequest>(
      OriginalRequest{program_, arguments_.size(), catalog_revision_});
  program_ = client_.programs.find_or_add(*program_->completed_source);
  client_.value_generator.generate_values(original_->program->generated_values, target.deadline,
                                          true, [this](const Result<std::vector<Value>>& values) {
                                            if (values.get_code() == ErrorCode::kSchemaChanged) {
                                              return prepare_and_submit();
                                            }
                                            if (!values.is_ok()) {
                                              return abandon(values.get_status());
                                            }
                                            const std::string arguments(arguments_);
                                            store_arguments({}, arguments, *values);
                                            target.size += arguments_.size() - arguments.size();
                                            prepare_and_submit();
                                          });
}

void ProgramCall::discard_outdated_defaults() {
  if (original_->catalog_revision != client_.catalog.get_revision()) {
    client_.catalog.delay_schema_changes(compute_age());
    program_ = original_->program;
    target.size -= arguments_.size() - original_->arguments_size;
    arguments_ = arguments_.substr(0, original_->arguments_size);
    original_.reset();
  }
}

Result<bool> ProgramCall::bind_parameters() {
  const CatalogCache& catalog = client_.catalog;
  const bool has_hints = has_requested_hints_ && catalog_revision_ == catalog.get_revision();
  has_requested_hints_ = false;
  catalog_revision_ = catalog.get_revision();
  const SchemaVersion version = catalog.get_catalog().get_version();
  if (is_schema_version_fixed_ && version != schema_version_) [[unlikely]] {
    return make_error(ErrorCode::kSchemaChanged, "the schema version is {}; expected {}", version,
                      schema_version_);
  }
  schema_version_ = version;
  hints_.clear();
  TESSDB_RETURN_IF_ERROR(program_->compile(catalog));
  const CompiledProgram* compiled = program_->compiled.get();
  if (compiled == nullptr) {
    return true;
  }
  BoundProgram& bound = client_.bound_program;
  TESSDB_RETURN_IF_ERROR(bound.set_parameters(*compiled, arguments_.substr(read_set_size_)));
  if (compiled->omits_computed_defaults) [[unlikely]] {
    return false;
  }
  if (!compiled->unique_key_operations.empty()) {
    if (Result<bool> is_complete = collect_hints(has_hints);
        !is_complete.is_ok() || !*is_complete) {
      return is_complete;
    }
  }
  TESSDB_RETURN_IF_ERROR(bound.route_operations(hints_, client_.get_topology()));
  return true;
}

Result<bool> ProgramCall::collect_hints(bool has_requested_hints) {
  if (!hint_resolver_) {
    hint_resolver_ = client_.hint_resolvers.acquire_resolver();
  }
  if (!has_requested_hints) {
    hint_resolver_->set_keys(client_.bound_program);
    if (has_stale_hint_ || !hint_resolver_->read_cache()) {
      return false;
    }
  }
  hints_ = hint_resolver_->encode_hints();
  client_.hint_resolvers.recycle(std::move(hint_resolver_));
  return true;
}

void ProgramCall::choose_home() {
  if (target.is_write) {
    return;  // The ID fixes the home.
  }
  const CompiledProgram* compiled = program_->compiled.get();
  target.partition = compiled != nullptr ? client_.home_selector.choose_home(client_.bound_program)
                                         : kAnyPartition;
  if (target.partition && client_.router.get_route(*target.partition).is_offline) [[unlikely]] {
    const PartitionId online = client_.router.choose_online_partition();
    if (client_.bound_program.move_reference_reads(online) ||
        !client_.bound_program.needs_partition(*target.partition)) {
      target.partition = online;
    }
  }
  if (compiled != nullptr && !compiled->is_read_only && !is_dry_run_) {
    if (const std::optional<PartitionId> initiator =
            find_initiator(client_.bound_program, *target.partition);
        initiator && target.size <= kMaxHandoffArgumentSize) {
      decider_ = std::exchange(target.partition, initiator);
    }
    create_id(*target.partition);
  }
  is_local_read_ = compiled != nullptr && read_set_size_ == 0 &&
                   !client_.bound_program.is_dependent() &&
                   client_.bound_program.get_partitions().size() == 1;
}

std::uint64_t ProgramCall::prepare_send(PartitionId partition) {
  std::optional<ReadTicket>& ticket = client_.read_ticket;
  if (!target.is_write) {
    ticket = is_local_read_ ? client_.read_confirmer.issue_ticket(partition) : std::nullopt;
    return 0;
  }
  ticket = was_sent_ || has_open_send ? std::nullopt : client_.group_confirmer.issue_ticket();
  return ticket ? ticket->batch_number : 0;
}

void ProgramCall::append_transaction(Buffer& output, const RequestHeader& header,
                                     WorkerLink& link) {
  ExecuteRequest request{.header = header,
                         .mode = is_dry_run_ ? ExecuteMode::kDryRun : ExecuteMode::kRead,
                         .flags = flags_,
                         .last_seen_epoch = client_.context.last_seen_epoch,
                         .schema_version = schema_version_,
                         .program_id = ProgramCache::register_program(*program_, link, output),
                         .hints = hints_,
                         .read_set = arguments_.substr(0, read_set_size_),
                         .read_ticket = client_.read_ticket,
                         .decider = decider_,
                         .parameters = {arguments_.substr(read_set_size_)}};
  if (has_extension_) [[unlikely]] {
    Decoder(std::exchange(request.read_set, {}))
        .read_into(static_cast<RequestExtension&>(request.flags));
  }
  if (request.program_id == kInlineProgramId && program_->source.get_operation_count() > 0) {
    request.inline_program = program_->source.get_encoding();
  }
  if (target.is_write) {
    request.mode = ExecuteMode::kWrite;
    request.identity = get_identity();
  } else {
    request.flags.bits &= ~kReplyWhenDurableFlag;
  }
  if (was_sent_) [[unlikely]] {
    request.flags.age_milliseconds = std::max<std::int64_t>(compute_age() / 1ms, 1);
  }
  was_sent_ = true;
  append_frame(output, request);
}

Duration ProgramCall::compute_age() const {
  return client_.context.compute_deadline(timeout_) - target.deadline;
}

void ProgramCall::handle_refusal(const Refusal& refusal) {
  target.admission = Admission::kUnlimited;  // The call was admitted before.
  switch (refusal.reason) {
    case RefusalReason::kSchemaChanged:
      was_schema_refused_ = true;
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
  target.admission = Admission::kUnlimited;  // The limits have applied to the first lookup.
  status.is_ok() ? client_.scheduler.enqueue(*this) : abandon(status);
}

void ProgramCall::handle_success(Epoch epoch) {
  if ((flags_ & kReplyWhenDurableFlag) != 0 && target.is_write) {
    client_.context.durable_epoch = std::max(client_.context.durable_epoch, epoch);
  }
}

void ProgramCall::submit_with_new_id() {
  original_ ? prepare_and_submit() : TransactionCall::submit_with_new_id();
}

void ProgramCall::release() {
  program_.reset();
  original_.reset();
  client_.scheduler.recycle(*this);
}

}  // namespace tessdb
