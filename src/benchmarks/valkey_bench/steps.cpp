#include "benchmarks/valkey_bench/steps.h"

namespace tessdb::bench::valkey {

using enum telco::TransactionType;

bool Step::is_write() const {
  return request.type != kRouteCall && request.type != kGetProfile && request.type != kReadBalances;
}

std::size_t Step::get_shard(const Keyspace& keyspace) const {
  return request.type == kRouteCall && !is_second ? keyspace.get_msisdn_shard(get_subscriber())
                                                  : keyspace.get_imsi_shard(get_subscriber());
}

void Step::add_command(Connection& connection, Random& random) const {
  const telco::Subscriber subscriber = get_subscriber();
  const Argument key = Argument::for_subscriber(subscriber);
  const Argument amount = Argument::for_number(request.amount);
  switch (request.type) {
    case kRouteCall:
      return is_second ? connection.add_command({"HMGET", key, "r", "l"})
                       : connection.add_command({"GET", subscriber.get_msisdn().get_view()});
    case kGetProfile:
      return connection.add_command({"HVALS", key});
    case kUpdateLocation:
      return connection.add_command(
          {"HSET", key, "l", subscriber.get_serving_node(random.generate_bits()).get_view()});
    case kReserveCredit:
    case kSettleCall:
      return connection.add_command(
          {"FCALL", telco::kTransactionNames[static_cast<int>(request.type)], "2", key,
           Argument::for_session(subscriber, request.row_id), amount});
    case kTransferCredit:
      return is_second ? connection.add_command({"HINCRBY", key, "b", amount})
                       : connection.add_command({"FCALL", "debit_balance", "1", key, amount});
    case kUpdateProfile:
      return connection.add_command(
          {"HSET", key, "p", subscriber.generate_profile(random).get_view()});
    default:
      return connection.add_command({"HGET", key, "b"});
  }
}

bool Step::is_answer_right(const Reply& reply) const {
  const telco::Subscriber subscriber = get_subscriber();
  const std::string_view value = reply.values.front();
  switch (request.type) {
    case kRouteCall:
      return is_second ? value == subscriber.get_forwarding_number().get_view()
                       : value == Argument::for_number(subscriber.get_imsi());
    case kGetProfile:
      return subscriber.is_profile_intact(reply.values.back());
    case kReserveCredit:
    case kTransferCredit:
      return value != kRejection || !subscriber.is_funded();
    default:
      return !value.empty() && !value.starts_with('-');
  }
}

}  // namespace tessdb::bench::valkey
