#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

std::int64_t read_account_version(AccountCluster& cluster, std::int64_t key) {
  Program program;
  program.read("account", {key}).returning_version();
  ResultSet results;
  TESSDB_CHECK(
      results.parse(cluster.get_answer(cluster.send_program(program)).results.bytes).is_ok());
  return results[0].get_version();
}

TEST(TruncatedVersionTest, VersionsRiseAndNeverRepeatAcrossTruncations) {
  AccountCluster cluster;
  std::map<std::int64_t, std::int64_t> written_versions;
  std::set<std::int64_t> seen_versions;
  for (int round = 0; round < 3; ++round) {
    for (std::int64_t key = 100; key < 120; ++key) {
      EXPECT_TRUE(seen_versions.insert(read_account_version(cluster, key)).second);
      cluster.send_program(make_insert(key, round));
      const std::int64_t version = read_account_version(cluster, key);
      EXPECT_TRUE(seen_versions.insert(version).second);
      EXPECT_GT(version, std::exchange(written_versions[key], version));
    }
    const RequestId truncation = cluster.send_schema_change(TruncateTable{"account"});
    cluster.run_for(1s);
    ASSERT_EQ(cluster.find_code(truncation), ErrorCode::kOk);
    const Catalog& catalog = cluster.get_state({0}).get_catalog();
    EXPECT_EQ(decode<Catalog>(encode_to_string(catalog)).value().get_fingerprint(),
              catalog.get_fingerprint());
  }
}

// The replicas of a cluster that is being upgraded must have equal catalogs.
TEST(TruncatedVersionTest, TruncationOfAnEarlierVersionKeepsTheEarlierEncoding) {
  const Catalog catalog = *Catalog().apply_change(CreateTable{make_account_schema()});
  const std::string change = encode_to_string(CatalogChange(TruncateTable{"account"}));
  const auto count_bytes = [&](const std::string& logged_change) {
    return encode_to_string(*catalog.replay_logged_change(logged_change)).size();
  };
  const std::size_t size = encode_to_string(catalog).size();
  EXPECT_EQ(count_bytes(encode_logged_change(change, 1)), size);
  EXPECT_EQ(count_bytes(encode_logged_change(change, 1, std::vector<CatalogChange>())),
            size + sizeof(TableId));
}

}  // namespace
}  // namespace tessdb::transaction_testing
