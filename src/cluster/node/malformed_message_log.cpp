#include "cluster/node/malformed_message_log.h"

#include <spdlog/spdlog.h>

namespace tessdb {

MalformedMessageLog::MalformedMessageLog(MetricRegistry& metrics)
    : count_(metrics.get_counter("malformed_messages_total",
                                 "Messages that did not decode, and requests of an unknown type")) {
}

void MalformedMessageLog::record_message(const Message& message, TimePoint now) {
  count_.add();
  if (now >= next_log_time_) {
    next_log_time_ = now + 1s;
    spdlog::warn("malformed or unknown message of type {:#06x} and {} bytes from {}",
                 static_cast<unsigned>(message.type), message.payload.size(),
                 message.sender.is_client() ? fmt::format("user \"{}\"", message.user)
                                            : get_process_name(message.sender.node));
  }
}

}  // namespace tessdb
