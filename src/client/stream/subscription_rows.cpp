#include "client/stream/subscription_rows.h"

#include "common/errors.h"
#include "common/user_text.h"
#include "engine/program/subscription_table.h"

namespace tessdb {
namespace {

// A consumer may only update rows, so the creation inserts every part that can be needed.
constexpr std::size_t kPartBytes = kMaxRowSize - 16 * kKiB;
constexpr std::int64_t kFirstMarkPart = 1;
constexpr std::int64_t kFirstCatalogPart = 4;
constexpr std::int64_t kPartCount = kFirstCatalogPart + kMaxCatalogSize / kPartBytes + 2;

// The rest has room for the marks of over 4,000 partitions.
static_assert(kMaxResumedStagedBytes + 200 * kKiB <
              (kFirstCatalogPart - kFirstMarkPart) * kPartBytes);

// The `data` of part 0.
struct SubscriptionHeader {
  static constexpr bool kIsExtensible = true;
  std::vector<std::string> tables;
  Epoch resume_epoch;
  Epoch last_change_epoch;
};

// In place of the marks alone. The library of 0.5.0 fails to decode it, and so omits no row.
struct StagedMarks {
  std::vector<LogMark> marks;
  std::map<TableId, std::string> staged_writes;
  Epoch unstaged_epoch;
};

// The operations of build_position_update that can fail.
enum UpdateOperation : std::uint8_t { kIdentityCheck, kPositionCheck };

// Parameters let the servers reuse the compiled program.
Expression add_parameter(RowRequest& request, Value value) {
  request.parameters.push_back(std::move(value));
  return parameter(request.parameters.size() - 1);
}

// Compares the stored position with that of the parameters.
Expression is_position_before(const Expression& generation, const Expression& number) {
  return column("generation") < generation ||
         (column("generation") == generation && column("number") < number);
}

// The contents are preceded by their size, so later parts may keep obsolete data.
void add_part_updates(RowRequest& request, const Expression& name, std::int64_t part,
                      const auto& contents) {
  const std::string encoded = encode_to_string(encode_to_string(contents));
  for (std::size_t offset = 0; offset < encoded.size(); offset += kPartBytes) {
    request.program.update(kSubscriptionTable, {0, name, part++})
        .abort_unless(row_exists())
        .set("data", add_parameter(request, Bytes{ByteView(encoded).substr(offset, kPartBytes)}));
  }
}

template <typename T>
std::optional<T> decode_parts(std::span<const ResultRow> rows) {
  std::string encoded;
  for (const ResultRow& row : rows) {
    encoded += row[kSubscriptionData].get_string();
  }
  return decode<T>(Decoder(encoded).read<ByteView>());
}

SubscriptionHeader parse_header(const ResultRow& row) {
  return decode<SubscriptionHeader>(row[kSubscriptionData].get_string())
      .value_or(SubscriptionHeader{});
}

SubscriptionInfo parse_info(const ResultRow& row) {
  return {std::string(row[kSubscriptionName].get_string()),
          parse_header(row).tables,
          {static_cast<std::uint32_t>(row[kSubscriptionGeneration].get_int64()),
           static_cast<std::uint64_t>(row[kSubscriptionNumber].get_int64())},
          row[kSubscriptionTime].get_timestamp(),
          std::string(row[kSubscriptionError].get_string())};
}

}  // namespace

Status make_unknown_subscription_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound, "subscription {} does not exist", quote_excerpt(name));
}

RowRequest build_subscription_insertion(const SubscriptionIdentity& subscription, Timestamp now) {
  RowRequest request;
  Program& program = request.program;
  const Expression name = add_parameter(request, subscription.name);
  program.read(kSubscriptionTable, {0, name, 0})
      .abort_unless(!row_exists() || column("generation") == 0);
  const OperationBuilder others = program.read(kSubscriptionTable, by_prefix({0}))
                                      .skip_unless(column("part") == 0 && column("name") != name);
  program.upsert(kSubscriptionTable, {0, name, 0})
      .abort_unless(others.get_row_count() < kMaxSubscriptionCount)
      .set("id", add_parameter(request, subscription.id))
      .set("time", add_parameter(request, now))
      .set("data", add_parameter(request,
                                 Bytes{encode_to_string(SubscriptionHeader{subscription.tables})}));
  for (std::int64_t part = 1; part < kPartCount; ++part) {
    program.upsert(kSubscriptionTable, {0, name, part});
  }
  return request;
}

Status explain_insertion_failure(const TransactionResult& result, std::string_view name) {
  if (result.get_code() != ErrorCode::kConditionFailed) {
    return result.get_status();
  }
  return result.get_failed_operation() == 0
             ? make_error(ErrorCode::kAlreadyExists, "subscription '{}' already exists", name)
             : make_error(ErrorCode::kLimitExceeded,
                          "the cluster has the maximum of {} subscriptions", kMaxSubscriptionCount);
}

