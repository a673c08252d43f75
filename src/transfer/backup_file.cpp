#include "transfer/backup_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "cluster/migration/format_1_backup.h"
#include "common/errors.h"
#include "engine/program/catalog.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kMagic = "TESSDBBK";
constexpr std::uint32_t kFormatVersion = 2;
constexpr std::size_t kBlockHeaderSize = sizeof(std::uint32_t) + sizeof(std::uint64_t);
constexpr std::size_t kMaxBlockSize = 128 * kMiB;

struct HeaderBlock {
  static constexpr bool kIsExtensible = true;
  Epoch epoch;
  std::vector<TableSchema> tables;
  std::vector<SequenceValue> sequences;
};

struct RowBlock {
  std::uint32_t table_index = 0;
  TrailingBytes rows;
};

struct TrailerBlock {
  std::vector<TableDigest> digests;
};

using AnyBlock = std::variant<HeaderBlock, RowBlock, TrailerBlock>;

// Chaining the checksums detects missing, repeated and reordered blocks.
std::uint64_t compute_checksum(ByteView payload, std::uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum);
}

class BackupReader {
 public:
  BackupReader(InputFile& file, const BackupRowVisitor& visit_row)
      : file_(file), visit_row_(visit_row) {}

  Result<BackupManifest> read_file() {
    TESSDB_RETURN_IF_ERROR(read_signature());
    TESSDB_RETURN_IF_ERROR(read_header());
    while (true) {
      TESSDB_ASSIGN_OR_RETURN(block, read_block());
      if (const auto* rows = std::get_if<RowBlock>(&block)) {
        TESSDB_RETURN_IF_ERROR(visit_rows(*rows));
        continue;
      }
      const auto* trailer = std::get_if<TrailerBlock>(&block);
      if (trailer == nullptr || trailer->digests != manifest_.digests) {
        return make_corruption_error("the rows do not match the trailer");
      }
      TESSDB_ASSIGN_OR_RETURN(excess_count, file_.read(1, bytes_));
      if (excess_count > 0) {
        return make_corruption_error("data follows the trailer");
      }
      manifest_.id = last_checksum_ | 1;
      return std::move(manifest_);
    }
  }

 private:
  [[nodiscard]] Status make_corruption_error(std::string_view problem) const {
    return make_error(ErrorCode::kCorruption, "{} is not a valid backup: at offset {}, {}",
                      file_.get_path(), block_offset_, problem);
  }

  // The result is valid until the next call.
  Result<ByteView> read_bytes(std::size_t count) {
    bytes_.clear();
    TESSDB_ASSIGN_OR_RETURN(read_count, file_.read(count, bytes_));
    offset_ += read_count;
    if (read_count < count) {
      return make_corruption_error("the file is truncated");
    }
    return bytes_.get_view();
  }

  Status read_signature() {
    TESSDB_ASSIGN_OR_RETURN(signature, read_bytes(kMagic.size() + sizeof(kFormatVersion)));
    Decoder decoder(signature);
    if (decoder.read_bytes(kMagic.size()) != kMagic) {
      return make_corruption_error("the signature is missing");
    }
    if (decoder.read_into(version_); version_ == 0 || version_ > kFormatVersion) {
      return make_corruption_error(
          fmt::format("the format version is {}; expected 1 to {}", version_, kFormatVersion));
    }
    return {};
  }

  Result<AnyBlock> read_block() {
    block_offset_ = offset_;
    TESSDB_ASSIGN_OR_RETURN(header, read_bytes(kBlockHeaderSize));
    const auto [size, checksum] = *decode<std::pair<std::uint32_t, std::uint64_t>>(header);
    if (size == 0 || size > kMaxBlockSize) {
      return make_corruption_error("the block's size is invalid");
    }
    TESSDB_ASSIGN_OR_RETURN(payload, read_bytes(size));
    if (checksum != compute_checksum(payload, std::exchange(last_checksum_, checksum))) {
      return make_corruption_error("the block's checksum is wrong");
    }
    if (auto old_header = version_ == 1 ? format_1::upgrade_backup_header(payload) : std::nullopt) {
      return AnyBlock(HeaderBlock{old_header->epoch, std::move(old_header->tables)});
    }
    std::optional<AnyBlock> block = decode<AnyBlock>(payload);
    if (!block) {
      return make_corruption_error("the block is malformed");
    }
    return std::move(*block);
  }

