#pragma once

#include <map>
#include <memory>

#include "common/settings/replication.h"
#include "common/transfer_window.h"
#include "protocol/view.h"

namespace tessdb {

// One stream's use of the TransferWindow that all streams from a worker to one learner share. The
// log has priority: pieces of a copy get the part of the window that it leaves. Not thread-safe.
class LearnerLink {
  struct SharedState;

 public:
  // The state of each learner exists as long as one of its links does.
  class Registry {
   public:
    [[nodiscard]] bool has_learners() const { return !states_.empty(); }
    // Forgets the learners without a link. See TransferWindow::set_extra_tolerance.
    void update_windows(Duration extra_tolerance);

   private:
    friend class LearnerLink;

    std::map<Member, std::weak_ptr<SharedState>> states_;
  };

  static constexpr std::uint64_t kMinMessageBytes = 4 * kKiB;

  LearnerLink(Registry& registry, Member learner, const ReplicationSettings& settings);
  LearnerLink(const LearnerLink&) = delete;
  LearnerLink& operator=(const LearnerLink&) = delete;
  ~LearnerLink() { set_bytes_in_flight(0, 0); }

  void set_bytes_in_flight(std::uint64_t log_bytes, std::uint64_t piece_bytes);
  // Call it before set_bytes_in_flight accounts for the acknowledgement.
  void record_ack(std::uint64_t acked_bytes, TimePoint send_time, TimePoint now);

  void record_message(std::uint64_t byte_count, TimePoint now) {
    shared_->window.record_message(byte_count, now);
  }

  // These return the size that the next message may have, or 0 if it must wait for an
  // acknowledgement or for get_send_time.
  [[nodiscard]] std::uint64_t get_log_allowance(TimePoint now) const {
    return get_allowance(shared_->log_bytes, now);
  }
  [[nodiscard]] std::uint64_t get_piece_allowance(TimePoint now) const {
    return get_allowance(shared_->log_bytes + shared_->piece_bytes, now);
  }
  // Returns kNever if that time has passed.
  [[nodiscard]] TimePoint get_send_time(TimePoint now) const {
    const TimePoint time = shared_->window.get_send_time();
    return time > now ? time : kNever;
  }

 private:
  struct SharedState {
    TransferWindow window;
    Duration base_delay = Duration::max();
    std::uint64_t log_bytes = 0;
    std::uint64_t piece_bytes = 0;
  };

  [[nodiscard]] std::uint64_t get_allowance(std::uint64_t used_bytes, TimePoint now) const;

  std::shared_ptr<SharedState> shared_;
  std::uint64_t log_bytes_ = 0;
  std::uint64_t piece_bytes_ = 0;
};

}  // namespace tessdb
