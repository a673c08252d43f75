#pragma once

#include <map>
#include <optional>

#include "protocol/actor.h"
#include "protocol/version.h"

namespace tessdb {

// Between the control threads of data nodes, from version 6 on.
struct ConsumerVersionQuery {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 58);
  std::int64_t send_nanoseconds = 0;
};

struct ConsumerVersionReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 59);
  std::int64_t send_nanoseconds = 0;  // Of the query.
  ProtocolVersion lowest_version;
};

// Tells `cluster finalize` the lowest version among the consumers that are reading the log.
class ConsumerVersionTracker {
 public:
  // A consumer counts for this long after its last request. An idle one sends several each second.
  static constexpr Duration kConsumerLifetime = 3s;

  explicit ConsumerVersionTracker(const ActorContext& context) : context_(context) {}

  void record_read(ProtocolVersion max_version, TimePoint now);
  // Returns true if `message` is one of the above.
  bool handle_message(const Message& message, TimePoint now);
  // Asks `nodes` periodically. Returns the lowest version in their last replies, once each has
  // answered a query from `start_time` or later. Without consumers, that is this build's version.
  std::optional<ProtocolVersion> poll_lowest_version(const std::vector<NodeId>& nodes,
                                                     TimePoint start_time, TimePoint now);

 private:
  [[nodiscard]] ProtocolVersion find_local_version(TimePoint now) const;

  ActorContext context_;
  std::map<ProtocolVersion, TimePoint> last_read_times_;  // Only of versions below this build's.
  std::map<NodeId, ConsumerVersionReply> replies_;
  TimePoint next_query_time_ = TimePoint::min();
};

}  // namespace tessdb
