#include "client/driver_handle.h"
#include "client/site_addresses.h"
#include "client/view_tracker.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "io/resolver.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

Status validate_options(const ClientOptions& options) {
  const std::pair<std::string_view, Duration> positive_durations[] = {
      {"default_timeout", options.default_timeout},
      {"probe_delay", options.probe_delay},
      {"link_timeout", options.link_timeout},
      {"unavailable_timeout", options.unavailable_timeout}};
  for (const auto& [name, value] : positive_durations) {
    if (value <= 0ns || value > kMaxTimeout) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is {} ns; expected more than 0 and at most a year", name,
                        value.count());
    }
  }
  if (!(options.confirming_calls_per_group >= 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "confirming_calls_per_group is {}; expected at least 0",
                      options.confirming_calls_per_group);
  }
  return {};
}

void add_seeds(EventLoop& loop, const std::vector<SiteAddress>& addresses,
               std::vector<NodeId>& seed_nodes) {
  std::set<std::string> hosts;
  for (NodeId seed = kFirstSeedNodeId; const SiteAddress& address : addresses) {
    loop.set_address(seed, address.host, address.port);
    hosts.insert(address.host);
    seed_nodes.push_back({seed.value++});
  }
  prefetch_addresses(hosts);
}

}  // namespace

Result<std::unique_ptr<Client>> Client::connect(const std::filesystem::path& config_file,
                                                const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_file));
  TESSDB_ASSIGN_OR_RETURN(loop, create_configured_event_loop(config));
  TESSDB_RETURN_IF_ERROR(validate_options(options));
  TESSDB_ASSIGN_OR_RETURN(other_site, parse_site_addresses(config.network.other_site_addresses));
  std::vector<NodeId> seed_nodes = config.topology.list_processes();
  add_seeds(*loop, other_site, seed_nodes);
  return connect_driver(create_driver(std::move(loop), seed_nodes, options));
}

Result<std::unique_ptr<Client>> Client::connect(const std::vector<std::string>& addresses,
                                                const Credentials& credentials,
                                                const ClientOptions& options) {
  constexpr std::size_t kMaxAddressCount =
      kClientNodeId.value - kFirstSeedNodeId.value - kMaxStandbyAddressCount;
  if (addresses.empty() || addresses.size() > kMaxAddressCount) {
    return make_error(ErrorCode::kInvalidArgument, "the address count is {}; expected 1 to {}",
                      addresses.size(), kMaxAddressCount);
  }
  const TlsPolicy tls{credentials.uses_tls, credentials.uses_tls_on_loopback};
  TESSDB_ASSIGN_OR_RETURN(loop, create_client_event_loop({credentials.user, credentials.password,
                                                          credentials.ca_file, tls}));
  std::vector<SiteAddress> seeds;
  for (const std::string& address : addresses) {
    TESSDB_ASSIGN_OR_RETURN(seed, parse_site_address(address));
    seeds.push_back(std::move(seed));
  }
  TESSDB_RETURN_IF_ERROR(validate_options(options));
  std::vector<NodeId> seed_nodes;
  add_seeds(*loop, seeds, seed_nodes);
  return connect_driver(create_driver(std::move(loop), seed_nodes, options));
}

}  // namespace tessdb