  Status read_header() {
    TESSDB_ASSIGN_OR_RETURN(block, read_block());
    const auto* header = std::get_if<HeaderBlock>(&block);
    if (header == nullptr) {
      return make_corruption_error("the header is missing");
    }
    Result<Catalog> catalog = Catalog();
    for (const TableSchema& table : header->tables) {
      if (table.primary_key.empty()) {
        return make_corruption_error("a table has no primary key");
      }
      if (catalog = catalog->replay_change(CreateTable{table}); !catalog.is_ok()) {
        return make_corruption_error(catalog.get_status().get_message());
      }
    }
    manifest_ = {header->epoch, header->tables, header->sequences,
                 std::vector<TableDigest>(header->tables.size())};
    return {};
  }

  Status visit_rows(const RowBlock& block) {
    if (block.table_index >= manifest_.tables.size()) {
      return make_corruption_error("the block's table is unknown");
    }
    for (Decoder decoder(block.rows.bytes); !decoder.get_remainder().empty();) {
      ByteView row = decoder.get_remainder();
      for (const ColumnSchema& column : manifest_.tables[block.table_index].columns) {
        const auto value = decoder.read<ValueView>();
        if (!decoder.is_ok() || (!value.is_null() && value.get_type() != column.type)) {
          return make_corruption_error("a row is malformed");
        }
      }
      row.remove_suffix(decoder.get_remainder().size());
      manifest_.digests[block.table_index].add_row(row);
      TESSDB_RETURN_IF_ERROR(visit_row_(block.table_index, row));
    }
    return {};
  }

  InputFile& file_;
  const BackupRowVisitor& visit_row_;
  BackupManifest manifest_;
  Buffer bytes_;
  std::uint32_t version_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t block_offset_ = 0;
  std::uint64_t last_checksum_ = 0;
};

}  // namespace

void TableDigest::add_row(ByteView encoded_values) {
  ++row_count;
  hash_sum += XXH3_64bits(encoded_values.data(), encoded_values.size());
}

Status BackupWriter::write_payload(ByteView payload) {
  if (!std::exchange(has_signature_, true)) {
    TESSDB_RETURN_IF_ERROR(write_(encode_to_string(TrailingBytes{kMagic}, kFormatVersion)));
  }
  last_checksum_ = compute_checksum(payload, last_checksum_);
  TESSDB_RETURN_IF_ERROR(
      write_(encode_to_string(static_cast<std::uint32_t>(payload.size()), last_checksum_)));
  return write_(payload);
}

Status BackupWriter::write_header(Epoch epoch, const std::vector<TableSchema>& tables,
                                  const std::vector<SequenceValue>& sequences) {
  manifest_ = {epoch, tables, sequences, std::vector<TableDigest>(tables.size())};
  return write_payload(encode_to_string(AnyBlock(HeaderBlock{epoch, tables, sequences})));
}

Status BackupWriter::write_rows(std::uint32_t table_index, std::span<const ValueView> values) {
  const std::size_t column_count = manifest_.tables.at(table_index).columns.size();
  TESSDB_CHECK(values.size() % column_count == 0);
  payload_.clear();
  encode(payload_, AnyBlock(RowBlock{table_index, {}}));
  for (; !values.empty(); values = values.subspan(column_count)) {
    const std::size_t row_offset = payload_.size();
    encode_parameters(payload_, values.first(column_count));
    manifest_.digests[table_index].add_row(payload_.get_view().substr(row_offset));
  }
  return write_payload(payload_.get_view());
}

Status BackupWriter::write_trailer() {
  return write_payload(encode_to_string(AnyBlock(TrailerBlock{manifest_.digests})));
}

Result<BackupManifest> read_backup(InputFile& file, const BackupRowVisitor& visit_row) {
  return BackupReader(file, visit_row).read_file();
}

}  // namespace tessdb::transfer
