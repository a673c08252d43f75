#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

TEST(WorkLimitsTest, RefusesAProgramBeforeDecodingTooManyNodes) {
  Buffer encoded;
  const std::size_t operation_count = kMaxProgramMemory / sizeof(Operation) + 1;
  encode_varint(encoded, operation_count);
  encoded.append(std::string(operation_count, '\0'));
  EXPECT_EQ(compile_program(encoded.get_view(), Catalog()).get_code(), ErrorCode::kLimitExceeded);
}

TEST(WorkLimitsTest, ChargesForTheRowsThatAWriteCopies) {
  constexpr std::size_t kDataSize = 250 * kKiB;
  TestDatabase database(1);
  ASSERT_TRUE(database
                  .change_catalog(CreateTable{{.name = "file",
                                               .columns = {{"owner"},
                                                           {"id"},
                                                           {"tag", ValueType::kText},
                                                           {"data", ValueType::kText}},
                                               .primary_key = {"owner", "id"},
                                               .partition_key = {"owner"}}})
                  .is_ok());
  for (std::size_t id = 0; id <= 16 * kMaxEvaluationStepCount / kDataSize; ++id) {
    Program insert;
    insert.insert("file", {1, id}).set("tag", "a").set("data", std::string(kDataSize, 'd'));
    ASSERT_TRUE(database.commit(insert).is_ok());
  }
  Program overwrite, resize, erase;
  overwrite.update("file", by_prefix({1})).set("tag", "b");
  resize.update("file", by_prefix({1})).set("tag", "longer");
  erase.erase("file", by_prefix({1}));
  EXPECT_EQ(database.commit(overwrite).get_code(), ErrorCode::kOk);
  EXPECT_EQ(database.commit(resize).get_code(), ErrorCode::kLimitExceeded);
  EXPECT_EQ(database.commit(erase).get_code(), ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace tessdb
