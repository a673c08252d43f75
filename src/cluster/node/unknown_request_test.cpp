#include <gmock/gmock.h>

#include "cluster/node/test_cluster.h"
#include "protocol/client_messages.h"

namespace tessdb {
namespace {

using ::testing::HasSubstr;

// Sends one request and stores the answer of type Answer.
template <typename Answer>
class RequestSender final : public Actor {
 public:
  template <typename M>
  RequestSender(Transport& transport, Endpoint receiver, const M& request,
                std::optional<Answer>& answer)
      : answer_(answer) {
    transport.send(receiver, request);
  }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    dispatch_message<Answer>(message, [&](const Answer& answer) { answer_ = answer; });
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  std::optional<Answer>& answer_;
};

template <MessageFamily kFamily>
struct FutureRequest {
  static constexpr MessageType kType = make_message_type(kFamily, 200);
  std::uint64_t request_id = 77;
};

template <typename Answer, typename M>
void expect_refusal(Endpoint receiver, const M& request) {
  TestCluster cluster(1, 2, 1);
  cluster.form_cluster();
  std::optional<Answer> answer;
  cluster.get_simulation().start_client([&](const ActorContext& context, FileSystem&) {
    return std::make_unique<RequestSender<Answer>>(context.transport, receiver, request, answer);
  });
  ASSERT_TRUE(cluster.wait_until([&] { return answer.has_value(); }, 1s));
  EXPECT_EQ(answer->request_id, 77);
  EXPECT_THAT(answer->status.get_message(), HasSubstr("request of type"));
  EXPECT_EQ(cluster.get_simulation().sum_metrics(receiver.node)["malformed_messages_total"], 1);
}

TEST(UnknownRequestTest, ControlThreadAnswersWithAnError) {
  expect_refusal<AdminReply>(get_control_endpoint({1}), FutureRequest<MessageFamily::kAdmin>());
}

TEST(UnknownRequestTest, WorkerAnswersWithAnError) {
  expect_refusal<Refusal>(get_worker_endpoint({1}, 0), FutureRequest<MessageFamily::kClient>());
}

}  // namespace
}  // namespace tessdb
