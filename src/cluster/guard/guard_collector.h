#pragma once

#include <map>

#include "cluster/guard/group_prober.h"
#include "cluster/guard/request_coverage.h"

namespace tessdb {

// Answers the GuardRequests of other workers with the rounds of this worker's prober, so that the
// messages of a round do not grow with the product of nodes and groups.
class GuardCollector {
 public:
  // Returns a number of this worker that becomes connected by messages that are sent after the
  // call, or nothing if this worker commits without such messages.
  using ConnectionRequester = std::function<std::optional<GuardNumber>()>;

  GuardCollector(const ActorContext& context, GroupProber& prober,
                 ConnectionRequester request_connection)
      : context_(context), prober_(prober), request_connection_(std::move(request_connection)) {}

  // Precondition: the prober has installed the view.
  void install_view(ViewNumber view, std::size_t section_count);
  void handle_request(const Message& message, const GuardRequest& request);
  // Call it when the prober's progress has changed.
  void apply_rounds();
  // `connected` is the highest number of this worker that is connected.
  void apply_connection(GuardNumber connected);
  // Call it after GroupProber::poll. An answer shares the packet of a probe if it can.
  void send_answers(TimePoint now);

 private:
  struct Requester {
    Incarnation incarnation;
    GuardRequest request;  // With the highest numbers.
    RequestCoverage coverage;
    RequestCoverage connection_coverage;  // Its rounds are the numbers of this worker.
    bool is_answer_due = false;

    [[nodiscard]] GuardScope get_scope() const {
      return request.section_count ? GuardScope::kSection : GuardScope::kCluster;
    }
  };

  void bind_request(Requester& requester);
  void schedule_answer(Endpoint worker, Requester& requester);

  ActorContext context_;
  GroupProber& prober_;
  ConnectionRequester request_connection_;
  GuardNumber applied_connection_ = 0;
  GuardNumber awaited_connection_ = 0;
  ViewNumber view_;
  std::size_t section_count_ = 1;
  // A collector of another section has one entry for its rounds, and one for its receipts.
  std::map<std::pair<Endpoint, bool>, Requester> requesters_;
  std::vector<std::pair<Endpoint, Requester*>> due_answers_;
  GuardNumber last_seen_round_ = 0;  // The prober's last round at the last send_answers.
};

}  // namespace tessdb
