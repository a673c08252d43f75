#include "benchmarks/valkey_bench/keyspace.h"

#include <fmt/compile.h>

#include <boost/crc.hpp>

#include "benchmarks/valkey_bench/connection.h"

namespace tessdb::bench::valkey {
namespace {

constexpr std::uint32_t kValkeySlotCount = 16384;

// Sends the queued commands and reads `reply_count` replies.
Status complete_commands(Connection& connection, int reply_count) {
  TESSDB_RETURN_IF_ERROR(connection.send_commands(/*may_block=*/true));
  while (reply_count > 0) {
    if (const std::optional<Reply> reply = connection.take_next_reply(); !reply) {
      TESSDB_RETURN_IF_ERROR(connection.receive_replies(/*may_block=*/true));
    } else if (reply->is_error) {
      return make_error(ErrorCode::kFailedPrecondition, "Valkey replied {}", reply->values[0]);
    } else {
      --reply_count;
    }
  }
  return {};
}

}  // namespace

std::uint32_t compute_slot(std::string_view hash_tag) {
  boost::crc_xmodem_t checksum;
  checksum.process_bytes(hash_tag.data(), hash_tag.size());
  return checksum() % kValkeySlotCount;
}

Argument Argument::format_text(const auto& format, auto... numbers) {
  Argument argument;
  argument.size_ = fmt::format_to(argument.characters_, format, numbers...) - argument.characters_;
  return argument;
}

Argument Argument::for_number(std::int64_t number) {
  return format_text(FMT_COMPILE("{}"), number);
}

Argument Argument::for_subscriber(telco::Subscriber subscriber) {
  return format_text(FMT_COMPILE("{{{}}}"), subscriber.get_imsi());
}

Argument Argument::for_session(telco::Subscriber subscriber, std::int64_t session_id) {
  return format_text(FMT_COMPILE("{{{}}}{}"), subscriber.get_imsi(), session_id);
}

Keyspace::Keyspace(std::uint32_t subscriber_count, std::vector<std::uint16_t> primary_ports)
    : population_(subscriber_count), ports_(std::move(primary_ports)), shards_(subscriber_count) {
  const auto find_shard = [&](std::string_view hash_tag) -> std::uint8_t {
    return compute_slot(hash_tag) * ports_.size() / kValkeySlotCount;
  };
  for (telco::Subscriber subscriber; subscriber.index < subscriber_count; ++subscriber.index) {
    shards_[subscriber.index] = {find_shard(Argument::for_number(subscriber.get_imsi())),
                                 find_shard(subscriber.get_msisdn().get_view())};
  }
}

Status Keyspace::load_shard(std::size_t shard_index) const {
  constexpr int kPipelineDepth = 256;
  TESSDB_ASSIGN_OR_RETURN(connection, Connection::open(ports_[shard_index]));
  Random random(generate_unique_number());
  int command_count = 0;
  for (std::uint32_t index = 0; index < population_.get_subscriber_count(); ++index) {
    const telco::Subscriber subscriber = population_.get_by_index(index);
    if (get_imsi_shard(subscriber) == shard_index) {
      connection.add_command({"HSET", Argument::for_subscriber(subscriber), "b",
                              Argument::for_number(subscriber.get_initial_balance()), "u", "0", "r",
                              subscriber.get_forwarding_number().get_view(), "l",
                              subscriber.get_serving_node(0).get_view(), "p",
                              subscriber.generate_profile(random).get_view()});
      ++command_count;
    }
    if (get_msisdn_shard(subscriber) == shard_index) {
      connection.add_command(
          {"SET", subscriber.get_msisdn().get_view(), Argument::for_number(subscriber.get_imsi())});
      ++command_count;
    }
    if (command_count >= kPipelineDepth) {
      TESSDB_RETURN_IF_ERROR(complete_commands(connection, std::exchange(command_count, 0)));
    }
  }
  return complete_commands(connection, command_count);
}

}  // namespace tessdb::bench::valkey
