#include "cluster/membership/loss_rate_meter.h"

#include <algorithm>
#include <vector>

namespace tessdb {
namespace {

constexpr double kDecayFactor = 1 - 1.0 * kControlHeartbeatInterval / 10s;
// A rate is significant if it is this multiple of the other processes' rates, or of the minimum.
constexpr double kPeerRateFactor = 3;
constexpr double kMinRateFactor = 5;

}  // namespace

void LossRateMeter::record_reply(NodeId peer, std::uint32_t lost_packet_count,
                                 double peer_loss_rate) {
  Path& path = paths_.try_emplace(peer, Path{lost_packet_count, lost_packet_count}).first->second;
  const std::uint32_t settled_count =
      std::min(std::exchange(path.last_count, lost_packet_count), lost_packet_count);
  // The count also falls when the peer restarts.
  const double increase = static_cast<double>(settled_count) -
                          static_cast<double>(std::exchange(path.settled_count, settled_count));
  path.lost_packet_count = std::max(0.0, path.lost_packet_count + increase);
  path.packet_count += 2;  // The probe and its reply.
  path.peer_loss_rate = peer_loss_rate;
}

void LossRateMeter::finish_interval(bool has_loss_evidence) {
  Path sum;
  Path worst;
  for (auto& [peer, path] : paths_) {
    sum.lost_packet_count += path.lost_packet_count *= kDecayFactor;
    sum.packet_count += path.packet_count *= kDecayFactor;
    worst = path.lost_packet_count > worst.lost_packet_count ? path : worst;
  }
  loss_rate_ = (sum.lost_packet_count - worst.lost_packet_count) /
               std::max(1.0, sum.packet_count - worst.packet_count);
  const double min_rate = settings_.min_packet_loss_permille / 1000.0;
  const auto is_significant = [&] {
    return min_rate < 1 && loss_rate_ >= min_rate &&
           loss_rate_ >=
               std::min(kPeerRateFactor * find_median_peer_rate(), kMinRateFactor * min_rate);
  };
  is_confirmed_ = has_loss_evidence && (is_confirmed_ || is_significant());
}

double LossRateMeter::find_median_peer_rate() const {
  std::vector<double> rates;
  for (const auto& [peer, path] : paths_) {
    if (path.packet_count >= 1) {
      rates.push_back(path.peer_loss_rate);
    }
  }
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return rates.empty() ? 0 : *median;
}

}  // namespace tessdb
