#include "benchmarks/bench/telco/ledger.h"

namespace tessdb::bench::telco {

void add_transaction(Ledger& ledger, const Request& request, std::int64_t amount) {
  const std::int64_t imsi = request.subscriber.get_imsi();
  switch (request.type) {
    case TransactionType::kReserveCredit:
      ledger.add_grant(imsi, amount);
      break;
    case TransactionType::kSettleCall:
      ledger.add_grant(imsi, -request.granted);
      ledger.add_charge(imsi, std::min<std::int64_t>(amount, request.granted));
      break;
    case TransactionType::kTransferCredit:
      ledger.add_amount(imsi, Account::kBalance, -amount);
      ledger.add_amount(request.second_subscriber.get_imsi(), Account::kBalance, amount);
      break;
    case TransactionType::kHotDebit:
    case TransactionType::kHotDebitInsert:
      ledger.add_charge(imsi, amount);
      break;
    default:
      break;
  }
}

}  // namespace tessdb::bench::telco
