#include "engine/program/catalog_change.h"

#include <fmt/format.h>

#include "common/user_text.h"

namespace tessdb {
namespace {

std::string quote_name(std::string_view name) { return quote_excerpt(name, 200); }

struct ChangeDescriber {
  std::string operator()(const CreateTable& change) const {
    return fmt::format("create table {}", quote_name(change.schema.name));
  }
  std::string operator()(const DropTable& change) const {
    return fmt::format("drop table {}", quote_name(change.table));
  }
  std::string operator()(const AddColumn& change) const {
    return fmt::format("add column {} to table {}", quote_name(change.column.name),
                       quote_name(change.table));
  }
  std::string operator()(const CreateIndex& change) const {
    return fmt::format("create index {} of table {}", quote_name(change.index.name),
                       quote_name(change.table));
  }
  std::string operator()(const AddUniqueKey& change) const {
    return fmt::format("add unique key {} to table {}", quote_name(change.key.name),
                       quote_name(change.table));
  }
  std::string operator()(const FinishIndex& change) const {
    return fmt::format("finish index {} of table {}", quote_name(change.name),
                       quote_name(change.table));
  }
  std::string operator()(const DropIndex& change) const {
    return fmt::format("drop index {} of table {}", quote_name(change.name),
                       quote_name(change.table));
  }
  std::string operator()(const TruncateTable& change) const {
    return fmt::format("truncate table {}", quote_name(change.table));
  }
  std::string operator()(const FinishRestore& change) const {
    return fmt::format("finish restore {:016x}", change.restore_id);
  }
  std::string operator()(const FinishCharMigration& change) const {
    return fmt::format("finish the char migration of table {}", quote_name(change.table));
  }
  std::string operator()(const ChangeCheck& change) const {
    return fmt::format("change check {} of table {}", quote_name(change.check.name),
                       quote_name(change.table));
  }
  std::string operator()(const ChangeSqlObjects& change) const {
    std::string names;
    for (const SqlObjectChange& object : change.changes) {
      names += fmt::format(" {}", quote_name(object.name));
    }
    return fmt::format("create, replace or drop SQL objects{}", names);
  }
  std::string operator()(const ReplaceTables& change) const {
    std::string names;
    for (const TableReplacement& replacement : change.replacements) {
      names += fmt::format(" {}", quote_name(replacement.table));
    }
    return fmt::format("replace or drop tables{}", names);
  }
};

}  // namespace

bool has_same_definition(const IndexSchema& left, const IndexSchema& right) {
  return left.name == right.name && left.columns == right.columns &&
         encode_to_string(left.predicate) == encode_to_string(right.predicate);
}

bool has_same_definition(const UniqueKeySchema& left, const UniqueKeySchema& right) {
  return left.name == right.name && left.columns == right.columns &&
         left.is_primary == right.is_primary;
}

std::string describe_change(const CatalogChange& change) {
  return std::visit(ChangeDescriber(), change);
}

}  // namespace tessdb
