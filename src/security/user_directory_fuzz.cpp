#include "common/errors.h"
#include "security/user_directory.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  static_cast<void>(UserDirectory::parse({data, size}));
  if (const Result<UserMap> users = parse_users({data, size}); users.is_ok()) {
    TESSDB_CHECK(*parse_users(format_users(*users)) == *users);
    UserDirectory directory;
    directory.set_users(*users);
    TESSDB_CHECK(UserDirectory::parse(directory.get_text())->get_users() == *users);
  }
  return 0;
}
