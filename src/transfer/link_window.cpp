#include "transfer/link_window.h"

#include <algorithm>
#include <limits>

#include "transfer/load_window.h"

namespace tessdb::transfer {
namespace {

// A batch adds to the queue that its probe has found. Both stay below min_suspicion_timeout.
constexpr TransferWindow::Options kLinkWindowOptions{.min_bytes = LoadWindow::kMinBatchSize / 4,
                                                     .initial_bytes = LoadWindow::kMinBatchSize,
                                                     .min_tolerance = 4ms,
                                                     .max_tolerance = 1s};
// It outlasts one retransmission.
constexpr Duration kProbeTimeout = 300ms;

}  // namespace

LinkWindow::Probe LinkWindow::record_batch(std::size_t batch_size, TimePoint now) {
  first_answer_deadline_ = std::min(first_answer_deadline_, now + kProbeTimeout);
  for (auto& [node, link] : links_) {
    link.deadline = std::min(link.deadline, now + kProbeTimeout);
    if (now < link.deadline) {
      link.window.record_message(batch_size, now);
    }
  }
  total_size_ += batch_size;
  return {now, batch_size, total_size_};
}

void LinkWindow::record_answer(NodeId node, const Probe& probe, TimePoint now) {
  Link& link = links_.try_emplace(node, Link{TransferWindow(kLinkWindowOptions)}).first->second;
  link.base_delay = std::min(link.base_delay, now - probe.send_time);
  link.window.record_answer({.send_time = probe.send_time,
                             .base_delay = link.base_delay,
                             .acked_bytes = probe.batch_size,
                             .sent_bytes = total_size_ - probe.total_size + probe.batch_size},
                            now);
  link.answered_size = probe.total_size;
  link.deadline = probe.total_size < total_size_ ? now + kProbeTimeout : kNever;
}

TimePoint LinkWindow::get_send_time() const {
  TimePoint time = links_.empty() && total_size_ > 0 ? first_answer_deadline_ : TimePoint::min();
  for (const auto& [node, link] : links_) {
    const bool is_full = total_size_ - link.answered_size >= link.window.get_size();
    time = std::max(time, is_full ? link.deadline : link.window.get_send_time());
  }
  return time;
}

std::size_t LinkWindow::get_max_batch_size(TimePoint now) const {
  std::size_t size = links_.empty() && now < first_answer_deadline_
                         ? kLinkWindowOptions.initial_bytes
                         : std::numeric_limits<std::uint32_t>::max();
  for (const auto& [node, link] : links_) {
    size = now < link.deadline ? std::min(size, link.window.get_size()) : size;
  }
  return size;
}

}  // namespace tessdb::transfer
