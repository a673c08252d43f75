#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "tessdb/status.h"

namespace tessdb {

// An integer that converts to no other identifier type.
template <typename Tag, typename Integer>
struct StrongId {
  Integer value = 0;

  friend constexpr auto operator<=>(const StrongId&, const StrongId&) = default;
  friend constexpr std::size_t hash_value(StrongId id) { return id.value; }
};

using NodeId = StrongId<struct NodeIdTag, std::uint16_t>;            // Data nodes count from 1.
using GroupId = StrongId<struct GroupIdTag, std::uint16_t>;          // Counts from 0.
using PartitionId = StrongId<struct PartitionIdTag, std::uint16_t>;  // Counts from 0.
using TableId = StrongId<struct TableIdTag, std::uint32_t>;
using ColumnId = StrongId<struct ColumnIdTag, std::uint16_t>;
using SchemaVersion = StrongId<struct SchemaVersionTag, std::uint32_t>;

// The unit of durability. A new cluster starts at generation 1, and each cluster recovery starts
// the next generation. Numbers are consecutive within a generation, and the first one depends on
// the cluster.
struct Epoch {
  std::uint32_t generation = 0;
  std::uint64_t number = 0;

  friend constexpr auto operator<=>(const Epoch&, const Epoch&) = default;
};

// Returns "GENERATION.NUMBER".
std::string to_string(Epoch epoch);
Result<Epoch> parse_epoch(std::string_view text);

struct SessionId {
  Epoch opening_epoch;
  std::uint64_t nonce = 0;  // Random.

  friend constexpr auto operator<=>(const SessionId&, const SessionId&) = default;
  friend constexpr std::size_t hash_value(const SessionId& id) { return id.nonce; }
};

// Created by the client before it sends the transaction.
struct TransactionId {
  SessionId session;
  PartitionId home;
  std::uint32_t sequence = 0;  // Dense for each session and home.

  friend constexpr auto operator<=>(const TransactionId&, const TransactionId&) = default;
  friend constexpr std::size_t hash_value(const TransactionId& id) {
    return id.session.nonce + (std::uint64_t{id.home.value} << 32) + id.sequence;
  }
};

// Returns "EPOCH-NONCE-HOME-SEQUENCE", with the nonce in hexadecimal.
std::string to_string(const TransactionId& id);
Result<TransactionId> parse_transaction_id(std::string_view text);

}  // namespace tessdb
