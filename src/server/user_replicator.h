#pragma once

#include <map>
#include <set>

#include "protocol/user_messages.h"
#include "protocol/view.h"
#include "server/user_file.h"

namespace tessdb {

// Exchanges this process's UserDirectory with those of the others: with the leader after each view
// change, with one more process each second, and with all live nodes during a round. While the
// arbitrator is a witness, it takes part after each view change and in each round.
//
// A change waits for all live nodes, so a node that has become live may lack one. It is confirmed
// by a confirmed leader. Such a leader needs the directories of all live nodes, and of an
// arbitrator that is a witness. Not thread-safe.
class UserReplicator {
 public:
  // `file` must outlive the replicator.
  UserReplicator(const ActorContext& context, UserFile& file, UserDirectory directory);

  [[nodiscard]] const UserDirectory& get_directory() const { return directory_; }
  void set_directory(UserDirectory directory);

  // Sends the directory to every process. Until end_round, it is resent to live nodes.
  void start_round(TimePoint now);
  void end_round() { round_start_time_.reset(); }
  // Returns true if every live node has had the current directory since start_round.
  [[nodiscard]] bool is_replicated(const View& view) const;
  // Returns true if every live node has also saved it. After a second, one in each group suffices,
  // so that a bad disk blocks no change. An arbitrator that is a witness must have it too.
  [[nodiscard]] bool is_durable(const View& view, TimePoint now) const;

  // Returns true if this process is live and has every completed change.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  void record_standby_digest(const std::string& digest);
  // Returns true if a process of the standby is known to have the current directory.
  [[nodiscard]] bool is_at_standby() const;

  void handle_sync(Member sender, const UserSync& sync, const std::optional<View>& view);
  TimePoint poll(const std::optional<View>& view, TimePoint now);

 private:
  // A process's last reply.
  struct Peer {
    Incarnation incarnation;
    std::uint64_t round = 0;
    std::string digest;
    bool is_saved = false;
    bool is_at_standby = false;
  };

  // Returns std::nullopt unless `member` has the current directory.
  [[nodiscard]] std::optional<bool> find_saved_state(Member member) const;
  [[nodiscard]] UserSync make_sync(const std::string& receiver_digest) const;
  void send_request(NodeId node);
  void handle_view_change(const View& view);

  ActorContext context_;
  UserFile& file_;
  UserDirectory directory_;
  ClusterId cluster_id_;
  std::map<NodeId, Peer> peers_;
  std::uint64_t round_ = 0;
  std::optional<TimePoint> round_start_time_;
  ViewNumber view_number_;
  // Of that view.
  std::uint32_t generation_ = 0;
  std::vector<NodeId> processes_;
  bool is_live_ = false;
  std::set<NodeId> awaited_processes_;
  std::uint64_t admission_round_ = 0;  // The first round since this process has become live.
  bool is_confirmed_ = false;
  std::string standby_digest_;
  std::uint64_t rotation_index_;
  TimePoint next_rotation_time_ = TimePoint::min();
  TimePoint next_retry_time_ = TimePoint::min();
};

}  // namespace tessdb
