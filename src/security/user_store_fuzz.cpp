#include "common/errors.h"
#include "security/user_store.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  if (const Result<UserMap> users = parse_users({data, size}); users.is_ok()) {
    for (const auto& [name, user] : *users) {
      TESSDB_CHECK(user.role <= Role::kAdmin);
      TESSDB_CHECK(*parse_scram_verifier(to_string(user.verifier)) == user.verifier);
    }
  }
  return 0;
}
