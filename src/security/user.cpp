#include "security/user.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb {
namespace {

// Returns std::nullopt unless `text` starts with a privilege and is the form that to_string makes.
std::optional<Grant> parse_grant(std::string_view text) {
  const std::size_t colon = text.find(':');
  const Result<Privilege> privilege = parse_privilege(text.substr(0, colon));
  if (colon == std::string_view::npos || !privilege.is_ok()) {
    return std::nullopt;
  }
  Grant grant{*privilege};
  for (std::size_t index = colon + 1; index < text.size(); index += text[index] == '%' ? 3 : 1) {
    grant.object += text[index] == '%'
                        ? absl::HexStringToBytes(std::string(text.substr(index + 1, 2)))
                        : std::string(1, text[index]);
  }
  return !grant.object.empty() && to_string(grant) == text ? std::optional(grant) : std::nullopt;
}

}  // namespace

Result<Privilege> parse_privilege(std::string_view name) {
  using enum Privilege;
  for (const Privilege privilege : {kSelect, kInsert, kUpdate, kDelete, kExecute}) {
    if (name == to_string(privilege)) {
      return privilege;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "privilege is {}; expected select, insert, update, delete or execute",
                    quote_excerpt(name));
}

std::string to_string(const Grant& grant) {
  std::string text = fmt::format("{}:", to_string(grant.privilege));
  for (const unsigned char byte : grant.object) {
    text += absl::ascii_isalnum(byte) || byte == '_' ? std::string(1, static_cast<char>(byte))
                                                     : fmt::format("%{:02x}", byte);
  }
  return text;
}

std::string to_string(const GrantChange& change) {
  std::string text = change.is_revocation ? "revocation of" : "grant of";
  for (const Grant& grant : change.grants) {
    text += " " + to_string(grant);
  }
  return text + (change.is_revocation ? " from " : " to ") + quote_excerpt(change.user, 100);
}

Result<User> apply_grant_change(User user, const GrantChange& change) {
  constexpr std::size_t kMaxObjectNameSize = 255;
  bool has_effect = false;
  for (const Grant& grant : change.grants) {
    if (!change.is_revocation &&
        (grant.object.empty() || grant.object.size() > kMaxObjectNameSize)) {
      return make_error(ErrorCode::kInvalidArgument, "the name {} has {} bytes; expected 1 to {}",
                        quote_excerpt(grant.object), grant.object.size(), kMaxObjectNameSize);
    }
    has_effect |=
        change.is_revocation ? user.grants.erase(grant) > 0 : user.grants.insert(grant).second;
  }
  for (const Grant& grant : change.grants) {
    if (change.is_revocation && !has_effect && is_implied_by_role(grant.privilege, user.role)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the role {} of user {} includes the privilege {}; give it the role restricted",
          get_role_name(user.role), quote_excerpt(change.user), to_string(grant.privilege));
    }
  }
  if (user.grants.size() > kMaxGrantCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "user {} would have {} privileges; the limit is {}",
                      quote_excerpt(change.user), user.grants.size(), kMaxGrantCount);
  }
  return user;
}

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
    case Role::kRestricted:
      return "restricted";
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
  for (const Role role :
       {Role::kRestricted, Role::kRead, Role::kWrite, Role::kGateway, Role::kAdmin}) {
    if (name == get_role_name(role)) {
      return role;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "role is {}; expected restricted, read, write, gateway or admin",
                    quote_excerpt(name));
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
  for (const Grant& grant : user.grants) {
    text += " " + to_string(grant);
  }
  return text;
}

Result<User> parse_user(const std::string& text) {
  std::vector<std::string> fields =
      absl::StrSplit(text, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  Grants grants;
  for (; fields.size() > 2 && grants.size() < kMaxGrantCount; fields.pop_back()) {
    const std::optional<Grant> grant = parse_grant(fields.back());
    if (!grant) {
      break;
    }
    grants.insert(*grant);
  }
  if (fields.size() < 2 || fields.size() > 1 + kMaxPasswordCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found {} fields after the name; expected a role and 1 to {} verifiers",
                      fields.size(), kMaxPasswordCount);
  }
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(fields[0]));
  User user{role, {}, std::move(grants)};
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
