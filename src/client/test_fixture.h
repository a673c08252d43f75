#pragma once

#include <gmock/gmock.h>

#include "client/test_cluster.h"
#include "protocol/scan_messages.h"

namespace tessdb {

class ClientCoreFixture : public testing::Test, public ScriptedCluster {
 protected:
  void recover_cluster(Epoch restart_epoch) {
    view.restart_epochs.push_back(restart_epoch);
    ++view.number.value;
    epochs = {true, {2, 3}, {2, 1}};
    notify_subscribers();
  }

  // Gives each partition of a scan an empty page that is not its last, or `status`.
  void answer_page_requests(const Status& status = {}) {
    run_for();
    Buffer rows;
    ResultCodec::append_result(rows, {}, {});
    for (const auto& request : take_messages<ResumableScanPageRequest>()) {
      deliver(request.receiver, ResumableScanPageReply{.request_id = request->header.request_id,
                                                       .status = status,
                                                       .rows = {rows.get_view()}});
    }
  }

  using Send = SentMessage<ExecuteRequest>;

  explicit ClientCoreFixture(const ClientOptions& options = {}) : ScriptedCluster(options) {}

  // Starts a transaction whose result is appended to `results_`.
  void start(const PreparedTransaction& transaction, ValueView key = 7,
             const TransactionOptions& options = {}) {
    client->execute_async(transaction, {key}, options,
                          [this](const TransactionResult& result) { results_.push_back(result); });
    run_for();
  }

  // Runs for `duration` and returns the only frame of type M that the client has sent.
  template <typename M = ExecuteRequest>
  SentMessage<M> take_send(Duration duration = {}) {
    run_for(duration);
    const std::vector<SentMessage<M>> messages = take_messages<M>();
    EXPECT_EQ(messages.size(), 1);
    return messages.at(0);
  }

  void commit(const Send& send, std::int64_t balance = 0) {
    deliver(send.receiver, ExecuteReply{.request_id = send->header.request_id,
                                        .epoch = epochs.announced,
                                        .results = {encode_result(balance)}});
  }

  void refuse(const Send& send, RefusalReason reason, ErrorCode code = ErrorCode::kUnavailable) {
    deliver(send.receiver,
            Refusal{send->header.request_id, reason, {code, "refused"}, {}, epochs.announced});
  }

  // Returns a callback that stores its argument in `destination`.
  template <typename T>
  static auto store_in(std::optional<T>& destination) {
    return [&destination](T value) { destination = std::move(value); };
  }

  [[nodiscard]] std::vector<ErrorCode> get_codes() const {
    std::vector<ErrorCode> codes(results_.size());
    std::ranges::transform(results_, codes.begin(), &TransactionResult::get_code);
    return codes;
  }

  static TransactionId get_id(const Send& send) {
    return {send->identity.value().session, send->header.partition, send->identity->sequence};
  }

  const PreparedTransaction read_ = make_balance_read();
  const PreparedTransaction debit_ = make_debit();
  std::vector<TransactionResult> results_;
};

}  // namespace tessdb
