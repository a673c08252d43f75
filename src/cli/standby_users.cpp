#include "cli/standby_users.h"

#include "cli/cluster_session.h"
#include "common/errors.h"
#include "security/credentials.h"
#include "security/secret_file.h"

namespace tessdb {
namespace {

constexpr Duration kUserRequestTimeout = 5s;

Status add_standby_password(AdminClient& client, const std::string& name,
                            const ClusterConfig& primary, const ClusterConfig& standby) {
  const std::string path = get_credential_path(standby.security, get_password_file(name));
  const Result<std::string> password = read_secret_file(path);
  const ClusterStatus status(client.get_statuses(1s));
  if (!password.is_ok() || status.find_view() == nullptr) {
    return password.is_ok() ? Status(ErrorCode::kUnavailable, "the primary does not answer")
                            : Status();
  }
  const NodeId leader = status.find_view()->leader;
  TESSDB_ASSIGN_OR_RETURN(list, client.list_users(leader, "", kUserRequestTimeout));
  TESSDB_RETURN_IF_ERROR(list.status);
  TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(list.directory));
  const UserMap users = directory.get_users();
  const auto entry = users.find(name);
  if (entry == users.end()) {
    return {};
  }
  User user = entry->second;
  const ScramVerifier& first = user.verifiers.front();
  ScramVerifier verifier =
      ScramPassword(*password).derive_keys(first.salt, first.iteration_count).verifier;
  if (std::ranges::count(user.verifiers, verifier) > 0) {
    return {};
  }
  if (user.verifiers.size() >= kMaxPasswordCount) {
    const std::string source = get_credential_path(primary.security, get_password_file(name));
    TESSDB_ASSIGN_OR_RETURN(primary_password, read_secret_file(source));
    fmt::print(stderr, "copying {} to {}, because the sites share their users\n", source, path);
    return write_secret_file(path, primary_password + "\n");
  }
  user.verifiers.push_back(std::move(verifier));
  TESSDB_ASSIGN_OR_RETURN(
      reply, client.change_user(leader, {0, name, to_string(entry->second), to_string(user)},
                                kUserRequestTimeout));
  TESSDB_RETURN_IF_ERROR(reply.status);
  fmt::print(stderr, "user \"{}\" now also has the password of {}\n", name, path);
  return {};
}

}  // namespace

Status add_standby_passwords(const ClusterConfig& primary, const ClusterConfig& standby) {
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(primary.security));
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(primary, kClusterKeyUser, key));
  for (const std::string& name : {std::string(kAdminUser), std::string(kGatewayUser)}) {
    TESSDB_RETURN_IF_ERROR(retry_while_unavailable(kUserRequestTimeout, [&] {
      return add_standby_password(*client, name, primary, standby);
    }));
  }
  return {};
}

}  // namespace tessdb
