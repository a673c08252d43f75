#include "engine/transaction/grant_checker.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// An update or a deletion reveals the row through its conditions and results, so it needs kSelect.
void add_required_grants(const Operation& operation, Grants& grants) {
  using enum Privilege;
  const std::string& table = operation.table;
  if (table.ends_with(kSequencesSuffix)) {
    grants.insert({kInsert, table.substr(0, table.size() - kSequencesSuffix.size())});
    return;
  }
  const OperationKind kind = operation.kind;
  if (kind == OperationKind::kInsert || kind == OperationKind::kUpsert) {
    grants.insert({kInsert, table});
  }
  if (kind == OperationKind::kUpdate || kind == OperationKind::kUpsert ||
      !operation.conflict_assignments.empty()) {
    grants.insert({kUpdate, table});
  }
  if (kind == OperationKind::kErase) {
    grants.insert({kDelete, table});
  }
  if (kind != OperationKind::kInsert || !operation.conditions.empty()) {
    grants.insert({kSelect, table});
  }
}

// A malformed program does not compile, so it needs none.
std::vector<Grant> list_required_grants(ByteView encoded_program) {
  Decoder decoder(encoded_program);
  decoder.set_memory_limit(kMaxProgramMemory);
  Grants grants;
  for (const auto program = decoder.read<Program>();
       const Operation& operation : program.operations) {
    if (!operation.table.empty()) {
      add_required_grants(operation, grants);
    }
  }
  return {grants.begin(), grants.end()};
}

}  // namespace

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

Status GrantChecker::check_program(const Message& message, InternedProgram& program) {
  if (program.required_grants.empty()) {
    program.required_grants = list_required_grants(program.encoded);
  }
  return check_grants(message, program.required_grants);
}

Status GrantChecker::check_scan(const Message& message) {
  for (const auto request = Decoder(message.payload).read<OpenScanRequest>();
       const ScanTarget& target : request.targets) {
    TESSDB_RETURN_IF_ERROR(check_grants(message, list_required_grants(target.program)));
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
