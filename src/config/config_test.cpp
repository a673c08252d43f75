#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "config/config_file.h"
#include "config/quantity.h"
#include "config/text_file.h"

namespace tessdb {
namespace {

using ::testing::HasSubstr;

ClusterConfig make_config(std::uint16_t node_count = 4) {
  ClusterConfig config;
  for (std::uint16_t id = 0; id <= node_count; ++id) {
    config.processes.push_back({.id = {id},
                                .host = "127.0.0.1",
                                .port = static_cast<std::uint16_t>(7400 + 10 * id),
                                .data_directory = fmt::format("data{}", id)});
  }
  return config;
}

ClusterConfig make_config_with_domains(const std::vector<std::string>& domains) {
  ClusterConfig config = make_config(domains.size() - 1);
  for (ProcessConfig& process : config.processes) {
    process.failure_domain = domains[process.id.value];
  }
  return config;
}

std::string get_error(const ClusterConfig& config, const std::vector<std::string>& overrides = {}) {
  return parse_config(format_config(config), overrides).get_status().get_message();
}

TEST(ConfigTest, FormattedFileParsesToTheSameValues) {
  ClusterConfig config = make_config(6);
  config.defaults = {.replica_count = 3, .worker_count = 4};
  config.processes[6].worker_count = 2;
  config.assign_groups();
  config.defaults.partitions_per_worker = 5;
  config.topology.create_partitions(5);
  config.processes[2].metrics_port = 9000;
  config.processes[3].data_directory = "with \"quotes\" and \\";
  config.replication.retained_log_bytes = 3 * kMiB + 1;
  config.replication.retransmit_interval = 1500us;

  const Result<ClusterConfig> parsed = parse_config(format_config(config));

  ASSERT_TRUE(parsed.is_ok()) << parsed.get_status().get_message();
  EXPECT_EQ(parsed->topology, config.topology);
  EXPECT_EQ(parsed->replication.retained_log_bytes, 3 * kMiB + 1);
  EXPECT_EQ(parsed->replication.retransmit_interval, 1500us);
  EXPECT_EQ(format_config(*parsed), format_config(config));
}

TEST(ConfigTest, UncommentedDefaultsAreValid) {
  const std::string commented = format_config(make_config());
  std::string text = commented;
  for (std::size_t index = 0; (index = text.find("\n#", index)) != std::string::npos; ++index) {
    if (text[index + 2] != ' ') {
      text.erase(index + 1, 1);
    }
  }
  ASSERT_NE(text, commented);

  const Result<ClusterConfig> parsed = parse_config(text);

  ASSERT_TRUE(parsed.is_ok()) << parsed.get_status().get_message();
  EXPECT_EQ(format_config(*parsed), commented);
}

TEST(ConfigTest, OverridesNeedNoQuotes) {
  const std::vector<std::string> overrides = {"replication.retransmit_interval=1.5s",
                                              "replication.retained_log_bytes=2GB",
                                              "replication.copy_piece_bytes=4096"};

  const Result<ClusterConfig> parsed = parse_config(format_config(make_config()), overrides);

  ASSERT_TRUE(parsed.is_ok()) << parsed.get_status().get_message();
  EXPECT_EQ(parsed->replication.retransmit_interval, 1500ms);
  EXPECT_EQ(parsed->replication.retained_log_bytes, 2'000'000'000U);
  EXPECT_EQ(parsed->replication.copy_piece_bytes, 4096U);
}

TEST(ConfigTest, ErrorNamesKeyValueAndExpectation) {
  const std::pair<std::string, std::string> cases[] = {
      {"cluster.replica_count=4", "cluster.replica_count is 4; expected 2 or 3"},
      {"cluster.replica_count=3", "the node count is 4; expected a positive multiple"},
      {"cluster.replica_count=0", "cluster.replica_count is 0; expected an integer from 1"},
      {"cluster.worker_count=65", "cluster.worker_count is 65; expected at most 64"},
      {"cluster.worker_count=two", "cluster.worker_count is \"two\"; expected an integer"},
      {"arbitrator.port=70000", "arbitrator.port is 70000; expected an integer from 0 to 65535"},
      {"arbitrator.host=1", "arbitrator.host is 1; expected a string"},
      {"replication.retransmit_interval=5", "retransmit_interval is 5; expected a positive dur"},
      {"replication.retransmit_interval=0s", "is \"0s\"; expected a positive duration"},
      {"replication.copy_piece_bytes=-1", "copy_piece_bytes is -1; expected an integer from 1"},
      {"replication.piece=1", "unknown key replication.piece; expected one of: "},
      {"replica.piece=1", "unknown key replica; expected one of: cluster, "},
      {"worker_count=1.5", "setting is \"worker_count=1.5\"; expected table.key=value"},
  };
  for (const auto& [assignment, expected_message] : cases) {
    EXPECT_THAT(get_error(make_config(), {assignment}), HasSubstr(expected_message));
  }
}

TEST(ConfigTest, RejectsMalformedAndIncompleteFiles) {
  const std::string arbitrator = "[arbitrator]\nhost='localhost'\nport=1\ndata_directory='a'\n";
  const std::pair<std::string, std::string> cases[] = {
      {"\n[cluster", "line 2, column "},
      {"", "required key arbitrator is missing"},
      {arbitrator + "[node]\n", "node is not an array of tables"},
      {arbitrator + "[[node]]\nid=1\n", "line 5: required key node.host is missing"},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(parse_config(text).get_status().get_message(), HasSubstr(expected_message));
  }
}

TEST(ConfigTest, RejectsDuplicateNodeId) {
  ClusterConfig config = make_config();
  config.processes[3].id = {2};
  EXPECT_THAT(get_error(config), HasSubstr("node.id is 2; expected distinct values"));
}

TEST(ConfigTest, RejectsSharedPortOrDirectoryOnOneHostOnly) {
  ClusterConfig config = make_config();
  config.processes[2].port = 7411;
  EXPECT_THAT(get_error(config), HasSubstr("port 7411 on host 127.0.0.1 is used by node 1 and by"));
  config.processes[2].data_directory = "./data1/";
  EXPECT_THAT(get_error(config), HasSubstr("data_directory data1/ on host 127.0.0.1"));
  config.processes[2].host = "127.0.0.2";
  EXPECT_EQ(get_error(config), "");
}

TEST(ConfigTest, ValidatesFailureDomains) {
  EXPECT_EQ(get_error(make_config_with_domains({"c", "a", "b", "a", "b"})), "");
  EXPECT_THAT(get_error(make_config_with_domains({"c", "a", "b", "a", "a"})),
              HasSubstr("\"a\" for nodes 3 and 4; expected distinct domains"));
  EXPECT_THAT(get_error(make_config_with_domains({"b", "a", "b", "a", "b"})),
              HasSubstr("\"b\" for the arbitrator and node 2"));
  EXPECT_THAT(get_error(make_config_with_domains({"c", "a", "", "a", "b"})),
              HasSubstr("failure_domain of node 2 is missing"));
}

TEST(ConfigTest, LoadResolvesRelativePathsAndNamesTheFile) {
  const auto directory = std::filesystem::temp_directory_path();
  const auto path = directory / fmt::format("tessdb_config_test_{}.toml", getpid());
  ASSERT_TRUE(write_text_file(path, format_config(make_config())).is_ok());
  EXPECT_EQ(load_config(path)->processes[1].data_directory, (directory / "data1").string());

  ASSERT_TRUE(write_text_file(path, "").is_ok());
  EXPECT_THAT(load_config(path).get_status().get_message(), HasSubstr(path.string() + ": req"));

  std::filesystem::remove(path);
  EXPECT_EQ(load_config(path).get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(load_config(directory).get_code(), ErrorCode::kIoError);
}

TEST(QuantityTest, RejectsMissingUnitsNegativeNumbersAndOverflow) {
  for (const std::string_view text : {"", "5", "ms", "-1s", "1 week", "nans", "9999999999999d"}) {
    EXPECT_EQ(parse_duration(text), std::nullopt) << text;
  }
  EXPECT_EQ(parse_byte_count("8388608TiB"), std::nullopt);
  EXPECT_EQ(parse_byte_count("1.5 KiB"), 1536);
}

}  // namespace
}  // namespace tessdb
