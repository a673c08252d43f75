#include "transfer/backup_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "cluster/migration/format_1_backup.h"
#include "common/errors.h"
#include "engine/program/catalog.h"
#include "transfer/block_file.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kMagic = "TESSDBBK";
constexpr std::uint32_t kFormatVersion = 3;
// Release 0.4.0 reads this version, and would silently skip SQL objects.
constexpr std::uint32_t kFormatVersionWithoutSqlObjects = 2;
constexpr std::size_t kRowBlockBytes = 256 * kKiB;

struct HeaderBlock {
  static constexpr bool kIsExtensible = true;
  Epoch epoch;
  std::vector<TableSchema> tables;
  std::vector<SequenceValue> sequences;
  std::vector<SqlObject> sql_objects{};
};

struct RowBlock {
  std::uint32_t table_index = 0;
  TrailingBytes rows;
};

struct TrailerBlock {
  std::vector<TableDigest> digests;
};

using AnyBlock = std::variant<HeaderBlock, RowBlock, TrailerBlock>;

class BackupReader {
 public:
  BackupReader(InputFile& file, const BackupRowVisitor& visit_row)
      : blocks_(file, "backup"), visit_row_(visit_row) {}

  Result<BackupManifest> read_file(const BackupHeaderVisitor& visit_header) {
    TESSDB_ASSIGN_OR_RETURN(version, blocks_.read_signature(kMagic, kFormatVersion));
    version_ = version;
    TESSDB_RETURN_IF_ERROR(read_header());
    TESSDB_RETURN_IF_ERROR(visit_header ? visit_header(manifest_) : Status());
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
      TESSDB_ASSIGN_OR_RETURN(has_excess, blocks_.has_more_data());
      if (has_excess) {
        return make_corruption_error("data follows the trailer");
      }
      manifest_.id = blocks_.get_last_checksum() | 1;
      return std::move(manifest_);
    }
  }

 private:
  [[nodiscard]] Status make_corruption_error(std::string_view problem) const {
    return blocks_.make_corruption_error(problem);
  }

  Result<AnyBlock> read_block() {
    TESSDB_ASSIGN_OR_RETURN(payload, blocks_.read_payload());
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
    if (header->sql_objects.empty() != (version_ <= kFormatVersionWithoutSqlObjects)) {
      return make_corruption_error("the format version does not match the header");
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
    manifest_.sql_objects = header->sql_objects;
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

  BlockReader blocks_;
  const BackupRowVisitor& visit_row_;
  BackupManifest manifest_;
  std::uint32_t version_ = 0;
};

}  // namespace

void TableDigest::add_row(ByteView encoded_values) {
  ++row_count;
  hash_sum += XXH3_64bits(encoded_values.data(), encoded_values.size());
}

Status BackupWriter::write_payload(ByteView payload) {
  if (!std::exchange(has_signature_, true)) {
    const std::uint32_t version =
        manifest_.sql_objects.empty() ? kFormatVersionWithoutSqlObjects : kFormatVersion;
    TESSDB_RETURN_IF_ERROR(write_(encode_signature(kMagic, version)));
  }
  TESSDB_RETURN_IF_ERROR(write_(encode_block_header(payload, last_checksum_)));
  return write_(payload);
}

Status BackupWriter::write_header(Epoch epoch, const std::vector<TableSchema>& tables,
                                  const std::vector<SequenceValue>& sequences,
                                  const std::vector<SqlObject>& sql_objects) {
  manifest_ = {epoch, tables, sequences, std::vector<TableDigest>(tables.size())};
  manifest_.sql_objects = sql_objects;
  return write_payload(
      encode_to_string(AnyBlock(HeaderBlock{epoch, tables, sequences, sql_objects})));
}

Status BackupWriter::write_rows(std::uint32_t table_index, std::span<const ValueView> values) {
  const std::size_t column_count = manifest_.tables.at(table_index).columns.size();
  TESSDB_CHECK(values.size() % column_count == 0);
  for (; !values.empty(); values = values.subspan(column_count)) {
    TESSDB_RETURN_IF_ERROR(write_row(table_index, values.first(column_count)));
  }
  return flush_rows();
}

Status BackupWriter::write_row(std::uint32_t table_index, std::span<const ValueView> values) {
  if (std::exchange(table_index_, table_index) != table_index ||
      payload_.size() >= kRowBlockBytes) {
    TESSDB_RETURN_IF_ERROR(flush_rows());
  }
  if (payload_.empty()) {
    encode(payload_, AnyBlock(RowBlock{table_index, {}}));
  }
  const std::size_t row_offset = payload_.size();
  encode_parameters(payload_, values);
  manifest_.digests[table_index].add_row(payload_.get_view().substr(row_offset));
  return {};
}

Status BackupWriter::flush_rows() {
  Status status = payload_.empty() ? Status() : write_payload(payload_.get_view());
  payload_.clear();
  return status;
}

Status BackupWriter::write_trailer() {
  TESSDB_RETURN_IF_ERROR(flush_rows());
  return write_payload(encode_to_string(AnyBlock(TrailerBlock{manifest_.digests})));
}

Result<BackupManifest> read_backup(InputFile& file, const BackupRowVisitor& visit_row,
                                   const BackupHeaderVisitor& visit_header) {
  return BackupReader(file, visit_row).read_file(visit_header);
}

}  // namespace tessdb::transfer
