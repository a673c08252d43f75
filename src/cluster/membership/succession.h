#pragma once

// A process that has restored the logs of an orderly exit takes the place of its predecessor in the
// next view. To the planners, that exit is then a pause that has ended.

#include "cluster/membership/node_report.h"

namespace tessdb {

// Returns true if the process that sent `report` is expected to replace the data node process that
// `view` lists for `node`.
bool is_successor(const View& view, NodeId node, const NodeReport& report);

// Returns true if that process has restored its logs for `view`.
bool is_successor_ready(const View& view, NodeId node, const NodeReport& report);

// Puts `successor` in the places of the process that `view` lists for its node, except as a holder
// of the witness logs that its `report` says it lacks. Changes no term.
void replace_predecessor(View& view, Member successor, const NodeReport& report);

}  // namespace tessdb
