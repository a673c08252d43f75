#include "engine/storage/table_scan.h"

#include <cmath>

#include "engine/program/program_errors.h"
#include "engine/program/result_codec.h"
#include "engine/storage/before_images.h"

namespace tessdb {
namespace {

// Keeps a page within kMaxExaminedRowCount and kMaxResultsSize.
constexpr std::size_t kMaxPageBytes = 4 * kMiB;
// A row's long strings cost only if they are returned or are operands.
constexpr std::size_t kBytesPerExaminedRow = 128;
// The images of rows that another replica has returned are scattered in this replica's order. They
// are found by this many passes over all images while the other replica reads the table.
constexpr double kSweepsPerTable = 16;
constexpr std::size_t kMaxSweptImageCount = 16384;  // For each page.

class TableScanImpl final : public TableScan {
 public:
  TableScanImpl(const RowStore& store, std::shared_ptr<const CompiledProgram> program,
                ByteView parameters, std::size_t memory_limit)
      : store_(store),
        program_(std::move(program)),
        operation_(program_->operations.front()),
        table_(store.pin_table(operation_.table->id)),
        hash_seed_(table_->get_ordered_index() ? 0 : table_->get_hash_index()->get_seed()),
        parameters_(parameters),
        memory_limit_(memory_limit) {}

  Status bind_parameters() {
    program_bytes_ = sizeof(*this) + sizeof(CompiledProgram) + sizeof(CompiledOperation) +
                     program_->expressions.count_bytes() + parameters_.size() +
                     program_->parameter_count * sizeof(ValueView);
    return bound_program_.set_parameters(*program_, parameters_);
  }

  void preserve_rows(ByteView write_set, RowVersion version, bool has_snapshot_writes) override {
    if (has_snapshot_writes && max_snapshot_version_ == kUnknownVersion) {
      max_snapshot_version_ = std::max(table_->get_last_write_version(), version - 1);
    }
    visit_writes(write_set, [&](const RowWrite& write) {
      if (write.table == table_->get_id() && error_.is_ok()) {
        preserve_row(write, version);
      }
    });
  }

  [[nodiscard]] std::size_t get_image_bytes() const override { return image_bytes_; }

  [[nodiscard]] std::size_t get_program_bytes() const override { return program_bytes_; }

  [[nodiscard]] const Status& get_error() const override { return error_; }

  [[nodiscard]] Status check_table_exists() const override {
    return table_->is_dropped() ? make_error(ErrorCode::kSchemaChanged,
                                             "table '{}' was dropped or truncated during the scan",
                                             operation_.table->schema.name)
                                : Status();
  }

  Result<std::optional<TableScanProgress>> read_page(Buffer& output,
                                                     std::size_t target_bytes) override {
    page_ = {0, static_cast<std::uint32_t>(operation_.returned_values.size())};
    values_.clear();
    examined_bytes_ = 0;
    target_bytes_ = std::clamp<std::size_t>(target_bytes, 1, kMaxPageBytes);
    TableScanProgress next = progress_;
    auto own = std::ranges::find(next.cursors, hash_seed_, &OrderCursor::hash_seed);
    if (own == next.cursors.end()) {
      own = next.cursors.insert(own, {hash_seed_, create_cursor()});
    }
    const std::optional<std::string> next_position = examine_rows(own->cursor);
    TESSDB_RETURN_IF_ERROR(error_);
    ResultCodec::append_result(output, page_, values_.get_view());
    if (!next_position) {
      return std::optional<TableScanProgress>();
    }
    own->cursor.next_position = *next_position;
    return std::optional(std::move(next));
  }

  void set_progress(TableScanProgress progress) override {
    const double previous_fraction = sum_foreign_fractions();
    progress_ = std::move(progress);
    while (!images_.empty() && is_returned(images_.begin()->get_key())) {
      erase_image(images_.begin());
    }
    sweep_images((sum_foreign_fractions() - previous_fraction) * kSweepsPerTable);
  }

 private:
  using OrderCursor = TableScanProgress::OrderCursor;
  static constexpr RowVersion kUnknownVersion = UINT64_MAX;

  [[nodiscard]] std::string compute_position(ByteView key, std::uint64_t hash_seed) const {
    return table_->get_ordered_index() ? std::string(key)
                                       : HashIndex::compute_position(key, hash_seed);
  }

