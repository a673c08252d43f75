#pragma once

#include <deque>
#include <map>

#include "cluster/durability/log_read_plan.h"

namespace tessdb {

// The last synced entries of the log, while it has consumers. One that keeps up gets them as they
// are stored, so its reads cost no disk access, no second encoding and no checkpoint actor.
class RecentEntries {
 public:
  explicit RecentEntries(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // `close_position` is that of the entry's last close record, if it has one.
  void add_entry(std::string encoded_entry, LogPosition close_position, TimePoint now);
  // Call when the log of `partition` may be rewound.
  void remove_partition(PartitionId partition);

  // Returns std::nullopt if the files must answer. The reply is valid until the next call.
  std::optional<ReadLogReply> answer_read(const PlanLogRead& read, const PartitionFileIndex& images,
                                          TimePoint now);

 private:
  struct Entry {
    std::string encoded;
    LogEntry header;  // Without its records.
    LogPosition close_position;
    TimePoint time;
  };

  // Returns false if `entry` is malformed.
  bool add_records_after_close(const Entry& entry, ReadLogReply& reply);
  void remove_old_entries(TimePoint now);

  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  TimePoint expiry_time_ = TimePoint::min();          // Without a further read.
  std::map<PartitionId, std::deque<Entry>> entries_;  // Consecutive records of one image.
  std::deque<PartitionId> order_;                     // Of all those entries.
  Buffer records_;
};

}  // namespace tessdb
