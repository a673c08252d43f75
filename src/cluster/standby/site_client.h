#pragma once

#include <map>

#include "common/time.h"
#include "protocol/site_messages.h"

namespace tessdb {

// The replies of a site's processes to one command. An error is that of the connection or of the
// command. kNotFound means that no process listens.
class SiteReplies {
 public:
  using ReplyMap = std::map<NodeId, Result<SiteReply>>;

  explicit SiteReplies(ReplyMap replies) : replies_(std::move(replies)) {}

  [[nodiscard]] const ReplyMap& get_all() const { return replies_; }
  [[nodiscard]] std::vector<const SiteReply*> list_answers() const;
  [[nodiscard]] std::vector<NodeId> list_answering_nodes() const;
  // Returns the first error, with the name of its process.
  [[nodiscard]] Status check_all_answered() const;
  // Both return the newest one, or nullptr.
  [[nodiscard]] const View* find_view() const;
  [[nodiscard]] const StandbyDescription* find_standby() const;
  [[nodiscard]] bool has_serving_node() const;
  [[nodiscard]] Epoch get_durable_epoch() const;
  [[nodiscard]] Epoch get_protected_epoch() const;
  // Returns what a process reports as wrong, or else the first error, or an empty text.
  [[nodiscard]] std::string describe_problem() const;

 private:
  ReplyMap replies_;
};

// A blocking connection to the control threads of one site. Not thread-safe.
class SiteClient {
 public:
  virtual ~SiteClient() = default;

  // Replaces the processes, whose addresses `topology` has.
  virtual void set_topology(const Topology& topology) { topology_ = topology; }
  [[nodiscard]] const Topology& get_topology() const { return topology_; }

  // Waits for all `nodes`, for at most `timeout`.
  SiteReplies send_command(const std::vector<NodeId>& nodes, const SiteCommand& command,
                           Duration timeout);
  // Asks all processes, including those that only a reply lists.
  SiteReplies query_processes();

  virtual void sleep_for(Duration duration) = 0;
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  virtual std::uint64_t generate_random() = 0;

 protected:
  // Returns one result for each of `nodes`.
  virtual std::vector<Result<SiteReply>> send_request(const std::vector<NodeId>& nodes,
                                                      const SiteCommand& command,
                                                      Duration timeout) = 0;

 private:
  Topology topology_;
};

}  // namespace tessdb
