#pragma once

#include <memory>

#include "cluster/membership/membership_service.h"

namespace tessdb {

class SiteService;

// The parts of the control thread on which administrative commands act. They outlive the commands.
struct AdminEnvironment {
  const ActorContext& context;
  MembershipService& membership;
  ControlDurability* durability;  // nullptr on the arbitrator.
  SiteService& site;
};

// The execution of one administrative command.
class AdminOperation {
 public:
  // The text for the operator, or the error. Absent while the command runs.
  using Progress = std::optional<Result<std::string>>;

  virtual ~AdminOperation() = default;

  // Called in every poll of the control thread, until it returns a result. Each call sets the part
  // of the PendingAdminRequests that the command still needs: see clear_command_requests.
  virtual Progress poll(TimePoint now) = 0;
  // Returns the command and its arguments, for the log.
  [[nodiscard]] virtual std::string get_description() const = 0;
  // Returns true if the process must exit after the reply.
  [[nodiscard]] virtual bool ends_process(const Status& /*result*/) const { return false; }
  // Returns true if the command continues after its client has closed the connection.
  [[nodiscard]] virtual bool outlives_client() const { return false; }
  [[nodiscard]] virtual std::optional<DeclarationEstimate> get_estimate() const { return {}; }
};

// Withdraws what commands have asked for. Calling it before each round of polls ensures that no
// request outlives its command.
void clear_command_requests(PendingAdminRequests& admin_requests);

std::unique_ptr<AdminOperation> create_admin_operation(const AdminEnvironment& environment,
                                                       const AdminRequest& request, TimePoint now);

}  // namespace tessdb
