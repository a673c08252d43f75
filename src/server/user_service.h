#pragma once

#include <deque>

#include "cluster/node/controller.h"
#include "security/authenticator.h"
#include "server/provisional_users.h"
#include "server/user_replicator.h"

namespace tessdb {

// The users with which a process starts.
struct InitialUsers {
  UserDirectory directory;        // From its data directory.
  UserMap file_users;             // From the users file, if `directory` is empty.
  bool is_file_outdated = false;  // The users may have changed since that file was written.

  [[nodiscard]] UserMap get_users() const {
    return directory.is_empty() && !is_file_outdated ? file_users : directory.get_users();
  }
};

Result<InitialUsers> load_initial_users(UserFile& file, const SecuritySettings& settings,
                                        const std::string& data_directory);

// The actor of a server's control thread: the Controller, and the requests about users. If no live
// node has a directory, the leader creates it from its users file.
class UserService final : public Actor {
 public:
  // `authenticator`, `file` and `provisional_users` must outlive the service.
  UserService(const ActorContext& context, Authenticator& authenticator, UserFile& file,
              const InitialUsers& users, ProvisionalUsers& provisional_users,
              StandbyFiles standby_files);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  enum class Phase : std::uint8_t { kQueued, kReading, kWriting };

  struct Change {
    std::optional<Endpoint> client;  // Absent for the import of the users file.
    UserChangeRequest request;
    TimePoint deadline;
    Phase phase = Phase::kQueued;
    ViewNumber read_view{};        // In which the phase kReading started.
    Epoch arrival_epoch{};         // No commit before the request has a later one.
    TimePoint standby_deadline{};  // Of the current wait for the standby.
    bool has_missed_standby = false;
  };

  struct ListWaiter {
    UserListRequest request;
    TimePoint deadline;
  };

  void queue_change(const Message& message, const UserChangeRequest& request, TimePoint now);
  void release_deferred_changes(TimePoint now);
  Status check_progress(const Change& change, TimePoint now) const;
  void answer_change(const Change& change, const Status& status);
  // Returns the result once the change has ended.
  std::optional<Status> advance_change(Change& change, TimePoint now);
  Status apply_change(const Change& change, const View& view);
  void publish_users();
  void update_workers();
  // Each process of a standby keeps one UserListRequest at some node of the primary.
  TimePoint request_primary_users(const StandbyDescription& standby, TimePoint now);
  void handle_primary_users(const UserListReply& reply);
  TimePoint answer_list_requests(TimePoint now);

  ActorContext context_;
  Authenticator& authenticator_;
  ProvisionalUsers& provisional_users_;
  Controller controller_;
  const MembershipService& membership_;
  UserMap file_users_;
  UserReplicator replicator_;
  std::string published_digest_;
  std::optional<bool> published_confirmation_;
  // A recovery keeps a change of users. So one that extends access first waits here, until the
  // earlier commits are durable: they may have removed what the user must not see.
  std::vector<Change> deferred_changes_;
  std::deque<Change> changes_;
  std::map<Endpoint, ListWaiter> list_waiters_;
  std::size_t primary_node_index_ = context_.self.node.value;
  bool has_primary_answered_ = false;
  TimePoint next_primary_request_time_ = TimePoint::min();
};

}  // namespace tessdb
