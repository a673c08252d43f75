#include "benchmarks/bench/charging/tables.h"

#include "benchmarks/bench/money/shared_ledger.h"
#include "benchmarks/bench/table_checks.h"
#include "benchmarks/load_generator/zipf_distribution.h"

namespace tessdb::bench::charging {
namespace {

using enum ValueType;

enum TableIndex : std::uint8_t { kDevice, kAccount, kDataSession, kUsage, kTariff };

void insert_tariffs(transfer::BulkLoader& loader) {
  for (std::int64_t plan_id = 0; plan_id < kPlanCount; ++plan_id) {
    for (std::int64_t zone = 0; zone < kZoneCount; ++zone) {
      loader.add_values({plan_id, zone, get_unit_price(plan_id, zone)});
    }
  }
}

// The session has no grant yet, so every account starts with nothing reserved.
void insert_session(const Population& population, Random& random, transfer::BulkLoader& loader) {
  const ZipfDistribution ranks(population.get_device_count(), kDefaultZipfExponent);
  Device device;
  do {
    device = population.get_by_rank(ranks.draw_rank(random));
  } while (!device.is_funded());
  SessionState state;
  random.fill_bytes(state.characters);
  loader.add_values({generate_session_key(random).get_view(), device.get_account_id(),
                     get_unit_price(device.get_plan_id(), 0), /*sequence*/ 0, /*granted*/ 0,
                     /*used*/ 0, Bytes{state.get_view()}});
}

}  // namespace

std::vector<TableSchema> make_schemas() {
  return {{.name = "device",
           .columns = {{"imsi", kInt64, false},
                       {"msisdn", kText, false},
                       {"account_id", kInt64, false},
                       {"plan_id", kInt64, false},
                       {"forward_to", kText},
                       {"profile", kBytes, false}},
           .primary_key = {"imsi"},
           .unique_keys = {{"msisdn", {"msisdn"}}}},
          {.name = "account",
           .columns = {{"account_id", kInt64, false},
                       {"balance", kInt64, false},
                       {"reserved", kInt64, false},
                       {"spent", kInt64, false}},
           .primary_key = {"account_id"}},
          {.name = "data_session",
           .columns = {{"session_key", kText, false},
                       {"account_id", kInt64, false},
                       {"unit_price", kInt64, false},
                       {"sequence", kInt64, false},
                       {"granted", kInt64, false},
                       {"used", kInt64, false},
                       {"state", kBytes, false}},
           .primary_key = {"session_key"}},
          {.name = "usage",
           .columns = {{"session_key", kText, false},
                       {"account_id", kInt64, false},
                       {"amount", kInt64, false},
                       {"expires_at", kTimestamp, false}},
           .primary_key = {"session_key"},
           .expiry_column = "expires_at"},
          {.name = "tariff",
           .columns = {{"plan_id", kInt64, false},
                       {"zone", kInt64, false},
                       {"unit_price", kInt64, false}},
           .primary_key = {"plan_id", "zone"},
           .is_reference = true},
          SharedLedger::make_schema(kMoneyTables.ledger_table)};
}

void insert_device(const Population& population, std::uint32_t index, Random& random,
                   TableLoaders& loaders) {
  if (index == 0) {
    insert_tariffs(loaders[kTariff]);
  }
  const Device device = population.get_by_index(index);
  const std::optional<Device> target = population.find_forwarding_target(device);
  FixedText<1700> profile;
  random.fill_bytes(profile.characters);
  loaders[kDevice].add_values({device.get_imsi(), device.get_msisdn().get_view(),
                               device.get_account_id(), device.get_plan_id(),
                               target ? Value(target->get_msisdn().get_view()) : Value(),
                               Bytes{profile.get_view()}});
  if (device.is_account_holder()) {
    loaders[kAccount].add_values(
        {device.get_account_id(), device.get_initial_balance(), /*reserved*/ 0, /*spent*/ 0});
  }
  if (index % kDevicesPerOpenSession == 0) {
    insert_session(population, random, loaders[kDataSession]);
  }
}

Result<std::vector<Session>> scan_sessions(Client& client) {
  std::vector<Session> sessions;
  const auto add_session = [&](std::span<const ValueView> row) {
    Session session{.account_id = row[1].get_int64(),
                    .used = row[5].get_int64(),
                    .unit_price = static_cast<std::int32_t>(row[2].get_int64()),
                    .sequence = static_cast<std::int32_t>(row[3].get_int64()),
                    .granted = static_cast<std::int32_t>(row[4].get_int64())};
    auto& key = session.key.characters;
    if (row[0].get_string().size() == key.size()) {
      row[0].get_string().copy(key.data(), key.size());
      sessions.push_back(session);
    }
  };
  TESSDB_RETURN_IF_ERROR(transfer::retry_interrupted_scan([&] {
    sessions.clear();
    return scan_rows(client,
                     {{"data_session",
                       {"session_key", "account_id", "unit_price", "sequence", "granted", "used"},
                       add_session}});
  }));
  TESSDB_ASSIGN_OR_RETURN(epoch, client.get_durable_epoch());
  for (Session& session : sessions) {
    session.generation = epoch.generation;
  }
  return sessions;
}

}  // namespace tessdb::bench::charging
