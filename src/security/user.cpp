#include "security/user.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb {

bool User::permits_login(const User& login) const {
  return role == login.role && std::ranges::count(verifiers, login.verifiers.front()) > 0;
}

Result<std::string> finish_login(const ScramServer& exchange, const std::string& client_final,
                                 User& user) {
  Status failure;
  for (const ScramVerifier& verifier : user.verifiers) {
    Result<std::string> server_final = exchange.handle_client_final(client_final, verifier);
    if (server_final.is_ok()) {
      user.verifiers = {verifier};
      return server_final;
    }
    failure = server_final.get_status();
  }
  return failure;
}

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kRead:
      return "read";
    case Role::kWrite:
      return "write";
    case Role::kGateway:
      return "gateway";
    case Role::kAdmin:
      return "admin";
    case Role::kNode:
      break;
  }
  return "node";
}

Result<Role> parse_user_role(std::string_view name) {
  for (const Role role : {Role::kRead, Role::kWrite, Role::kGateway, Role::kAdmin}) {
    if (name == get_role_name(role)) {
      return role;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "role is {}; expected read, write, gateway or admin", quote_excerpt(name));
}

Status validate_user_name(std::string_view name) {
  constexpr std::size_t kMaxSize = 63;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-' ||
           character == '.';
  };
  if (name.empty() || name.size() > kMaxSize || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "user name is {}; expected 1 to {} letters, digits, '_', '-' or '.'",
                      quote_excerpt(name, 100), kMaxSize);
  }
  return {};
}

// PostgreSQL clients normalize passwords with SASLprep, which leaves printable ASCII unchanged.
Status validate_password(std::string_view password) {
  if (password.empty() || !std::ranges::all_of(password, absl::ascii_isprint)) {
    return {ErrorCode::kInvalidArgument,
            "invalid password; expected one or more printable ASCII characters"};
  }
  return {};
}

std::string to_string(const User& user) {
  std::string text(get_role_name(user.role));
  for (const ScramVerifier& verifier : user.verifiers) {
    text += " " + to_string(verifier);
  }
  return text;
}

Result<User> parse_user(const std::string& text) {
  const std::vector<std::string> fields =
      absl::StrSplit(text, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  if (fields.size() < 2 || fields.size() > 1 + kMaxPasswordCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found {} fields after the name; expected a role and 1 to {} verifiers",
                      fields.size(), kMaxPasswordCount);
  }
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(fields[0]));
  User user{role};
  for (std::size_t index = 1; index < fields.size(); ++index) {
    TESSDB_ASSIGN_OR_RETURN(verifier, parse_scram_verifier(fields[index]));
    user.verifiers.push_back(verifier);
    if (verifier.salt != user.verifiers.front().salt ||
        verifier.iteration_count != user.verifiers.front().iteration_count) {
      return Status(ErrorCode::kInvalidArgument,
                    "the verifiers differ in their salt or iteration count");
    }
  }
  return user;
}

}  // namespace tessdb
