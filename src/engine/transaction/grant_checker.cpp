#include "engine/transaction/grant_checker.h"

#include "common/errors.h"

namespace tessdb {

const Grants& GrantChecker::get_grants(std::string_view user) {
  if (const std::uint64_t revision = process_.get_users_revision(); revision != revision_) {
    revision_ = revision;
    grants_by_user_.clear();
  }
  const auto entry = grants_by_user_.find(user);
  return entry != grants_by_user_.end()
             ? entry->second
             : grants_by_user_.emplace(user, process_.get_grants(user)).first->second;
}

Status GrantChecker::check_writer(const Message& message) {
  return may_write(message.role, get_grants(message.user))
             ? Status()
             : make_error(ErrorCode::kPermissionDenied,
                          "user {} needs the role write for this request", message.user);
}

Status GrantChecker::check_grants(const Message& message,
                                  const std::vector<Grant>& required_grants) {
  const Grants& grants = get_grants(message.user);
  for (const Grant& required : required_grants) {
    if (!has_privilege(message.role, grants, required)) {
      return make_error(ErrorCode::kPermissionDenied, "user {} lacks the privilege {} on table {}",
                        message.user, to_string(required.privilege),
                        quote_excerpt(required.object));
    }
  }
  return {};
}

Status GrantChecker::check_program(const Message& message, InternedProgram& program,
                                   ByteView parameters, std::uint32_t generation) {
  RequiredGrants& required = program.required_grants;
  if (required.grants.empty()) {
    required = derive_required_grants(program.encoded);
  }
  TESSDB_RETURN_IF_ERROR(check_grants(message, required.grants));
  return required.is_sequence_reservation ? check_reservation_parameters(parameters, generation)
                                          : Status();
}

Status GrantChecker::check_scan(const Message& message) {
  for (const auto request = Decoder(message.payload).read<OpenScanRequest>();
       const ScanTarget& target : request.targets) {
    TESSDB_RETURN_IF_ERROR(check_grants(message, derive_required_grants(target.program).grants));
  }
  return {};
}

bool GrantChecker::may_read_hint(const Message& message, const Catalog& catalog,
                                 TableId index_table) {
  return std::ranges::any_of(get_grants(message.user), [&](const Grant& grant) {
    const auto table = catalog.get_tables().find(grant.object);
    return grant.privilege == Privilege::kSelect && table != catalog.get_tables().end() &&
           std::ranges::any_of(table->second->unique_keys,
                               [&](const UniqueKey& key) { return key.index->id == index_table; });
  });
}

}  // namespace tessdb
