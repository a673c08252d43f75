#include "client/interactive/call_timeout.h"

#include "client/client_components.h"
#include "tessdb/async_client.h"

namespace tessdb {

MinimumCallTimeout::MinimumCallTimeout(AsyncClient& client, Duration timeout) : client_(client) {
  post_timeout(timeout);
}

MinimumCallTimeout::~MinimumCallTimeout() { post_timeout({}); }

// Those calls are posted too, and posted tasks run in order.
void MinimumCallTimeout::post_timeout(Duration timeout) {
  client_.post([timeout](ClientComponents& components) {
    components.context.minimum_default_timeout = std::min(timeout, kMaxTimeout);
  });
}

}  // namespace tessdb
