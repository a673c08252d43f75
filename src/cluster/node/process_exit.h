#pragma once

#include "cluster/membership/membership_service.h"

namespace tessdb {

// Returns the request that SIGTERM or SIGINT stands for. A repeated signal ends the wait for other
// processes, but the logs are still saved.
inline AdminRequest make_exit_request(bool is_repeated) {
  return {.command = DrainCommand{.is_forced = true},
          .timeout = is_repeated ? std::optional(Duration{}) : std::nullopt};
}

// Ends the process once its logs and its voter state are on disk. If that fails or takes too long,
// the exit status is an error.
class ProcessExit {
 public:
  // `durability` is nullptr on the arbitrator. Both referents outlive this object.
  ProcessExit(const ActorContext& context, MembershipService& membership,
              const ControlDurability* durability)
      : context_(context), membership_(membership), durability_(durability) {}

  // After a cluster stop, every commit is durable, so no ExitRecord is written. Further calls have
  // no effect.
  void start_exit(bool is_cluster_stop, TimePoint now);
  [[nodiscard]] bool is_started() const { return start_time_ != kNever; }
  // Returns true if `message` is a worker's confirmation.
  bool handle_message(const Message& message);
  // Call it after the poll of the membership service.
  TimePoint poll(TimePoint now);

 private:
  void close_logs();
  void add_log_ends(LogsClosed closed);
  [[nodiscard]] ExitRecord make_exit_record() const;
  [[nodiscard]] TimePoint get_deadline() const;
  void request_exit(Status status);

  ActorContext context_;
  MembershipService& membership_;
  const ControlDurability* durability_;
  TimePoint start_time_ = kNever;
  bool is_cluster_stop_ = false;
  bool has_closed_logs_ = false;  // That waits for the voter state, which may name a mirror.
  bool is_requested_ = false;
  LogEnds ends_;
  bool lacks_inherited_log_ = false;
  std::uint32_t closed_worker_count_ = 0;
  std::uint32_t saved_worker_count_ = 0;
  bool has_failed_write_ = false;
  bool has_unsaved_mirror_ = false;  // See LogsSaved.
};

}  // namespace tessdb
