#include "client/site_addresses.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "common/errors.h"

namespace tessdb {

Result<SiteAddress> parse_site_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const std::string_view port_text = text.substr(colon + 1);
  std::uint16_t port = 0;
  const char* port_end = std::from_chars(port_text.begin(), port_text.end(), port).ptr;
  if (colon == std::string_view::npos || host.empty() || port == 0 || port_end != port_text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the address is \"{}\"; expected HOST:PORT",
                      text);
  }
  return SiteAddress{std::string(host), port};
}

Result<std::vector<SiteAddress>> parse_site_addresses(std::string_view text) {
  constexpr std::size_t kMaxOtherSiteAddressCount = 64;
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(", "));
  std::erase(words, "");
  if (words.size() > kMaxOtherSiteAddressCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "network.other_site_addresses has {} addresses; expected at most {}",
                      words.size(), kMaxOtherSiteAddressCount);
  }
  std::vector<SiteAddress> addresses;
  for (const std::string& word : words) {
    Result<SiteAddress> address = parse_site_address(word);
    if (!address.is_ok()) {
      return make_error(ErrorCode::kInvalidArgument, "network.other_site_addresses: {}",
                        address.get_status().get_message());
    }
    addresses.push_back(*std::move(address));
  }
  return addresses;
}

}  // namespace tessdb
