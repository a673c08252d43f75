#pragma once

#include <map>

#include "engine/transaction/primary_partition.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// Copies the log of one partition that is being sealed into the holder's state. The copy ends where
// it has every commit, by the rule of a promotion, and grows backward.
//
// Any current or former witness can supply a piece, however late. A piece can take arbitrarily
// long, so a witness is asked again only when it has answered a later request on the same link.
class SealCopier {
 public:
  SealCopier(PrimaryPartition& primary, const SealedLogId& log);

  // `base` and `end` are valid once handle_piece has returned true.
  [[nodiscard]] const PartitionSeal& get_seal() const { return seal_; }

  // Returns true if the group has an earlier seal, and the copy includes all records of that seal.
  [[nodiscard]] bool includes_earlier_seal() const;

  void handle_end(Member sender, const WitnessEndResponse& response);
  // Returns true if `response` has extended the copy.
  bool handle_piece(Member sender, const WitnessTailResponse& response);
  // Sends the requests that are due. Returns the time of the next call.
  TimePoint poll();

 private:
  struct Source {
    LogPosition end;
    std::uint64_t answered_number = 0;  // Of a WitnessEndRequest.
    std::uint64_t awaited_number = 0;   // Of the first one after an unanswered request for a piece.
    bool lacks_piece = false;
  };

  [[nodiscard]] const GroupView& get_group() const;
  [[nodiscard]] bool has_all_commits(LogPosition end) const;
  [[nodiscard]] bool can_supply_piece(const Source& source) const;
  void start_copy(LogPosition end, Member source);
  // Returns true if the next records belong to an earlier seal that this partition holds.
  bool copy_from_earlier_seal();
  void request_piece();
  void send_request(Member witness, const auto& request) const;

  PrimaryPartition& primary_;
  PartitionSeal seal_;
  std::map<Member, Source> sources_;
  std::optional<Member> last_source_;  // Of the last piece, or else of `seal_.end`.
  std::uint64_t request_number_ = 0;
  TimePoint end_request_time_ = TimePoint::min();
  TimePoint piece_request_time_ = TimePoint::min();
  int retry_count_ = 0;
};

}  // namespace tessdb
