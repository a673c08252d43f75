#include "engine/storage/row_validator.h"

namespace tessdb {
namespace {

RowValidatorFactory row_validator_factory = nullptr;

}  // namespace

void set_row_validator_factory(RowValidatorFactory factory) { row_validator_factory = factory; }

RowValidator* RowValidatorCache::find_validator(const Catalog& catalog, const Table& table) {
  if (std::exchange(catalog_fingerprint_, catalog.get_fingerprint()) != catalog.get_fingerprint()) {
    validators_.clear();
  }
  std::unique_ptr<RowValidator>& validator = validators_[table.id];
  if (!validator && row_validator_factory != nullptr) {
    validator = row_validator_factory(catalog, table);
  }
  return validator.get();
}

}  // namespace tessdb
