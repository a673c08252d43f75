#pragma once

#include <memory>

#include "cluster/membership/membership_service.h"

namespace tessdb {

// The parts of the control thread on which administrative commands act. They outlive the commands.
struct AdminEnvironment {
  const ActorContext& context;
  MembershipService& membership;
  ControlDurability* durability;  // nullptr on the arbitrator.
};

// The execution of one administrative command.
class AdminOperation {
 public:
  // The text for the operator, or the error. Absent while the command runs.
  using Progress = std::optional<Result<std::string>>;

  virtual ~AdminOperation() = default;

  // Called in every poll of the control thread, until it returns a result.
  virtual Progress poll(TimePoint now) = 0;
  // Returns the command and its arguments, for the log.
  [[nodiscard]] virtual std::string get_description() const = 0;
  // Returns true if the process must exit after the reply.
  [[nodiscard]] virtual bool ends_process(const Status& /*result*/) const { return false; }
};

std::unique_ptr<AdminOperation> create_admin_operation(const AdminEnvironment& environment,
                                                       const AdminCommand& command, TimePoint now);

}  // namespace tessdb
