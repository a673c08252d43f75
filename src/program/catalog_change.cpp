#include "program/catalog_change.h"

#include <fmt/format.h>

namespace tessdb {
namespace {

struct ChangeDescriber {
  std::string operator()(const CreateTable& change) const {
    return fmt::format("create table {:.200?}", change.schema.name);
  }
  std::string operator()(const DropTable& change) const {
    return fmt::format("drop table {:.200?}", change.table);
  }
  std::string operator()(const AddColumn& change) const {
    return fmt::format("add column {:.200?} to table {:.200?}", change.column.name, change.table);
  }
  std::string operator()(const CreateIndex& change) const {
    return fmt::format("create index {:.200?} of table {:.200?}", change.index.name, change.table);
  }
  std::string operator()(const AddUniqueKey& change) const {
    return fmt::format("add unique key {:.200?} to table {:.200?}", change.key.name, change.table);
  }
  std::string operator()(const FinishIndex& change) const {
    return fmt::format("finish index {:.200?} of table {:.200?}", change.name, change.table);
  }
  std::string operator()(const DropIndex& change) const {
    return fmt::format("drop index {:.200?} of table {:.200?}", change.name, change.table);
  }
  std::string operator()(const TruncateTable& change) const {
    return fmt::format("truncate table {:.200?}", change.table);
  }
  std::string operator()(const FinishRestore& change) const {
    return fmt::format("finish restore {:016x}", change.restore_id);
  }
  std::string operator()(const ReplaceTables& change) const {
    std::string names;
    for (const TableReplacement& replacement : change.replacements) {
      names += fmt::format(" {:.200?}", replacement.table);
    }
    return fmt::format("replace or drop tables{:.1000}", names);
  }
};

}  // namespace

std::string describe_change(const CatalogChange& change) {
  return std::visit(ChangeDescriber(), change);
}

}  // namespace tessdb
