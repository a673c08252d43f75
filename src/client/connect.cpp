#include "client/connect.h"

#include "client/client_components.h"
#include "client/driver_handle.h"
#include "client/site_addresses.h"
#include "client/site_probe.h"
#include "common/errors.h"
#include "config/config_file.h"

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

// Where the application expects its cluster.
struct ClusterSeeds {
  EventLoopFactory create_loop;
  std::vector<ProcessConfig>
      own_processes;  // Of a configuration file. The loop has their addresses.
  std::vector<SiteAddress> addresses;
};

struct SeedConnection {
  std::unique_ptr<Client> client;
  View view;
};

Result<SeedConnection> connect_to_first_cluster(const ClusterSeeds& seeds,
                                                const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(loop, seeds.create_loop());
  TESSDB_RETURN_IF_ERROR(validate_options(options));
  std::vector<NodeId> seed_nodes;
  std::ranges::transform(seeds.own_processes, std::back_inserter(seed_nodes), &ProcessConfig::id);
  std::ranges::copy(add_seed_addresses(*loop, seeds.addresses), std::back_inserter(seed_nodes));
  std::unique_ptr<ClientDriver> owned_driver = create_driver(std::move(loop), seed_nodes, options);
  ClientDriver& driver = *owned_driver;
  TESSDB_ASSIGN_OR_RETURN(client, connect_driver(std::move(owned_driver)));
  SeedConnection connection{std::move(client)};
  CompletionEvent has_view;
  driver.post([&](ClientComponents& components) {
    connection.view = components.views.get_view().value();
    has_view.set();
  });
  driver.wait_for(has_view);
  return connection;
}

// Only such a cluster has a reason to be found at the addresses of two sites.
bool is_paired(const View& view) {
  return view.site.has_standby() || view.site.promoted_pairing != PairingId{};
}

std::vector<SiteAddress> list_own_addresses(const ClusterSeeds& seeds) {
  std::vector<SiteAddress> addresses;
  for (const ProcessConfig& process : seeds.own_processes) {
    addresses.push_back({process.host, process.port});
  }
  return addresses;
}

std::vector<SiteAddress> list_addresses_outside(const Topology& topology,
                                                const ClusterSeeds& seeds) {
  std::vector<SiteAddress> addresses = list_own_addresses(seeds);
  addresses.insert(addresses.end(), seeds.addresses.begin(), seeds.addresses.end());
  for (const NodePlacement& node : topology.nodes) {
    std::erase(addresses, SiteAddress{node.description.host, node.description.port});
  }
  return addresses;
}

Result<bool> has_tables(Client& client) {
  TESSDB_ASSIGN_OR_RETURN(tables, client.list_tables());
  return !tables.empty();
}

// `cluster init` gives a site a cluster of its own until `standby create` has run. If the seeds
// name two clusters, the application means the one with a standby or a promotion, or else the one
// of its configuration file, or else the only one with tables.
Result<std::unique_ptr<Client>> connect_to_intended_cluster(const ClusterSeeds& seeds,
                                                            const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(first, connect_to_first_cluster(seeds, options));
  const std::vector<SiteAddress> addresses = list_addresses_outside(first.view.topology, seeds);
  if (seeds.addresses.empty() || addresses.empty() || is_paired(first.view)) {
    return std::move(first.client);
  }
  TESSDB_ASSIGN_OR_RETURN(first_has_tables, has_tables(*first.client));
  // An empty cluster is the likely mistake, so a silent address gets more time then.
  const Duration timeout = std::min<Duration>(options.default_timeout, first_has_tables ? 1s : 5s);
  TESSDB_ASSIGN_OR_RETURN(
      other, find_other_cluster(seeds.create_loop, addresses, first.view.cluster_id, timeout));
  const std::vector<SiteAddress> own_addresses = list_own_addresses(seeds);
  const bool is_other_own = other && std::ranges::find_first_of(other->addresses, own_addresses) !=
                                         other->addresses.end();
  if (!other || (!is_paired(other->view) && !own_addresses.empty() && !is_other_own)) {
    return std::move(first.client);
  }
  const ClusterSeeds other_seeds = is_other_own
                                       ? ClusterSeeds{seeds.create_loop, seeds.own_processes}
                                       : ClusterSeeds{seeds.create_loop, {}, other->addresses};
  TESSDB_ASSIGN_OR_RETURN(second, connect_to_first_cluster(other_seeds, options));
  if (is_other_own || is_paired(second.view)) {
    return std::move(second.client);
  }
  TESSDB_ASSIGN_OR_RETURN(second_has_tables, has_tables(*second.client));
  if (first_has_tables == second_has_tables) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}:{} belongs to cluster {:016x}, and another address to cluster {:016x}; "
                      "expected the addresses of one cluster and its standby",
                      other->addresses.front().host, other->addresses.front().port,
                      second.view.cluster_id, first.view.cluster_id);
  }
  return std::move(first_has_tables ? first.client : second.client);
}

ClusterSeeds make_own_seeds(const ClusterConfig& config) {
  return {[&config] { return create_configured_event_loop(config); }, config.processes};
}

}  // namespace

Result<std::unique_ptr<Client>> connect_to_own_site(const ClusterConfig& config,
                                                    const ClientOptions& options) {
  return connect_to_intended_cluster(make_own_seeds(config), options);
}

Result<std::unique_ptr<Client>> Client::connect(const std::filesystem::path& config_file,
                                                const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_file));
  TESSDB_ASSIGN_OR_RETURN(other_site, parse_site_addresses(config.network.other_site_addresses));
  ClusterSeeds seeds = make_own_seeds(config);
  seeds.addresses = std::move(other_site);
  return connect_to_intended_cluster(seeds, options);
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
  ClusterSeeds seeds{[&] {
    return create_client_event_loop(
        {credentials.user, credentials.password, credentials.ca_file, tls});
  }};
  for (const std::string& address : addresses) {
    TESSDB_ASSIGN_OR_RETURN(seed, parse_site_address(address));
    seeds.addresses.push_back(std::move(seed));
  }
  return connect_to_intended_cluster(seeds, options);
}

}  // namespace tessdb
