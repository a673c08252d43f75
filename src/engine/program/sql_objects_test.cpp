#include <gtest/gtest.h>

#include "engine/program/catalog.h"

namespace tessdb {
namespace {

TEST(SqlObjectsTest, ChangesAreConditionalAndSurviveEncoding) {
  const Catalog created =
      *Catalog().apply_change(ChangeSqlObjects{{{"g", "", "2"}, {"f", "", "1"}}});
  const Catalog decoded = decode<Catalog>(encode_to_string(created)).value();
  EXPECT_EQ(decoded.get_sql_objects(), (std::vector<SqlObject>{{"f", "1"}, {"g", "2"}}));
  EXPECT_EQ(decoded.get_fingerprint(), created.get_fingerprint());

  EXPECT_EQ(decoded.apply_change(ChangeSqlObjects{{{"f", "", "3"}}}).get_status().get_code(),
            ErrorCode::kConflict);
  const Catalog changed =
      *decoded.apply_change(ChangeSqlObjects{{{"f", "1", ""}, {"g", "2", "3"}}});
  EXPECT_EQ(changed.get_sql_objects(), (std::vector<SqlObject>{{"g", "3"}}));
  EXPECT_GT(changed.get_version(), decoded.get_version());
}

}  // namespace
}  // namespace tessdb
