#include "testing/sim/tracer.h"

#include <spdlog/spdlog.h>

#include <boost/core/type_name.hpp>

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "engine/transaction/transaction_messages.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/local_messages.h"
#include "protocol/scan_messages.h"

namespace tessdb::sim {
namespace {

// Formats an aggregate as its fields in declaration order.
template <typename T>
std::string format_value(const T& value) {
  std::vector<std::string> parts;
  const auto add_part = [&parts](const auto& part) { parts.push_back(format_value(part)); };
  if constexpr (std::is_same_v<T, ByteView>) {
    return fmt::format("<{} bytes>", value.size());
  } else if constexpr (std::is_same_v<T, Incarnation> || std::is_same_v<T, ClusterId>) {
    return fmt::format("#{:04x}", value.value >> 48);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}us", value / 1us);
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(static_cast<int>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    return quote_excerpt(value, 200);
  } else if constexpr (fmt::is_formattable<T>::value) {
    return fmt::format("{}", value);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? format_value(*value) : "none";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    add_part(value.index());
    std::visit(add_part, value);
  } else if constexpr (requires { value.begin(); }) {
    std::for_each(value.begin(), value.end(), add_part);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, add_part);
  }
  return fmt::format("{{{}}}", fmt::join(parts, " "));
}

template <typename M>
bool format_message(const FrameEvent& event, std::string& text) {
  const std::optional<M> message = event.decode_as<M>();
  if (message) {
    const std::string name = boost::core::type_name<M>();
    text = name.substr(name.rfind(':') + 1) + format_value(*message);
  }
  return message.has_value();
}

template <typename... Messages>
std::string format_any_message(const FrameEvent& event) {
  std::string text = fmt::format("type {:#06x} <{} bytes>", static_cast<unsigned>(event.frame.type),
                                 event.frame.payload.size());
  std::ignore = (format_message<Messages>(event, text) || ...);
  return text;
}

void trace_frame(const FrameEvent& event) {
  const std::string text = format_any_message<
      Refusal, ExecuteRequest, ExecuteReply, HintRequest, HintReply, CatalogRequest, CatalogReply,
      SchemaChangeRequest, OutcomeRequest, OutcomeReply, OpenScanRequest, OpenScanReply,
      ScanPageRequest, ScanPageReply, ResumableScanPageRequest, ResumableScanPageReply,
      DigestRequest, DigestReply, SubscribeRequest, ViewNotification, EpochNotification,
      AdminRequest, AdminReply, InstallView, ServingUpdate, EpochUpdate, WorkerReport, LearnerHold,
      StreamRequest, CopyResumeRequest, StreamStart, LogBatch, CopyPiece, StreamProbe, StreamAck,
      LinkProbe, FetchRequest, FetchResponse, BackfillRequest, BackfillResponse, Heartbeat,
      ChosenView, ProvisionalView, WatermarkConfirmation, VoteRequest, ViewVote, WorkerHeartbeat,
      WorkerSuspicions, WorkerFence, EpochAnnouncement, EpochReport, ParticipantRequest, Vote,
      Resolution, CommitAcknowledgement, ResolutionRequest, Handoff, CommitStatusRequest,
      CommitStatusReply, DiscardNotice>(event);
  spdlog::trace("<- {} {}", format_endpoint(event.sender), text);
}

constexpr std::array kLogLevels = {spdlog::level::off, spdlog::level::info, spdlog::level::debug,
                                   spdlog::level::trace};

}  // namespace

Tracer::Tracer(Simulation& simulation, TraceLevel level)
    : log_capture_(simulation, kLogLevels[static_cast<std::size_t>(level)]) {
  if (level == TraceLevel::kMessages) {
    simulation.add_observer(trace_frame);
  }
}

}  // namespace tessdb::sim