RowRequest build_position_update(const BatchContents& batch, bool includes_catalog) {
  RowRequest request;
  Program& program = request.program;
  const ResumePoint& point = *batch.resume_point;
  const Expression name = add_parameter(request, batch.subscription->name);
  const Expression generation = add_parameter(request, batch.epoch.generation);
  const Expression number = add_parameter(request, batch.epoch.number);
  const Expression catalog_version = add_parameter(request, point.catalog.get_version().value);
  const KeySelector key{0, name, 0};
  program.read(kSubscriptionTable, key)
      .abort_unless(row_exists() && column("id") == add_parameter(request, batch.subscription->id));
  program.read(kSubscriptionTable, key).abort_unless(is_position_before(generation, number));
  const Epoch retained = point.get_retained_epoch();
  const std::string header = encode_to_string(
      SubscriptionHeader{batch.subscription->tables, point.epoch, batch.last_change_epoch});
  OperationBuilder update = program.update(kSubscriptionTable, key);
  update.set("generation", generation).set("number", number);
  update.set("time", add_parameter(request, batch.time));
  update.set("retained_generation", add_parameter(request, retained.generation));
  update.set("retained_number", add_parameter(request, retained.number));
  update.set("data", add_parameter(request, Bytes{header}));
  if (includes_catalog) {
    update.set("catalog_version", catalog_version);
    add_part_updates(request, name, kFirstCatalogPart, point.catalog);
  } else {
    update.conflict_unless(column("catalog_version") == catalog_version);
  }
  if (point.staged_writes.empty()) {
    add_part_updates(request, name, kFirstMarkPart, point.marks);
  } else {
    add_part_updates(request, name, kFirstMarkPart,
                     StagedMarks{point.marks, point.staged_writes, point.unstaged_epoch});
  }
  return request;
}

Status explain_update_result(const TransactionResult& result, std::string_view name) {
  if (result.get_code() != ErrorCode::kConditionFailed ||
      result.get_failed_operation() > kPositionCheck) {
    return result.get_status();
  }
  return result.get_failed_operation() == kIdentityCheck
             ? make_error(ErrorCode::kNotFound, "subscription '{}' was dropped", name)
             : Status();
}

RowRequest build_failure_update(const SubscriptionIdentity& subscription, Epoch position,
                                const Status& error) {
  RowRequest request;
  request.program.update(kSubscriptionTable, {0, add_parameter(request, subscription.name), 0})
      .skip_unless(column("id") == add_parameter(request, subscription.id))
      .skip_unless(is_position_before(position.generation, position.number + 1))
      .set("error", add_parameter(request, error.get_message()));
  return request;
}

RowRequest build_subscription_erasure(const std::string& name) {
  RowRequest request;
  request.program.erase(kSubscriptionTable, by_prefix({0, add_parameter(request, name)}));
  return request;
}

RowRequest build_subscription_listing() {
  RowRequest request;
  request.program.read(kSubscriptionTable, by_prefix({0}))
      .skip_unless(column("part") == 0)
      .returning_all_columns();
  return request;
}

std::vector<SubscriptionInfo> parse_subscription_listing(const TransactionResult& result) {
  std::vector<SubscriptionInfo> subscriptions;
  std::ranges::transform(result[0].get_rows(), std::back_inserter(subscriptions), parse_info);
  return subscriptions;
}

RowRequest build_subscription_read(const std::string& name) {
  RowRequest request;
  request.program.read(kSubscriptionTable, by_prefix({0, add_parameter(request, name)}))
      .returning_all_columns();
  return request;
}

Result<EpochMerger::Start> parse_subscription_read(const TransactionResult& result,
                                                   const std::string& name) {
  const std::vector<ResultRow> rows = result[0].get_rows();
  if (std::ssize(rows) != kPartCount) {
    return make_unknown_subscription_error(name);
  }
  SubscriptionInfo info = parse_info(rows.front());
  if (!info.error.empty()) {
    return make_error(ErrorCode::kExpired, "subscription '{}' has failed: {}", name, info.error);
  }
  if (info.position == Epoch{}) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the creation of subscription '{}' has not ended; if it was interrupted, "
                      "repeat it",
                      name);
  }
  const std::span<const ResultRow> parts = rows;
  const auto mark_parts = parts.subspan(kFirstMarkPart, kFirstCatalogPart - kFirstMarkPart);
  const SubscriptionHeader header = parse_header(rows.front());
  auto marks = decode_parts<std::vector<LogMark>>(mark_parts);
  std::optional<StagedMarks> stored = marks
                                          ? StagedMarks{*std::move(marks), {}, header.resume_epoch}
                                          : decode_parts<StagedMarks>(mark_parts);
  auto catalog = decode_parts<Catalog>(parts.subspan(kFirstCatalogPart));
  if (!stored || stored->marks.empty() || !catalog || header.resume_epoch == Epoch{}) {
    return make_error(ErrorCode::kCorruption, "the rows of subscription '{}' are malformed", name);
  }
  return EpochMerger::Start{
      std::make_shared<const SubscriptionIdentity>(SubscriptionIdentity{
          name, rows.front()[kSubscriptionId].get_int64(), std::move(info.tables)}),
      std::make_shared<const ResumePoint>(
          ResumePoint{header.resume_epoch, std::move(stored->marks), *std::move(catalog),
                      std::move(stored->staged_writes), stored->unstaged_epoch}),
      info.position, header.last_change_epoch, info.position_time};
}

}  // namespace tessdb
