#include "transfer/link_window.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "transfer/load_window.h"

namespace tessdb::transfer {
namespace {

// Twice the tolerance stays below min_suspicion_timeout, and fits into a short queue.
constexpr Duration kLinkTolerance = 6ms;
// A queue grows gradually, so answers that stop without a late one before indicate a pause. The
// link then has room for further batches.
constexpr std::uint64_t kMaxWindowCount = 4;
// It outlasts one retransmission.
constexpr Duration kProbeTimeout = 300ms;

}  // namespace

TransferWindow::Options LinkWindow::get_options() const {
  const std::uint64_t initial_size = std::max(LoadWindow::kMinBatchSize / loader_count_, 2 * kKiB);
  return {.min_bytes = std::max(initial_size / 8, kKiB),
          .initial_bytes = initial_size,
          .min_tolerance = kLinkTolerance,
          .max_tolerance = kLinkTolerance,
          .max_growth = 0.08,
          .max_windows_per_message = static_cast<double>(loader_count_)};
}

void LinkWindow::record_batch(std::size_t batch_size, TimePoint now) {
  total_size_ += batch_size;
  for (auto& [node, link] : links_) {
    if (link.is_limiting()) {
      link.window.record_message(batch_size, now);
    }
  }
}

std::optional<LinkWindow::Probe> LinkWindow::start_probe(TimePoint now) {
  const auto is_exempt = [](const auto& entry) { return entry.second.exemption.is_exempt(); };
  if (probed_size_ == total_size_ || (!links_.empty() && std::ranges::all_of(links_, is_exempt))) {
    return std::nullopt;
  }
  first_answer_deadline_ = std::min(first_answer_deadline_, now + kProbeTimeout);
  for (auto& [node, link] : links_) {
    link.deadline = std::min(link.deadline, now + kProbeTimeout);
  }
  return Probe{now, total_size_ - std::exchange(probed_size_, total_size_), total_size_};
}

void LinkWindow::record_answer(NodeId node, const Probe& probe, Duration busy_time, TimePoint now) {
  awaits_first_answer_ = false;
  Link& link =
      links_.try_emplace(node, Link{TransferWindow(get_options()), PacingExemption(loader_count_)})
          .first->second;
  link.base_delay = std::min(link.base_delay, now - probe.send_time);
  if (busy_time < kLinkTolerance / 2) {
    link.exemption.record_answer(link.window,
                                 {.send_time = probe.send_time,
                                  .base_delay = link.base_delay,
                                  .acked_bytes = probe.new_size,
                                  .sent_bytes = total_size_ - probe.total_size + probe.new_size},
                                 now);
  }
  link.answered_size = probe.total_size;
  link.deadline = probe.total_size < probed_size_ ? now + kProbeTimeout : kNever;
  link.is_silent = false;
}

void LinkWindow::detect_silent_nodes(TimePoint now) {
  awaits_first_answer_ &= now < first_answer_deadline_;
  for (auto& [node, link] : links_) {
    link.is_silent = now >= link.deadline;
  }
}

TimePoint LinkWindow::get_send_time() const {
  TimePoint time = awaits_first_answer_ && total_size_ > 0 ? kNever : TimePoint::min();
  for (const auto& [node, link] : links_) {
    const std::uint64_t window_count = link.window.is_last_answer_late() ? 1 : kMaxWindowCount;
    const bool is_full = total_size_ - link.answered_size >= window_count * link.window.get_size();
    if (link.is_limiting()) {
      time = std::max(time, is_full ? kNever : link.window.get_send_time());
    }
  }
  return time;
}

// A probe then validates the size even if the loader sends less than the rate allows. Each loader
// has only its share of a link's rate, but a batch crosses the link at the whole rate.
std::size_t LinkWindow::get_max_batch_size() const {
  std::size_t size = awaits_first_answer_ ? get_options().initial_bytes
                                          : std::numeric_limits<std::uint32_t>::max();
  for (const auto& [node, link] : links_) {
    size = link.is_limiting() ? std::min(size, link.window.get_size()) : size;
  }
  return size * loader_count_;
}

}  // namespace tessdb::transfer
