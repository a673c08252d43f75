// Opens and restores a data directory built from the input. The chunks get valid checksums and
// header prefixes, so that the input reaches the decoders behind them; patches then damage the
// files.

#include "cluster/durability/data_directory.h"
#include "cluster/durability/entry_compression.h"
#include "cluster/durability/image_reader.h"
#include "testing/sim_kernel/disk.h"

namespace tessdb {
namespace {

// Reads each integer from one byte, so that IDs, LSNs and epochs often match.
template <typename T>
T read_small_fields(Decoder& input) {
  T value{};
  if constexpr (FixedWidthValue<T>) {
    value = static_cast<T>(input.read<std::uint8_t>());
  } else if constexpr (requires { value.has_value(); }) {
    if (input.read<std::uint8_t>() % 2 == 1) {
      value = read_small_fields<typename T::value_type>(input);
    }
  } else if constexpr (!std::is_same_v<T, TrailingBytes>) {
    boost::pfr::for_each_field(
        value, [&]<typename Field>(Field& field) { field = read_small_fields<Field>(input); });
  }
  return value;
}

std::string read_entry(Decoder& input) {
  auto entry = read_small_fields<LogEntry>(input);
  Buffer records;
  for (Lsn lsn = entry.first_lsn; input.read<std::uint8_t>() % 2 == 1; ++lsn) {
    const auto type = input.read<RecordType>();
    append_log_record(records,
                      {type, {{}, lsn}, encode_to_string(read_small_fields<Epoch>(input))});
  }
  records.append(input.read<ByteView>());
  entry.records = {records.get_view()};
  Buffer block;
  return encode_to_string(entry.uncompressed_bytes == 0 ? compress_entry(entry, block) : entry);
}

Status write_segment(FileSystem& files, Decoder& input) {
  const std::uint64_t segment = input.read<std::uint8_t>() % 4 + 1;
  auto header = read_small_fields<SegmentHeader>(input);
  header.previous_end.offset *= kDiskBlockSize;
  TESSDB_ASSIGN_OR_RETURN(writer, SegmentWriter::create(files, segment, header));
  while (const int kind = input.read<std::uint8_t>() % 3) {
    const std::string payload = kind == 1 ? read_entry(input) : input.read<std::string>();
    TESSDB_RETURN_IF_ERROR(writer.write_batch(std::vector<ByteView>{payload}, 1).get_status());
  }
  return input.read<std::uint8_t>() % 2 == 1 ? writer.write_index() : Status();
}

Status write_checkpoint(FileSystem& files, Decoder& input) {
  auto header = read_small_fields<CheckpointHeader>(input);
  TESSDB_ASSIGN_OR_RETURN(writer, CheckpointWriter::create(files, header.partition, header.id, 1));
  TESSDB_RETURN_IF_ERROR(writer.append_piece(input.read<ByteView>()));
  return writer.finish(header);
}

Status patch_file(FileSystem& files, Decoder& input) {
  TESSDB_ASSIGN_OR_RETURN(names, files.list_files());
  if (names.empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(file,
                          files.open_file(names[input.read<std::uint8_t>() % names.size()], {}));
  const auto offset = input.read<std::uint16_t>();
  const auto bytes = input.read<ByteView>();
  return bytes.empty() ? file->truncate(offset) : file->write_at(offset, bytes);
}

Status change_files(FileSystem& files, Decoder& input) {
  switch (input.read<std::uint8_t>() % 4) {
    case 0:
      return WatermarkFile(files).write_record(read_small_fields<WatermarkRecord>(input));
    case 1:
      return write_segment(files, input);
    case 2:
      return write_checkpoint(files, input);
    default:
      return patch_file(files, input);
  }
}

Status restore_partition(FileSystem& files, RestoreTarget target, Epoch restart_epoch) {
  const ClusterConfig config;
  TESSDB_ASSIGN_OR_RETURN(directory, DataDirectory::open(files, config, NodeId{1}));
  directory->set_stored_partitions(config.topology.list_partitions({0}), {});
  directory->release_obsolete_files(directory->summarize().watermark, {restart_epoch});
  TESSDB_ASSIGN_OR_RETURN(plan, directory->get_images({0}).plan_restore(target, {restart_epoch}));
  for (ImageReader reader(files, {0}, plan, kDiskBlockSize, refuse_format_upgrade);;) {
    TESSDB_ASSIGN_OR_RETURN(data, reader.read_next());
    if (data.kind == ImageDataKind::kEnd) {
      return {};
    }
  }
}

}  // namespace
}  // namespace tessdb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb;
  Decoder input({reinterpret_cast<const char*>(data), size});
  const auto target = static_cast<RestoreTarget>(input.read<std::uint8_t>() % 2);
  const auto restart_epoch = read_small_fields<Epoch>(input);
  sim::Disk disk(1);
  const auto files = disk.mount();
  while (!input.get_remainder().empty()) {
    TESSDB_CHECK(change_files(*files, input).is_ok());
  }
  (void)restore_partition(*files, target, restart_epoch);
  return 0;
}
