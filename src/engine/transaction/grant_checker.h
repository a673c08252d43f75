#pragma once

#include <map>

#include "engine/transaction/program_registry.h"

namespace tessdb {

// Decides on the requests that the sender's role alone does not permit. One for each worker.
class GrantChecker {
 public:
  // `process` outlives the checker.
  explicit GrantChecker(const ProcessControl& process) : process_(process) {}

  // These fail with kPermissionDenied, or with kUnavailable if the request may pass later.
  Status check_writer(const Message& message);
  Status check_program(const Message& message, InternedProgram& program, ByteView parameters,
                       std::uint32_t generation);
  // `message` is an OpenScanRequest.
  Status check_scan(const Message& message);
  // Returns true if the sender may read the table that has the unique key `index_table`.
  bool may_read_hint(const Message& message, const Catalog& catalog, TableId index_table);

 private:
  const Grants& get_grants(std::string_view user);
  Status check_grants(const Message& message, const std::vector<Grant>& required_grants);

  const ProcessControl& process_;
  std::uint64_t revision_ = 0;
  std::map<std::string, Grants, std::less<>> grants_by_user_;  // As of `revision_`.
};

}  // namespace tessdb
