#include "io/resolver.h"

#include <gmock/gmock.h>

#include <condition_variable>
#include <thread>

namespace tessdb {
namespace {

// Blocks each lookup until the test supplies its answer.
class MockNameService {
 public:
  Result<AddressList> wait_for_answer(const std::string& host) {
    std::unique_lock lock(mutex_);
    answer_added_.wait(lock, [&] { return answers_.contains(host); });
    return answers_.extract(host).mapped();
  }

  // Without `address`, the name does not exist.
  void add_answer(const std::string& host, const char* address) {
    const std::lock_guard lock(mutex_);
    answers_.emplace(host, address != nullptr
                               ? Result<AddressList>(AddressList{*parse_numeric_address(address)})
                               : Status(ErrorCode::kIoError, "unknown name"));
    answer_added_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable answer_added_;
  std::map<std::string, Result<AddressList>> answers_;
};

// Only the test advances the time.
class ResolverTest : public testing::Test {
 protected:
  std::optional<std::string> find_address(const std::string& host = "db1") {
    const auto result = resolver.find_address(host, now);
    if (!result) {
      return std::nullopt;
    }
    return result->is_ok() ? to_string((*result)->front()) : result->get_status().get_message();
  }

  std::string resolve_host(const char* address, const std::string& host = "db1") {
    service->add_answer(host, address);
    std::optional<std::string> result;
    while (!(result = find_address(host))) {
      std::this_thread::yield();
    }
    return *result;
  }

  void wait_for_late_answer(const char* address) {
    service->add_answer("db1", address);
    while (find_address() != fmt::format("{}:0", address)) {
      std::this_thread::yield();
    }
  }

  std::shared_ptr<MockNameService> service = std::make_shared<MockNameService>();
  Resolver resolver{std::bind_front(&MockNameService::wait_for_answer, service)};
  TimePoint now{1h};
};

TEST_F(ResolverTest, NeverReturnsAnOldAddressWhileTheServerAnswers) {
  EXPECT_EQ(resolve_host("192.0.2.1"), "192.0.2.1:0");
  EXPECT_EQ(find_address(), "192.0.2.1:0");
  now += 2 * Resolver::kMaxResultAge;
  EXPECT_EQ(resolve_host("192.0.2.2"), "192.0.2.2:0");
}

TEST_F(ResolverTest, KeepsTheAddressIfTheServerIsSilentOrFails) {
  resolve_host("192.0.2.1");
  now += 1min;
  EXPECT_EQ(resolve_host(nullptr), "192.0.2.1:0");
  now += 1min;
  EXPECT_EQ(find_address(), std::nullopt);
  now += Resolver::kMaxRefreshWait;
  EXPECT_EQ(find_address(), "192.0.2.1:0");
  wait_for_late_answer("192.0.2.2");
}

TEST_F(ResolverTest, ReportsAnUnknownName) { EXPECT_EQ(resolve_host(nullptr), "unknown name"); }

TEST_F(ResolverTest, SlowLookupContinuesAndDelaysNoOther) {
  EXPECT_EQ(find_address(), std::nullopt);
  EXPECT_EQ(resolve_host("192.0.2.2", "db2"), "192.0.2.2:0");
  now += 1min;
  EXPECT_EQ(find_address(), std::nullopt);
  wait_for_late_answer("192.0.2.1");
}

}  // namespace
}  // namespace tessdb
