#pragma once

#include "common/time.h"

namespace tessdb {

class AsyncClient;

// While it exists, the calls of `client` without a timeout of their own get at least `timeout`.
// Only the thread that runs the client's callbacks may use `client`, and it must not poll
// meanwhile.
class MinimumCallTimeout {
 public:
  MinimumCallTimeout(AsyncClient& client, Duration timeout);
  MinimumCallTimeout(const MinimumCallTimeout&) = delete;
  ~MinimumCallTimeout();

 private:
  void post_timeout(Duration timeout);

  AsyncClient& client_;
};

}  // namespace tessdb
