#pragma once

#include "client/admin_client.h"
#include "security/grant_edit.h"

namespace tessdb {

// Makes `edit` at the cluster's leader, and returns its warning, which is usually empty. Repeat it
// after an error for which is_transient_edit_error holds.
Result<std::string> attempt_grant_edit(AdminClient& client, const GrantEdit& edit,
                                       Duration timeout);
bool is_transient_edit_error(ErrorCode code);

}  // namespace tessdb
