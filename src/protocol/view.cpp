#include "protocol/view.h"

#include <algorithm>

namespace tessdb {

bool contains_member(const std::vector<Member>& members, Member member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

const Member* find_member(const std::vector<Member>& members, NodeId node) {
  const auto iterator = std::find_if(members.begin(), members.end(),
                                     [&](const Member& member) { return member.node == node; });
  return iterator == members.end() ? nullptr : &*iterator;
}

std::vector<Member> GroupView::get_ack_set() const {
  std::vector<Member> ack_set = live;
  ack_set.insert(ack_set.end(), witnesses.begin(), witnesses.end());
  return ack_set;
}

bool is_epoch_lost(const std::vector<Epoch>& restart_epochs, Epoch epoch) {
  return epoch.generation >= 1 && epoch.generation <= restart_epochs.size() &&
         epoch > restart_epochs[epoch.generation - 1];
}

}  // namespace tessdb
