#include "common/ids.h"

#include <charconv>

#include "common/errors.h"

namespace tessdb {
namespace {

// Removes an integer and the `separator` that follows it from the front of `text`.
template <typename Integer>
bool consume_integer(std::string_view& text, Integer& value, std::string_view separator,
                     int base = 10) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  text.remove_prefix(end - text.data());
  if (error != std::errc() || !text.starts_with(separator)) {
    return false;
  }
  text.remove_prefix(separator.size());
  return true;
}

bool consume_epoch(std::string_view& text, Epoch& epoch, std::string_view separator) {
  return consume_integer(text, epoch.generation, ".") &&
         consume_integer(text, epoch.number, separator);
}

}  // namespace

std::string to_string(Epoch epoch) { return fmt::format("{}.{}", epoch.generation, epoch.number); }

Result<Epoch> parse_epoch(std::string_view text) {
  Epoch epoch;
  std::string_view remainder = text;
  if (consume_epoch(remainder, epoch, "") && remainder.empty()) {
    return epoch;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "epoch is {}; expected GENERATION.NUMBER, such as 1.250", quote_excerpt(text));
}

std::string to_string(const TransactionId& id) {
  return fmt::format("{}-{:016x}-{}-{}", id.session.opening_epoch, id.session.nonce, id.home,
                     id.sequence);
}

Result<TransactionId> parse_transaction_id(std::string_view text) {
  TransactionId id;
  std::string_view remainder = text;
  if (consume_epoch(remainder, id.session.opening_epoch, "-") &&
      consume_integer(remainder, id.session.nonce, "-", 16) &&
      consume_integer(remainder, id.home.value, "-") &&
      consume_integer(remainder, id.sequence, "") && remainder.empty()) {
    return id;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "transaction ID is {}; expected EPOCH-NONCE-HOME-SEQUENCE, such as "
                    "1.250-9f3c5a7e01b2d468-3-17",
                    quote_excerpt(text));
}

std::string get_process_name(NodeId id) {
  return id == kArbitratorId ? "the arbitrator" : fmt::format("node {}", id);
}

}  // namespace tessdb
