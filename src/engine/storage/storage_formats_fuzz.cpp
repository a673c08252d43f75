// The first byte selects a decoder: write set, snapshot piece, results, catalog or catalog change.

#include "engine/storage/row_prefetcher.h"
#include "engine/storage/table_scan.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

const Catalog& get_test_catalog() {
  static const Catalog kCatalog = [] {
    TestDatabase database;
    create_test_tables(database);
    return database.get_catalog();
  }();
  return kCatalog;
}

void read_all_rows(const RowStore& store) {
  for (const auto& [name, table] : store.get_catalog().get_tables()) {
    Program program;
    program.scan(name).returning_all_columns();
    const auto scan =
        TableScan::create(store, *compile_program(program, store.get_catalog()), {}, 0);
    Buffer page;
    TESSDB_CHECK((*scan)->read_page(page, kMiB).is_ok());
    TESSDB_CHECK(ResultSet().parse(page.get_view()).is_ok());
  }
}

void check_write_set(ByteView input) {
  RowStore store;
  store.set_catalog(get_test_catalog());
  Buffer undo;
  RowPrefetcher prefetcher;
  prefetcher.add_writes(store, input);
  prefetcher.prefetch_all();
  store.apply(input, 1, &undo);
  read_all_rows(store);
  is_read_changed({TableId{1}, true}, input);
  store.revert(undo.get_view());
  TESSDB_CHECK(store.get_row_count() == 0 && store.get_logical_bytes() == 0);
}

void check_piece(ByteView input) {
  RowStore store;
  store.set_catalog(get_test_catalog());
  if (store.install_piece(input).is_ok()) {
    read_all_rows(store);
  }
}

void check_results(ByteView input) {
  ResultSet results;
  TESSDB_CHECK(results.parse(input).is_ok() || results.size() == 0);
  for (const OperationResult& result : results) {
    TESSDB_CHECK(result.get_rows().size() == result.get_row_count());
  }
}

void check_round_trip(const Catalog& catalog) {
  const std::optional<Catalog> copy = decode<Catalog>(encode_to_string(catalog));
  TESSDB_CHECK(copy && copy->get_fingerprint() == catalog.get_fingerprint());
  RowStore().set_catalog(catalog);
}

void check_catalog(ByteView input) {
  if (const auto catalog = decode<Catalog>(input)) {
    check_round_trip(*catalog);
  }
}

void check_catalog_change(ByteView input) {
  const auto catalog = get_test_catalog().apply_change(Decoder(input).read<CatalogChange>());
  if (catalog.is_ok()) {
    check_round_trip(*catalog);
  }
}

}  // namespace
}  // namespace tessdb

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  constexpr std::array kChecks = {check_write_set, check_piece, check_results, check_catalog,
                                  check_catalog_change};
  if (size > 0) {
    kChecks[static_cast<std::uint8_t>(data[0]) % kChecks.size()]({data + 1, size - 1});
  }
  return 0;
}
