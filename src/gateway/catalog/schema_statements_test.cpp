#include "gateway/catalog/schema_statements.h"

#include <gtest/gtest.h>

namespace tessdb::gateway {
namespace {

// The table t has one unique key on its column imsi.
CatalogChange translate_with_key(const std::string& sql, const std::string& name, bool is_ready) {
  SchemaCache schema;
  const TableSchema table{
      .name = "t",
      .columns = {{"id"}, {"imsi"}},
      .primary_key = {"id"},
      .unique_keys = {{.name = name, .columns = {"imsi"}, .is_ready = is_ready}}};
  schema.update_tables({{1}, {table}, {0}});
  return translate_definition(ParseTree(sql).get_statements()[0], schema, {}).change.value();
}

TEST(SchemaStatementsTest, UnnamedKeyResumesOnlyAnUnfinishedBuild) {
  for (const bool is_ready : {false, true}) {
    const CatalogChange change =
        translate_with_key("ALTER TABLE t ADD UNIQUE (imsi)", "t_imsi_key", is_ready);
    EXPECT_EQ(std::get<AddUniqueKey>(change).key.name, is_ready ? "t_imsi_key1" : "t_imsi_key");
  }
}

TEST(SchemaStatementsTest, DropsAnIndexWhoseNameExceedsAnIdentifier) {
  const std::string name(80, 'x');
  EXPECT_EQ(std::get<DropIndex>(translate_with_key("DROP INDEX " + name, name, true)).name, name);
}

}  // namespace
}  // namespace tessdb::gateway
