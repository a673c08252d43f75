#pragma once

#include <string>

#include "benchmarks/load_generator/random.h"

namespace tessdb::bench {

// kGranted is the sum of the grants of an owner's open sessions.
enum class Account : std::uint8_t { kBalance, kReserved, kSpent, kGranted };

// A linear checksum of all accounts: the sum of each amount times a pseudo-random odd weight of its
// owner and account, modulo 2^64. The checksum of the database changes by the checksum of the
// committed transactions, so a lost, repeated or misdirected amount shows without per-row memory.
class Ledger {
 public:
  void add_amount(std::int64_t owner, Account account, std::int64_t amount) {
    Random weights(static_cast<std::uint64_t>(owner) * 4 + static_cast<std::uint64_t>(account));
    checksum_ += (weights.generate_bits() | 1) * amount;
  }

  // Moves `amount` from the balance to a session's grant.
  void add_grant(std::int64_t owner, std::int64_t amount) {
    add_amount(owner, Account::kBalance, -amount);
    add_amount(owner, Account::kReserved, amount);
    add_amount(owner, Account::kGranted, amount);
  }
  void add_charge(std::int64_t owner, std::int64_t amount) {
    add_amount(owner, Account::kBalance, -amount);
    add_amount(owner, Account::kSpent, amount);
  }

  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

 private:
  std::uint64_t checksum_ = 0;
};

// Where a workload keeps its money.
struct MoneyTables {
  std::string owner_table;    // Has `owner_column`, balance, reserved and spent.
  std::string session_table;  // Has `owner_column` and granted.
  std::string owner_column;
  std::string ledger_table;  // For SharedLedger.
};

}  // namespace tessdb::bench
