#include "testing/sim_kernel/log_capture.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>

namespace tessdb::sim {
namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const Simulation& simulation) : simulation_(simulation) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Thread* thread = simulation_.get_running_thread();
    if (thread != nullptr && thread->is_stopped()) {
      return;
    }
    const std::chrono::duration<double> time = simulation_.get_time().time_since_epoch();
    fmt::print("{:10.6f} {:<12} {}\n", time.count(),
               thread == nullptr ? "simulator" : format_endpoint(thread->get_endpoint()),
               message.payload);
  }

  void flush_() override { std::fflush(stdout); }

  const Simulation& simulation_;
};

}  // namespace

std::string format_endpoint(Endpoint endpoint) {
  if (endpoint.node >= kFirstClientHost) {
    return fmt::format("client{}", endpoint.node.value - kFirstClientHost.value);
  }
  if (endpoint.actor_index == kControlActor) {
    return fmt::format("n{}.control", endpoint.node);
  }
  if (is_multiplexer_actor(endpoint.actor_index)) {
    return fmt::format("n{}.multiplexer", endpoint.node);
  }
  return endpoint.actor_index < kFirstDiskActor
             ? fmt::format("n{}.w{}", endpoint.node, endpoint.actor_index - kFirstWorkerActor)
             : fmt::format("n{}.disk{}", endpoint.node, endpoint.actor_index - kFirstDiskActor);
}

LogCapture::LogCapture(const Simulation& simulation, spdlog::level::level_enum level)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation",
                                                 std::make_shared<SimulatedTimeSink>(simulation));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

LogCapture::~LogCapture() { spdlog::set_default_logger(previous_logger_); }

}  // namespace tessdb::sim
