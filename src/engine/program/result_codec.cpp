#include "engine/program/result_codec.h"

#include "engine/program/codecs.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

Decoder open_values(ByteView fingerprint) {
  Decoder decoder(fingerprint);
  decoder.read_varint();
  decoder.read_varint();
  return decoder;
}

}  // namespace

bool ResultCodec::parse_result(Decoder& decoder, OperationResult& result) {
  const auto flags = decoder.read<std::uint8_t>();
  result.is_skipped_ = (flags & kSkippedFlag) != 0;
  result.is_return_ = (flags & kReturnFlag) != 0;
  result.version_ = (flags & kVersionFlag) != 0 ? decoder.read<std::int64_t>() : 0;
  result.fingerprint_ = decoder.read<ByteView>();
  return parse_fingerprint(result);
}

[[gnu::flatten]] bool ResultCodec::parse_results(ByteView encoded,
                                                 std::vector<OperationResult>& results) {
  Decoder decoder(encoded);
  while (!decoder.get_remainder().empty()) {
    const std::uint64_t operation_index = decoder.read_varint();
    if (operation_index >= kMaxOperationCount + kMaxValidationCount) {
      return false;
    }
    while (results.size() <= operation_index) {
      results.emplace_back();
    }
    if (!parse_result(decoder, results[operation_index])) {
      return false;
    }
  }
  return true;
}

Buffer ResultCodec::renumber_results(ByteView encoded, std::span<const std::uint32_t> new_indexes) {
  Buffer output;
  for (Decoder decoder(encoded); !decoder.get_remainder().empty();) {
    encode_varint(output, new_indexes[decoder.read_varint()]);
    const auto flags = decoder.read<std::uint8_t>();
    encode(output, flags);
    if ((flags & kVersionFlag) != 0) {
      encode(output, decoder.read<std::uint64_t>());
    }
    encode(output, decoder.read<ByteView>());
  }
  return output;
}

bool ResultCodec::parse_fingerprint(OperationResult& result) {
  Decoder decoder(result.fingerprint_);
  const std::uint64_t row_count = decoder.read_varint();
  const std::uint64_t value_count = decoder.read_varint();
  if (row_count > (value_count == 0 ? UINT32_MAX : kMaxExaminedRowCount) ||
      value_count > kMaxReturnedValueCount) {
    return false;
  }
  result.row_count_ = row_count;
  result.value_count_ = value_count;
  for (std::uint64_t count = row_count * value_count; count > 0 && decoder.is_ok(); --count) {
    decoder.read<ValueView>();
  }
  return decoder.is_complete();
}

[[gnu::flatten]] ValueView OperationResult::get_value(std::size_t value_index) const {
  ValueView value;
  if (has_row() && value_index < value_count_) {
    Decoder decoder = open_values(fingerprint_);
    for (std::size_t index = 0; index <= value_index; ++index) {
      decoder.read_into(value);
    }
  }
  return value;
}

std::vector<ResultRow> OperationResult::get_rows() const {
  Decoder decoder = open_values(fingerprint_);
  std::vector<ResultRow> rows(row_count_, ResultRow(value_count_));
  for (ResultRow& row : rows) {
    std::generate(row.begin(), row.end(), [&] { return decoder.read<ValueView>(); });
  }
  return rows;
}

[[gnu::flatten]] void ResultCodec::read_values(const OperationResult& result,
                                               std::span<ValueView> values) {
  Decoder decoder = open_values(result.fingerprint_);
  std::generate(values.begin(), values.end(), [&] { return decoder.read<ValueView>(); });
}

void OperationResult::read_values(std::vector<ValueView>& values) const {
  values.resize(std::size_t{row_count_} * value_count_);
  ResultCodec::read_values(*this, values);
}

Status ResultSet::parse(std::string_view encoded) {
  results_.clear();
  if (!ResultCodec::parse_results(encoded, results_)) {
    results_.clear();
    return {ErrorCode::kCorruption, "the encoded results are malformed"};
  }
  return {};
}

}  // namespace tessdb
