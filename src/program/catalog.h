#pragma once

#include <map>
#include <memory>
#include <string>
#include <variant>

#include "program/codecs.h"
#include "program/table.h"

namespace tessdb {

struct CreateTable {
  TableSchema schema;
};

struct DropTable {
  std::string table;
};

// Existing rows are not rewritten: they read as the column's default.
struct AddColumn {
  std::string table;
  ColumnSchema column;
};

using CatalogChange = std::variant<CreateTable, DropTable, AddColumn>;

// The tables at one schema version. Immutable, thread-safe and cheap to copy (one shared_ptr).
// The default value is the empty catalog, at version 0.
class Catalog {
 public:
  using TableMap = std::map<std::string, std::shared_ptr<const Table>, std::less<>>;

  [[nodiscard]] SchemaVersion get_version() const { return version_; }
  // Distinguishes catalogs of the same version, which arise when a change is undone.
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  // All IDs below this one are or were in use.
  [[nodiscard]] TableId get_next_table_id() const { return next_table_id_; }
  // Excludes the hidden tables.
  [[nodiscard]] const TableMap& get_tables() const;
  // Fails with kUnknownTable. The table lives as long as any copy of this catalog.
  [[nodiscard]] Result<const Table*> find_table(std::string_view name) const;

  // Returns the catalog of the next version, or the reason why `change` is invalid. Deterministic.
  [[nodiscard]] Result<Catalog> apply_change(const CatalogChange& change) const;

 private:
  friend struct Codec<Catalog>;

  void update_fingerprint();

  SchemaVersion version_;
  std::uint64_t fingerprint_ = 0;
  TableId next_table_id_{1};
  std::shared_ptr<const TableMap> tables_;
};

template <>
struct Codec<Catalog> {
  static void write(Buffer& output, const Catalog& catalog);
  static void read(Decoder& input, Catalog& catalog);
};

}  // namespace tessdb
