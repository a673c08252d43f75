#pragma once

#include <map>
#include <memory>

#include "common/pacing_exemption.h"
#include "common/settings/replication.h"
#include "protocol/view.h"

namespace tessdb {

// One stream's use of the TransferWindow that the backlogs from a worker to one learner share, so
// that they do not fill a slow link. Not thread-safe.
class LearnerLink {
  struct SharedState;

 public:
  // The state of each learner exists as long as one of its links does.
  class Registry {
   public:
    // Also true for learners without a link, until remove_unused_states.
    [[nodiscard]] bool has_learners() const { return !states_.empty(); }
    void remove_unused_states() {
      std::erase_if(states_, [](const auto& entry) { return entry.second.expired(); });
    }

   private:
    friend class LearnerLink;

    std::map<Member, std::weak_ptr<SharedState>> states_;
  };

  LearnerLink(Registry& registry, Member learner, const ReplicationSettings& settings);
  LearnerLink(const LearnerLink&) = delete;
  LearnerLink& operator=(const LearnerLink&) = delete;
  ~LearnerLink() { set_bytes_in_flight(0); }

  void set_bytes_in_flight(std::uint64_t byte_count);
  // Call it before set_bytes_in_flight accounts for the acknowledgement.
  void record_ack(std::uint64_t acked_bytes, TimePoint send_time, TimePoint now);
  void record_message(std::uint64_t byte_count, TimePoint now) {
    shared_->window.record_message(byte_count, now);
  }

  // Without pacing, the other functions need not be called.
  [[nodiscard]] bool is_paced() const { return !shared_->exemption.is_exempt(); }
  // Returns the size that the next message may have, or 0 if it must wait for an acknowledgement or
  // for get_send_time.
  [[nodiscard]] std::uint64_t get_allowance(TimePoint now) const;
  // Returns kNever if that time has passed.
  [[nodiscard]] TimePoint get_send_time(TimePoint now) const {
    const TimePoint time = shared_->window.get_send_time();
    return time > now ? time : kNever;
  }

 private:
  struct SharedState {
    TransferWindow window;
    PacingExemption exemption{};
    Duration base_delay = Duration::max();
    std::uint64_t bytes_in_flight = 0;
  };

  std::shared_ptr<SharedState> shared_;
  std::uint64_t bytes_in_flight_ = 0;
};

}  // namespace tessdb
