#pragma once

#include "engine/transaction/slices/slice_builder.h"

namespace tessdb {

// The primary's side of sliced transactions (docs/design/sliced_transactions.md). It logs their
// slices, votes for their commits, and then applies or discards them. A worker does one slice of
// such work in each poll.
class SliceService {
 public:
  explicit SliceService(PrimaryPartition& primary);
  SliceService(const SliceService&) = delete;
  ~SliceService();

  // The request path checks this first.
  [[nodiscard]] bool empty() const { return table_.states.empty(); }
  // Returns true while a transaction other than `owner` is being decided or applied, which can take
  // seconds.
  [[nodiscard]] bool has_final_prepare(SliceOwner owner) const;

  // `payload` is the encoding of `request`.
  void handle_request(const Requester& requester, const SliceRequest& request, ByteView payload);
  void renew_slices(SliceOwner owner);
  // Handles a StepKind::kPrepareSlices.
  void handle_final_prepare(const ParticipantRequest& step);
  // Returns false unless `prepare` is a final prepare that `decision` commits. The service then
  // resolves it, after it has applied the slices.
  bool start_applying(const Prepare& prepare, const Decision& decision);

  void refuse_all(RefusalReason reason, const Status& status);
  // Returns the time of the next call. It may wake lock waiters.
  TimePoint poll() { return empty() ? kNever : poll_transactions(); }

 private:
  using Phase = SlicedState::Phase;

  struct WaitingRequest {
    Requester requester;
    std::string payload;
    TimePoint deadline;
    Lsn arrival_lsn = 0;
  };

  // The members that other transactions do not see.
  struct Session {
    TimePoint start_time;
    TimePoint renewal_time = start_time;
    std::optional<WaitingRequest> request{};
    Lsn drain_lsn = 0;  // The final prepare waits for the prepares up to this one.
    Epoch commit_epoch{};
    Barrier barrier = 0;  // Of the last applied slice.
  };

  // slice_service.cpp
  SlicedState& add_state(SliceOwner owner, std::uint32_t first_index);
  TimePoint poll_transactions();
  // Returns true if it should be called again at once.
  bool advance_transaction(SlicedState& state, Session& session);
  void lock_next_slice(SlicedState& state);
  void restore_sweep(SlicedState& state, const SliceContents& contents);
  bool validate_sweeps(SlicedState& state);
  void remove_first_slices(SlicedState& state, Session& session);
  void end_transaction(SlicedState& state, Session& session);
  void set_phase(SlicedState& state, Phase phase);
  [[nodiscard]] SliceContents get_contents(SliceOwner owner, std::uint32_t index) const;
  [[nodiscard]] const Prepare* find_final_prepare(SliceOwner owner) const;
  // Returns true if no prepare up to `lsn` remains, apart from final ones.
  [[nodiscard]] bool is_drained(Lsn lsn) const;
  [[nodiscard]] Status check_tables(const SlicedState& state) const;
  static void count_bytes(SlicedState& state, const SliceContents& contents);
  // Bounds the writes that a worker logs in open epochs.
  [[nodiscard]] std::size_t get_write_limit() const {
    return std::max(environment_.prepare_budget.get_limit(), kMaxWriteSetSize);
  }
  // Returns true if the writes of `owner` fit beside those that the worker may apply already.
  [[nodiscard]] bool has_log_capacity(SliceOwner owner) const;
  SliceWorkspace& get_workspace();
  // Returns false if another partition has had this poll's turn.
  bool take_turn() { return !std::exchange(environment_.slices.has_run_slice, true); }

  // slice_requests.cpp
  // Returns true if it should be called again at once.
  bool serve_request(SlicedState& state, Session& session);
  Status start_sweep(SlicedState& state, const SliceRequest& request);
  Status run_request(SlicedState& state, const SliceRequest& request, SliceBuilder& builder);
  // Returns true while the transactions that slices have blocked get their turn.
  [[nodiscard]] bool delays_new_transactions() const;
  Status check_capacity(SliceOwner owner, const SliceContents& contents,
                        std::int64_t memory_growth) const;
  [[nodiscard]] std::size_t compute_reservation(const SliceContents& contents,
                                                const SliceBuilder& builder) const;
  void log_slice(SlicedState& state, const SliceContents& contents, std::size_t reserved_bytes);
  void send_reply(Session& session, SliceReply reply);

  PrimaryPartition& primary_;
  WorkerEnvironment& environment_;
  SlicedStateTable table_;
  std::map<SliceOwner, Session> sessions_;  // Parallel to table_.states.
  std::unique_ptr<SliceWorkspace> workspace_;
  TimePoint pause_end_time_;  // For delays_new_transactions.
};

}  // namespace tessdb