  [[nodiscard]] bool is_returned(ByteView key) const {
    return std::ranges::any_of(progress_.cursors, [&](const OrderCursor& order) {
      return order.cursor.has_visited(compute_position(key, order.hash_seed));
    });
  }

  // Returns how much of the hash space the other replicas have read.
  [[nodiscard]] double sum_foreign_fractions() const {
    double sum = 0;
    for (const auto& [hash_seed, cursor] : progress_.cursors) {
      if (hash_seed != hash_seed_) {
        sum += static_cast<double>(get_position_prefix(cursor.next_position)) / 0x1p64;
      }
    }
    return sum;
  }

  BeforeImageSet::iterator erase_image(BeforeImageSet::iterator image) {
    image_bytes_ -= image->get_size();
    return images_.erase(image);
  }

  // Examines the next `fraction` of the images, and frees those of returned rows.
  void sweep_images(double fraction) {
    std::size_t count = std::min<std::size_t>(
        std::ceil(std::clamp(fraction, 0.0, 1.0) * static_cast<double>(images_.size())),
        kMaxSweptImageCount);
    auto image = images_.lower_bound(BeforeImageOrder::Key(sweep_prefix_, {}));
    for (; count > 0; --count) {
      image = image == images_.end() ? images_.begin() : image;
      image = is_returned(image->get_key()) ? erase_image(image) : std::next(image);
    }
    sweep_prefix_ = image == images_.end() ? 0 : image->get_position_prefix();
  }

  void preserve_row(const RowWrite& write, RowVersion version) {
    if (is_returned(write.key)) {
      return;
    }
    const std::uint64_t prefix = get_position_prefix(compute_position(write.key, hash_seed_));
    auto image = images_.lower_bound(BeforeImageOrder::Key(prefix, write.key));
    if (image != images_.end() && image->get_position_prefix() == prefix &&
        image->get_key() == write.key) {
      image_bytes_ -= image->get_size();
    } else {
      const Row* row = table_->find_row(write.key);
      const bool is_in_snapshot = row != nullptr && row->version <= max_snapshot_version_;
      if (!is_in_snapshot && version > max_snapshot_version_) {
        return;
      }
      image = images_.insert(image, BeforeImage(prefix, write.key, is_in_snapshot ? row : nullptr));
    }
    image->record_write(*table_, write);
    image_bytes_ += image->get_size();
    if (image_bytes_ > memory_limit_) {
      error_ = make_error(ErrorCode::kOutOfMemory,
                          "the before-images of the scan of '{}' exceed the limit of {} bytes",
                          operation_.table->schema.name, memory_limit_);
      images_.clear();
      image_bytes_ = 0;
    }
  }

  // The cursor of an ordered table ends after the snapshot's rows, so that appended rows do not
  // extend the scan.
  [[nodiscard]] TableCursor create_cursor() const {
    TableCursor cursor;
    if (table_->get_ordered_index()) {
      ByteView last_key = images_.empty() ? ByteView() : images_.rbegin()->get_key();
      table_->visit_range({.is_descending = true}, [&](const Row& row) {
        last_key = std::max(last_key, row.get_key());
        return false;
      });
      cursor.end_position.assign(last_key).push_back('\0');
    }
    return cursor;
  }

