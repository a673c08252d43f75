#pragma once

// A view change sends the next view to every node up to three times, and views grow with the number
// of nodes. So these messages travel as differences from the view that the receiver has.

#include "cluster/membership/messages.h"
#include "protocol/actor.h"

namespace tessdb {

// A VoteRequest, ProvisionalView or ChosenView, compressed with the encoding of `base` as the
// dictionary. A receiver without that view ignores it, and later gets the whole message.
struct ViewDelta {
  static constexpr MessageType kType = make_membership_type(6);
  Instance base;
  std::uint64_t base_hash = 0;  // Another release may encode the same view differently.
  MessageType type{};
  std::uint32_t payload_size = 0;
  ByteView bytes;
};

// One of those messages, encoded once for many receivers.
class ViewBroadcast {
 public:
  // `base` must outlive this object.
  template <typename M>
  ViewBroadcast(const View& base, const M& message) : base_(base) {
    append_frame(whole_frame_, message);
  }

  // Returns a ViewDelta if the receiver probably has the base, and the message is large.
  ByteView get_frame(bool has_base);
  void send_to(Transport& transport, NodeId receiver, bool has_base) {
    transport
        .get_send_buffer(get_control_endpoint(receiver),
                         get_default_urgency(MessageFamily::kMembership))
        .append(get_frame(has_base));
  }

 private:
  const View& base_;
  Buffer whole_frame_;
  Buffer delta_frame_;  // Empty until it is needed.
};

// Returns the payload of the message of `delta.type`. Returns nothing if `delta` is malformed, or
// is not based on `view`.
std::optional<std::string> expand_view_delta(const View& view, const ViewDelta& delta);

}  // namespace tessdb
