#include <charconv>

#include "client/driver_handle.h"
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
  return {};
}

// Accepts "HOST:PORT" and "[IPV6_ADDRESS]:PORT", and returns the host.
Result<std::string> set_seed_address(EventLoop& loop, NodeId seed, std::string_view address) {
  const std::size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const std::string_view port_text = address.substr(colon + 1);
  std::uint16_t port = 0;
  const char* port_end = std::from_chars(port_text.begin(), port_text.end(), port).ptr;
  if (colon == std::string_view::npos || host.empty() || port == 0 || port_end != port_text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the address is \"{}\"; expected HOST:PORT",
                      address);
  }
  loop.set_address(seed, std::string(host), port);
  return std::string(host);
}

}  // namespace

Result<std::unique_ptr<Client>> Client::connect(const std::filesystem::path& config_file,
                                                const ClientOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_file));
  TESSDB_ASSIGN_OR_RETURN(loop, create_configured_event_loop(config));
  TESSDB_RETURN_IF_ERROR(validate_options(options));
  return connect_driver(create_driver(std::move(loop), config.topology.list_processes(), options));
}

Result<std::unique_ptr<Client>> Client::connect(const std::vector<std::string>& addresses,
                                                const Credentials& credentials,
                                                const ClientOptions& options) {
  constexpr std::size_t kMaxAddressCount = kClientNodeId.value - kFirstSeedNodeId.value;
  if (addresses.empty() || addresses.size() > kMaxAddressCount) {
    return make_error(ErrorCode::kInvalidArgument, "the address count is {}; expected 1 to {}",
                      addresses.size(), kMaxAddressCount);
  }
  const TlsPolicy tls{credentials.uses_tls, credentials.uses_tls_on_loopback};
  TESSDB_ASSIGN_OR_RETURN(loop, create_client_event_loop({credentials.user, credentials.password,
                                                          credentials.ca_file, tls}));
  std::vector<NodeId> seed_nodes;
  std::set<std::string> hosts;
  for (NodeId seed = kFirstSeedNodeId; const std::string& address : addresses) {
    TESSDB_ASSIGN_OR_RETURN(host, set_seed_address(*loop, seed, address));
    hosts.insert(host);
    seed_nodes.push_back({seed.value++});
  }
  TESSDB_RETURN_IF_ERROR(validate_options(options));
  prefetch_addresses(hosts);
  return connect_driver(create_driver(std::move(loop), seed_nodes, options));
}

}  // namespace tessdb
