#include "gateway/session/pool_marker.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "security/crypto.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kMarkerPrefix = ", tessdb ";
constexpr std::string_view kDurabilitySuffix = " durable";
// All shared sessions report the same token, so the pool needs no further SET.
constexpr std::string_view kSharedToken = "pooled";

}  // namespace

std::optional<PoolMarker::Marker> PoolMarker::remove_marker(std::string& date_style) {
  const std::size_t offset = date_style.find(kMarkerPrefix);
  if (offset == std::string::npos) {
    return std::nullopt;
  }
  const Marker marker{date_style.ends_with(kDurabilitySuffix)};
  date_style.resize(offset);
  return marker;
}

bool PoolMarker::mark_client() {
  if (!token_.empty()) {
    return false;
  }
  token_ = absl::BytesToHexString(generate_random_bytes(8));
  return true;
}

void PoolMarker::record_set(bool has_marker) {
  is_shared_ |= has_marker;
  if (!token_.empty()) {
    clear_mark();
    mark_client();
  }
}

std::string PoolMarker::format_marker(Marker marker) const {
  return !is_shared_ && token_.empty()
             ? ""
             : fmt::format("{}{}{}", kMarkerPrefix, is_shared_ ? kSharedToken : token_,
                           marker.waits_for_durability ? kDurabilitySuffix : "");
}

}  // namespace tessdb::gateway
