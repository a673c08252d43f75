// Calls that the library repeats: they keep their age, and end if they cannot succeed.

#include "client/test_fixture.h"
#include "engine/program/change_request.h"

namespace tessdb {
namespace {

class CallProgressTest : public ClientCoreFixture {
 protected:
  void start_key_build() {
    const UniqueKeySchema key{"key", {"balance"}};
    client->add_unique_key_async(
        "account", key, [this](const TransactionResult& result) { results_.push_back(result); });
    const auto request = take_send<SchemaChangeRequest>();
    change_schema(AddUniqueKey{"account", key});
    deliver(request.receiver,
            ExecuteReply{.request_id = request->header.request_id, .epoch = epochs.announced});
  }
};

TEST_F(CallProgressTest, ResentSchemaChangeCarriesItsAgeFromVersion6On) {
  client->drop_table_async("account", [](const TransactionResult& /*result*/) {});
  auto request = take_send<SchemaChangeRequest>(700ms);
  const auto get_age_of_resend = [&] {
    deliver(request.receiver, Refusal{request->header.request_id,
                                      RefusalReason::kNotServing,
                                      {ErrorCode::kOverloaded, "refused"},
                                      view.number,
                                      epochs.announced});
    request = take_send<SchemaChangeRequest>(60ms);
    return decode_change_request(request->change.bytes).value().options.age_milliseconds;
  };
  EXPECT_GE(get_age_of_resend(), 700);
  view.active_version = ProtocolVersion{5};
  ++view.number.value;
  notify_subscribers();
  EXPECT_EQ(get_age_of_resend(), 0);
}

TEST_F(CallProgressTest, IndexBuildEndsWithin3SecondsOfASplit) {
  start_key_build();
  run_for(1200ms);  // Until the nodes notice the split.
  epochs.is_serving = false;
  notify_subscribers();
  run_for(1700ms);
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOutcomeUnknown));
}

}  // namespace
}  // namespace tessdb
