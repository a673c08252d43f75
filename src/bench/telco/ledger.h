#pragma once

#include "bench/telco/request_generator.h"

namespace tessdb::bench::telco {

enum class Account : std::uint8_t { kBalance, kReserved, kSpent, kGranted };

// A linear checksum of all accounts: the sum of each amount times a pseudo-random odd weight of its
// subscriber and account, modulo 2^64. The checksum of the database changes by the checksum of the
// committed transactions, so a lost, repeated or misdirected amount shows without per-row memory.
class Ledger {
 public:
  void add_amount(std::int64_t imsi, Account account, std::int64_t amount) {
    Random weights(static_cast<std::uint64_t>(imsi) * 4 + static_cast<std::uint64_t>(account));
    checksum_ += (weights.generate_bits() | 1) * amount;
  }

  // Adds the changes of a committed transaction. For reserve_credit, `amount` is the grant;
  // otherwise it is request.amount.
  void add_transaction(const Request& request, std::int64_t amount);

  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

 private:
  std::uint64_t checksum_ = 0;
};

}  // namespace tessdb::bench::telco
