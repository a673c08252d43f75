#include "client/group_prober.h"

#include "client/client_components.h"

namespace tessdb {

void GroupProber::probe_group(GroupId group, std::function<void(NodeId)> callback) {
  client_.post([group, callback = std::move(callback)](ClientComponents& components) {
    const std::optional<View>& view = components.views.get_view();
    if (!view || components.context.is_closing()) {
      return;
    }
    for (const Member member : view->groups[group.value % view->groups.size()].live) {
      components.views.request_echo(member.node, std::bind_front(callback, member.node));
    }
  });
}

}  // namespace tessdb
