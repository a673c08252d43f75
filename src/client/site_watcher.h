#pragma once

#include <vector>

#include "client/client_context.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// Subscribes at the other site while no node of the current one serves, so that the view of a
// promotion arrives at once. It uses the last of the seed IDs.
class SiteWatcher {
 public:
  // `seed_nodes` are those of the application. They may name both sites.
  SiteWatcher(ClientContext& context, const std::vector<NodeId>& seed_nodes);

  // Call for each view that the client installs.
  void install_view(const View& view);
  void handle_link_failure(NodeId node);
  // `has_unused_seeds` is true once the view tracker has stopped asking the application's seeds.
  void poll(const View& view, bool is_any_node_serving, bool has_unused_seeds);

 private:
  struct Source {
    NodeId node;
    bool is_subscribed = false;
    TimePoint request_time = TimePoint::min();  // Of the next request.
  };

  void poll_source(Source& source, const View& view, bool is_needed);

  ClientContext& context_;
  std::vector<Source> seeds_;
  std::vector<Source> standby_nodes_;
  std::vector<SiteAddress> standby_addresses_;
};

}  // namespace tessdb