  // Merges the stored rows with the images, which hide the stored rows of their keys. Returns the
  // position at which the next page starts, or std::nullopt at the end of the table.
  std::optional<std::string> examine_rows(const TableCursor& start) {
    std::optional<std::string> next_position;
    std::string last_position;
    // Returns false if the page ends before `key`. It ends only between different positions.
    const auto advance_to = [&](std::string position) {
      if (!has_capacity() && position != last_position) {
        next_position = std::move(position);
        return false;
      }
      last_position = std::move(position);
      examined_bytes_ += kBytesPerExaminedRow;
      return true;
    };
    // set_progress has freed the images before `start`.
    auto image = images_.begin();
    // Examines the images up to `last`, or all of them if it is null.
    const auto examine_images = [&](const std::string* last) {
      for (; image != images_.end(); ++image) {
        std::string position = compute_position(image->get_key(), hash_seed_);
        if (last != nullptr ? position > *last : start.has_visited(position)) {
          break;
        }
        if (!advance_to(std::move(position))) {
          return false;
        }
        examine_image(*image);
      }
      return true;
    };
    TableCursor cursor = start;
    table_->get_index().visit_rows(cursor, [&](const Row& row) {
      const std::string position = compute_position(row.get_key(), hash_seed_);
      if (next_position || !examine_images(&position)) {
        return false;
      }
      // Only an image of the same position can have the same key.
      const bool has_image =
          position == last_position &&
          images_.contains(BeforeImageOrder::Key(get_position_prefix(position), row.get_key()));
      if (!has_image && advance_to(position) && row.version <= max_snapshot_version_ &&
          !is_returned_elsewhere(row.get_key())) {
        examine_row(row.get_key(), row.get_body(), row.version);
      }
      return !next_position;
    });
    if (!next_position) {
      examine_images(nullptr);
    }
    return next_position;
  }

  // For a key that follows this replica's cursor.
  [[nodiscard]] bool is_returned_elsewhere(ByteView key) const {
    const bool has_only_own_cursor =
        progress_.cursors.size() == 1 && progress_.cursors.front().hash_seed == hash_seed_;
    return !has_only_own_cursor && is_returned(key);
  }

  [[nodiscard]] bool has_capacity() const {
    return error_.is_ok() && std::max(examined_bytes_, values_.size()) < target_bytes_;
  }

  void examine_image(const BeforeImage& image) {
    if (!is_returned_elsewhere(image.get_key())) {
      const std::string body = image.build_body(*table_);
      examined_bytes_ += body.size();
      if (!body.empty()) {
        examine_row(image.get_key(), body, image.get_version());
      }
    }
  }

  // Uses the store's layout, because a row may have columns that were added after compilation.
  void examine_row(ByteView key, ByteView body, RowVersion version) {
    const Table& table = table_->get_table();
    evaluator_.reset(&program_->expressions, bound_program_.get_parameters());
    EvaluationInputs& inputs = evaluator_.get_inputs();
    inputs.row = inputs.new_row = {&table.layout, body.data()};
    if (operation_.reads_version) {
      inputs.row_version =
          compute_visible_version(store_.get_cluster_id(), table, table.hash_key(key), version);
    }
    if (evaluator_.check_conditions(operation_)) {
      evaluator_.append_returned_values(operation_, values_, kMaxResultsSize);
      ++page_.row_count;
    }
    examined_bytes_ += evaluator_.get_step_count();
    if (evaluator_.has_failed()) {
      error_ = add_operation_context(evaluator_.get_error(), 0, operation_.table->schema.name);
    }
  }

  const RowStore& store_;
  const std::shared_ptr<const CompiledProgram> program_;
  const CompiledOperation& operation_;
  const std::shared_ptr<const TableStore> table_;
  const std::uint64_t hash_seed_;  // Of this replica's order.
  const std::string parameters_;
  const std::size_t memory_limit_;
  BoundProgram bound_program_;
  std::size_t program_bytes_ = 0;
  Evaluator evaluator_;
  TableScanProgress progress_;
  BeforeImageSet images_;
  std::size_t image_bytes_ = 0;
  std::uint64_t sweep_prefix_ = 0;
  // A row of a higher version is in the snapshot only through its image.
  RowVersion max_snapshot_version_ = kUnknownVersion;
  Status error_;

  // The page under construction.
  ResultHeader page_;
  Buffer values_;
  std::size_t examined_bytes_ = 0;
  std::size_t target_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<TableScan>> TableScan::create(const RowStore& store,
                                                     std::shared_ptr<const CompiledProgram> program,
                                                     ByteView parameters,
                                                     std::size_t memory_limit) {
  if (!program->is_scan) {
    return Status(ErrorCode::kInvalidArgument,
                  "the program of a scan must come from Program::scan");
  }
  TESSDB_RETURN_IF_ERROR(program->check_schema_version(store.get_catalog()));
  auto scan = std::make_unique<TableScanImpl>(store, std::move(program), parameters, memory_limit);
  TESSDB_RETURN_IF_ERROR(scan->bind_parameters());
  return std::unique_ptr<TableScan>(std::move(scan));
}

}  // namespace tessdb
