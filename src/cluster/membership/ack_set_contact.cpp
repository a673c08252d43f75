#include "cluster/membership/ack_set_contact.h"

#include "cluster/membership/succession.h"

namespace tessdb {

void AckSetContact::update_contact(const View& view, Member self, const NodeReport& report,
                                   TimePoint now) {
  const GroupView& group = view.get_group(self.node);
  const std::vector<Member> ack_set = group.get_ack_set();
  const bool is_starting = is_successor(view, self.node, report);
  const bool has_term_started =
      report.replication.is_started && report.replication.term >= group.term;
  std::erase_if(unconfirmed_nodes_, [&](NodeId node) {
    return has_term_started || !contains_member(group.live, self) ||
           find_member(ack_set, node) == nullptr;
  });
  for (const Member member : ack_set) {
    const auto is_silent = [&](const Suspicion& suspicion) {
      return suspicion.suspect == member && suspicion.fault != Fault::kSlow;
    };
    if (member.node != self.node &&
        (is_starting || std::ranges::any_of(report.suspicions, is_silent))) {
      unconfirmed_nodes_.insert(member.node);
    }
  }
  if (unconfirmed_nodes_.empty()) {
    contact_time_ = now;
  } else if (is_starting) {
    contact_time_ = TimePoint::min();
  }
}

}  // namespace tessdb
