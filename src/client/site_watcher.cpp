#include "client/site_watcher.h"

namespace tessdb {

SiteWatcher::SiteWatcher(ClientContext& context, const std::vector<NodeId>& seed_nodes)
    : context_(context) {
  for (const NodeId node : seed_nodes) {
    if (get_control_endpoint(node).is_seed()) {
      seeds_.push_back({node});
    }
  }
}

void SiteWatcher::install_view(const View& view) {
  if (view.site.standby_nodes == standby_addresses_) {
    return;
  }
  for (Source& source : standby_nodes_) {
    poll_source(source, view, /*is_needed=*/false);
  }
  standby_addresses_ = view.site.standby_nodes;
  standby_nodes_.clear();
  for (const SiteAddress& address : standby_addresses_) {
    if (standby_nodes_.size() < kMaxStandbyAddressCount) {
      const NodeId node{
          static_cast<std::uint16_t>(kClientNodeId.value - 1 - standby_nodes_.size())};
      context_.transport.set_address(node, address.host, address.port);
      standby_nodes_.push_back({node});
    }
  }
}

void SiteWatcher::handle_link_failure(NodeId node) {
  constexpr Duration kOtherSiteRetryDelay = 100ms;
  for (std::vector<Source>* sources : {&seeds_, &standby_nodes_}) {
    if (const auto source = std::ranges::find(*sources, node, &Source::node);
        source != sources->end()) {
      source->request_time = context_.now + kOtherSiteRetryDelay;
    }
  }
}

void SiteWatcher::poll(const View& view, bool is_any_node_serving, bool has_unused_seeds) {
  for (Source& source : standby_nodes_) {
    poll_source(source, view, !is_any_node_serving);
  }
  // The view lacks a standby that was created while this client was cut off.
  const bool may_have_other_site =
      view.site.has_standby() || view.site.promoted_pairing != PairingId{};
  for (Source& source : seeds_) {
    poll_source(source, view, !is_any_node_serving && has_unused_seeds && may_have_other_site);
  }
}

// The repetition reveals a connection whose other end has vanished.
void SiteWatcher::poll_source(Source& source, const View& view, bool is_needed) {
  const Endpoint endpoint = get_control_endpoint(source.node);
  if (is_needed && context_.now >= source.request_time) {
    source = {source.node, true, context_.now + 1s};
    context_.transport.send(endpoint, SubscribeRequest{.known_view = view.number,
                                                       .send_time = context_.now.time_since_epoch(),
                                                       .knows_forks = true});
  } else if (!is_needed && source.is_subscribed) {
    source = {source.node};
    context_.transport.close_link(endpoint);
  }
}

}  // namespace tessdb
