#pragma once

#include <boost/intrusive/list_hook.hpp>

#include "client/hint_resolver.h"
#include "client/program_cache.h"
#include "client/transaction_call.h"

namespace tessdb {

void append_parameters(Buffer& output, Parameters parameters);

// One execution of a program: compiles it, obtains hints, routes it and sends it, and repeats these
// steps when the schema or a hint turns out to be outdated. Objects are reused.
class ProgramCall final : public TransactionCall,
                          public boost::intrusive::list_base_hook<>,
                          private HintResolver::Listener {
 public:
  using TransactionCall::TransactionCall;

  // Copies the arguments of ClientCore::submit_encoded.
  void initialize(const AsyncClient::Submission& submission, ByteView encoded_parameters,
                  TransactionCallback&& callback);
  // Takes the next step of a call that was queued in the CallScheduler.
  void resume();
  // Returns false if the object holds too much memory to keep it.
  [[nodiscard]] bool is_reusable() const;

 private:
  std::uint64_t prepare_send(PartitionId partition) override;
  void append_transaction(Buffer& output, const RequestHeader& header, WorkerLink& link) override;
  void handle_refusal(const Refusal& refusal) override;
  void handle_catalog_refresh() override;
  void handle_hints(const Status& status) override;
  void handle_success(Epoch epoch) override;
  void submit_with_new_id() override;
  void release() override;

  void prepare_and_submit();
  void handle_binding_error(const Status& error);
  // Continues with a program that has parameters for the computed defaults.
  void generate_defaults();
  // Returns to the caller's program if the catalog has changed since generate_defaults.
  void discard_outdated_defaults();
  // Both return false if the call must wait for hints or computed defaults.
  Result<bool> bind_parameters();
  Result<bool> collect_hints(bool has_requested_hints);
  void choose_home();
  void prefetch_hint();
  // Returns the time since the call began.
  [[nodiscard]] Duration compute_age() const;
  // Sets `arguments_` to the concatenation. Precondition: no part points into it.
  void store_arguments(ByteView read_set, ByteView encoded_parameters, Parameters parameters);

  // What generate_defaults has replaced.
  struct OriginalRequest {
    LocalPointer<CachedProgram> program;
    std::size_t arguments_size = 0;
    std::uint32_t catalog_revision = 0;
  };

  LocalPointer<CachedProgram> program_;
  std::unique_ptr<OriginalRequest> original_;
  Duration timeout_{};
  std::uint32_t catalog_revision_ = 0;  // With which the call was last bound.
  std::uint32_t read_set_size_ = 0;
  std::uint8_t flags_ = 0;  // ExecuteRequest::flags.
  std::optional<PartitionId> decider_;
  bool is_local_read_ : 1 = false;  // Its primary can answer it alone.
  bool is_dry_run_ : 1 = false;
  bool is_schema_version_fixed_ : 1 = false;
  bool has_extension_ : 1 = false;  // It is encoded in place of the read set.
  bool is_started_ : 1 = false;
  bool was_sent_ : 1 = false;
  bool has_refreshed_catalog_ : 1 = false;
  bool has_requested_hints_ : 1 = false;
  bool has_stale_hint_ : 1 = false;
  bool was_schema_refused_ : 1 = false;
  std::unique_ptr<HintResolver> hint_resolver_;
  std::string hints_;
  ByteView arguments_;  // The read set and the parameters, in one of the next two members.
  Buffer large_arguments_;
  std::array<char, 64> small_arguments_{};
};

}  // namespace tessdb
