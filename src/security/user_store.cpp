#include "security/user_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <array>

#include "security/credentials.h"
#include "security/crypto.h"
#include "security/secret_file.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxUserNameSize = 63;

Status validate_user_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-' ||
           character == '.';
  };
  if (name.empty() || name.size() > kMaxUserNameSize ||
      !std::all_of(name.begin(), name.end(), is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "user name is \"{}\"; expected 1 to {} letters, digits, '_', '-' or '.'",
                      name, kMaxUserNameSize);
  }
  return {};
}

// PostgreSQL clients normalize passwords with SASLprep, which leaves printable ASCII unchanged.
Status validate_password(std::string_view password) {
  if (password.empty() || !std::all_of(password.begin(), password.end(), absl::ascii_isprint)) {
    return {ErrorCode::kInvalidArgument,
            "invalid password; expected one or more printable ASCII characters"};
  }
  return {};
}

Status parse_user_line(const std::string& line, UserMap& users) {
  const std::vector<std::string> fields =
      absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  if (fields.empty()) {
    return {};
  }
  if (fields.size() != 3) {
    return make_error(ErrorCode::kInvalidArgument, "found {} fields; expected NAME ROLE VERIFIER",
                      fields.size());
  }
  TESSDB_RETURN_IF_ERROR(validate_user_name(fields[0]));
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(fields[1]));
  TESSDB_ASSIGN_OR_RETURN(verifier, parse_scram_verifier(fields[2]));
  if (!users.emplace(fields[0], User{role, verifier}).second) {
    return make_error(ErrorCode::kInvalidArgument, "duplicate user \"{}\"", fields[0]);
  }
  return {};
}

Status write_users(const SecuritySettings& settings, const UserMap& users) {
  if (std::none_of(users.begin(), users.end(),
                   [](const auto& entry) { return entry.second.role == Role::kAdmin; })) {
    return {ErrorCode::kFailedPrecondition, "at least one user must have the admin role"};
  }
  std::string text;
  for (const auto& [name, user] : users) {
    text += fmt::format("{} {} {}\n", name, get_role_name(user.role), to_string(user.verifier));
  }
  return write_secret_file(get_credential_path(settings, kUsersFile), text);
}

}  // namespace

std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, 4> kNames = {"read", "write", "admin", "node"};
  return kNames.at(static_cast<std::size_t>(role));
}

Result<Role> parse_user_role(std::string_view name) {
  for (const Role role : {Role::kRead, Role::kWrite, Role::kAdmin}) {
    if (name == get_role_name(role)) {
      return role;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "role is \"{}\"; expected read, write or admin",
                    name);
}

Result<UserMap> parse_users(const std::string& text) {
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  UserMap users;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = parse_user_line(lines[index], users); !status.is_ok()) {
      return make_error(status.get_code(), "line {}: {}", index + 1, status.get_message());
    }
  }
  return users;
}

Result<UserMap> read_users(const SecuritySettings& settings) {
  const std::string path = get_credential_path(settings, kUsersFile);
  TESSDB_ASSIGN_OR_RETURN(text, read_secret_file(path));
  Result<UserMap> users = parse_users(text);
  if (!users.is_ok()) {
    return make_error(users.get_code(), "{}: {}", path, users.get_status().get_message());
  }
  return users;
}

Status add_user(const SecuritySettings& settings, const std::string& name, Role role,
                std::string_view password, ExistingUser existing) {
  TESSDB_RETURN_IF_ERROR(validate_user_name(name));
  TESSDB_RETURN_IF_ERROR(validate_password(password));
  const Result<FileDescriptor> lock = lock_secret_directory(settings.credentials_directory);
  TESSDB_RETURN_IF_ERROR(lock.get_status());
  Result<UserMap> users = read_users(settings);
  if (users.get_code() == ErrorCode::kNotFound) {
    users = UserMap();
  }
  TESSDB_RETURN_IF_ERROR(users.get_status());
  if (existing == ExistingUser::kReject && users->contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "user \"{}\" already exists", name);
  }
  (*users)[name] = {role, create_scram_verifier(password)};
  return write_users(settings, *users);
}

Status remove_user(const SecuritySettings& settings, const std::string& name) {
  const Result<FileDescriptor> lock = lock_secret_directory(settings.credentials_directory);
  TESSDB_RETURN_IF_ERROR(lock.get_status());
  TESSDB_ASSIGN_OR_RETURN(users, read_users(settings));
  if (users.erase(name) == 0) {
    return make_error(ErrorCode::kNotFound, "user \"{}\" does not exist", name);
  }
  return write_users(settings, users);
}

Result<bool> UserStore::reload() {
  TESSDB_ASSIGN_OR_RETURN(users, read_users(settings_));
  const std::lock_guard lock(mutex_);
  users_.swap(users);
  return users != users_;
}

User UserStore::get_user(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  if (const auto iterator = users_.find(name); iterator != users_.end()) {
    return iterator->second;
  }
  // The key is secret and equal on all nodes, so they all report the same salt.
  const std::string key = users_.empty() ? "" : users_.begin()->second.verifier.server_key;
  const std::string unmatched_key(kSha256Size, '\0');
  const std::string salt = compute_sha256(key + std::string(name)).substr(0, kScramSaltSize);
  return {Role::kRead, {kScramIterationCount, salt, unmatched_key, unmatched_key}};
}

}  // namespace tessdb
