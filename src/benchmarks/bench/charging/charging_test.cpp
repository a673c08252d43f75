#include <gmock/gmock.h>

#include <map>

#include "benchmarks/bench/charging/request_generator.h"

namespace tessdb::bench::charging {
namespace {

using enum TransactionType;

TEST(ChargingPopulationTest, HasTheSpecifiedFamiliesFleetsAndForwardings) {
  const Population population(100'000);
  std::map<std::int64_t, int> device_counts;
  std::size_t holder_count = 0;
  int forwarding_count = 0;
  for (std::uint32_t index = 0; index < population.get_device_count(); ++index) {
    const Device device = population.get_by_index(index);
    ++device_counts[device.get_account_id()];
    holder_count += device.is_account_holder();
    forwarding_count += population.find_forwarding_target(device).has_value();
  }
  std::map<int, int> devices_by_account_size;
  for (const auto& [account_id, device_count] : device_counts) {
    devices_by_account_size[device_count] += device_count;
  }
  const std::map<int, int> expected = {{1, 66'000}, {3, 3000},   {4, 8000},
                                       {5, 10'000}, {6, 12'000}, {100, 1000}};
  EXPECT_EQ(devices_by_account_size, expected);
  EXPECT_EQ(holder_count, device_counts.size());
  EXPECT_NEAR(forwarding_count, 10'000, 500);
  Random random(1);
  EXPECT_EQ(population.draw_fleet_device(3, random).get_account_id(), get_fleet_account_id(3));
}

TEST(ChargingRequestTest, RepeatsOneUpdateInFifty) {
  RequestGenerator generator(Mix::kCharging, Population(1000), 0.8, std::vector<Session>(5000));
  Random random(1);
  int update_count = 0;
  int repetition_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    const Request request = generator.draw_request({}, random);
    if (request.type == kStartSession || request.type == kUpdateSession) {
      generator.add_idle_session(request.session);
    }
    update_count += request.type == kUpdateSession;
    repetition_count +=
        request.type == kUpdateSession && request.sequence == request.session.sequence;
  }
  EXPECT_NEAR(update_count, 44'000, 500);
  EXPECT_NEAR(repetition_count, 880, 100);
}

TEST(ChargingRequestTest, AnUpdateChargesAtMostItsGrantAndOnlyOnce) {
  Request request{.session = {.account_id = 7, .unit_price = 3, .sequence = 4, .granted = 20},
                  .sequence = 5,
                  .used_units = 10,
                  .requested_units = 2,
                  .type = kUpdateSession};
  Ledger ledger;
  request.session = apply_request(request, ledger);
  const Session session = apply_request(request, ledger);

  Ledger expected;
  expected.add_amount(7, Account::kBalance, -6);
  expected.add_amount(7, Account::kSpent, 20);
  expected.add_amount(7, Account::kReserved, -14);
  expected.add_amount(7, Account::kGranted, -14);
  EXPECT_EQ(ledger.get_checksum(), expected.get_checksum());
  const auto is_right = [&](std::vector<ValueView> answer) {
    return is_answer_right(Population(2), request, session, answer);
  };
  EXPECT_TRUE(is_right({7, 6}));
  EXPECT_FALSE(is_right({7, 20}) || is_right({8, 6}) || is_right({7, {}}) || is_right({7}));
}

}  // namespace
}  // namespace tessdb::bench::charging
