#pragma once

#include <functional>

#include "testing/history/recording_client.h"

namespace tessdb::history {

// Runs the client's callbacks until `condition` holds.
using WaitFunction = std::function<void(const std::function<bool()>& condition)>;
// Returns the number of the cluster's latest view.
using ViewNumberReader = std::function<std::uint64_t()>;

// Completes `history` for check_history: resolves each unknown outcome, reads all keys and the
// ledger, and waits until each epoch is durable or lost. Fails if the cluster does not answer.
// Preconditions: `client` records into `history`, and no other client sends a write any more.
Status collect_final_state(RecordingClient& client, const WaitFunction& wait_until,
                           const ViewNumberReader& read_view_number, Key key_count,
                           History& history);

}  // namespace tessdb::history
