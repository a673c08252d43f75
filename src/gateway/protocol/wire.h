#pragma once

// The building blocks of PostgreSQL's frontend/backend protocol, version 3.0.

#include <boost/endian/conversion.hpp>

#include "common/buffer.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {

// Reads the fields of one message. Throws SqlError if the message is too short.
class WireReader {
 public:
  explicit WireReader(ByteView payload) : remainder_(payload) {}

  ByteView read_bytes(std::size_t count) {
    if (count > remainder_.size()) {
      throw SqlError(sqlstate::kProtocolViolation, "insufficient data left in message");
    }
    return std::exchange(remainder_, remainder_.substr(count)).substr(0, count);
  }
  template <typename Integer>
  Integer read_integer() {
    return boost::endian::big_to_native(
        load_unaligned<Integer>(read_bytes(sizeof(Integer)).data()));
  }
  // Reads up to a zero byte, which it skips.
  std::string_view read_string() {
    const std::string_view string = read_bytes(remainder_.find('\0'));
    remainder_.remove_prefix(1);
    return string;
  }
  [[nodiscard]] ByteView get_remainder() const { return remainder_; }

  void expect_end() const {
    if (!remainder_.empty()) {
      throw SqlError(sqlstate::kProtocolViolation, "message has {} excess bytes",
                     remainder_.size());
    }
  }

 private:
  ByteView remainder_;
};

template <typename Integer>
void append_integer(Buffer& output, std::type_identity_t<Integer> value) {
  store_unaligned(output.extend(sizeof(value)), boost::endian::native_to_big(value));
}

// Appends one message. The destructor fills in its length, or removes it during an exception.
class WireMessage {
 public:
  WireMessage(Buffer& output, char type) : output_(output), offset_(output.size()) {
    *output_.extend(1 + sizeof(std::uint32_t)) = type;
  }
  WireMessage(const WireMessage&) = delete;
  ~WireMessage() {
    const auto length = static_cast<std::uint32_t>(output_.size() - offset_ - 1);
    store_unaligned(output_.data() + offset_ + 1, boost::endian::native_to_big(length));
    if (std::uncaught_exceptions() > 0) {
      output_.truncate(offset_);
    }
  }

  template <typename Integer>
  WireMessage& add_integer(std::type_identity_t<Integer> value) {
    append_integer<Integer>(output_, value);
    return *this;
  }
  WireMessage& add_bytes(ByteView bytes) {
    output_.append(bytes);
    return *this;
  }
  WireMessage& add_string(std::string_view string) {
    return add_bytes(string.substr(0, string.find('\0'))).add_integer<std::uint8_t>(0);
  }

 private:
  Buffer& output_;
  std::size_t offset_;
};

// The type bytes of the messages that the gateway sends.
namespace backend {
inline constexpr char kParseComplete = '1', kBindComplete = '2', kCloseComplete = '3',
                      kCommandComplete = 'C', kDataRow = 'D', kErrorResponse = 'E',
                      kCopyInResponse = 'G', kCopyOutResponse = 'H', kEmptyQueryResponse = 'I',
                      kBackendKeyData = 'K', kNoticeResponse = 'N', kAuthentication = 'R',
                      kParameterStatus = 'S', kRowDescription = 'T', kReadyForQuery = 'Z',
                      kCopyDone = 'c', kCopyData = 'd', kNoData = 'n', kPortalSuspended = 's',
                      kParameterDescription = 't', kNegotiateProtocolVersion = 'v';
}  // namespace backend

// The type bytes of the messages that it receives.
namespace frontend {
inline constexpr char kBind = 'B', kClose = 'C', kDescribe = 'D', kExecute = 'E',
                      kFunctionCall = 'F', kFlush = 'H', kParse = 'P', kQuery = 'Q', kSync = 'S',
                      kTerminate = 'X', kCopyDone = 'c', kCopyData = 'd', kCopyFail = 'f',
                      kSaslResponse = 'p';
}  // namespace frontend

// `severity` is "FATAL", "ERROR", "WARNING" or "NOTICE".
inline void append_report(Buffer& output, std::string_view severity, const SqlError& error) {
  const bool is_error = severity == "ERROR" || severity == "FATAL";
  WireMessage message(output, is_error ? backend::kErrorResponse : backend::kNoticeResponse);
  const std::string position = error.position > 0 ? std::to_string(error.position) : "";
  const std::pair<char, std::string_view> fields[] = {
      {'S', severity},     {'V', severity},   {'C', error.code}, {'M', error.what()},
      {'D', error.detail}, {'H', error.hint}, {'P', position},   {'R', error.routine}};
  for (const auto& [type, text] : fields) {
    if (!text.empty()) {
      message.add_integer<char>(type).add_string(text);
    }
  }
  message.add_integer<char>(0);
}

}  // namespace tessdb::gateway
