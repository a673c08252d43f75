#include "bench/telco/ledger.h"

namespace tessdb::bench::telco {

void Ledger::add_transaction(const Request& request, std::int64_t amount) {
  const std::int64_t imsi = request.subscriber.get_imsi();
  switch (request.type) {
    case TransactionType::kReserveCredit:
      add_amount(imsi, Account::kBalance, -amount);
      add_amount(imsi, Account::kReserved, amount);
      add_amount(imsi, Account::kGranted, amount);
      break;
    case TransactionType::kSettleCall: {
      const std::int64_t used = std::min<std::int64_t>(amount, request.granted);
      add_amount(imsi, Account::kGranted, -request.granted);
      add_amount(imsi, Account::kReserved, -request.granted);
      add_amount(imsi, Account::kSpent, used);
      add_amount(imsi, Account::kBalance, request.granted - used);
      break;
    }
    case TransactionType::kTransferCredit:
      add_amount(imsi, Account::kBalance, -amount);
      add_amount(request.second_subscriber.get_imsi(), Account::kBalance, amount);
      break;
    case TransactionType::kHotDebit:
    case TransactionType::kHotDebitInsert:
      add_amount(imsi, Account::kBalance, -amount);
      add_amount(imsi, Account::kSpent, amount);
      break;
    default:
      break;
  }
}

}  // namespace tessdb::bench::telco
