#include "gateway/planner/access_path.h"

#include "gateway/expression/stored_expression.h"

namespace tessdb::gateway {
namespace {

enum class Relation : std::uint8_t { kOneOf, kAtLeast, kAtMost };

// A fact about a column that holds for every row for which `conjunct` is true.
struct ColumnConstraint {
  Relation relation = Relation::kOneOf;
  KeyColumn column;
  bool is_exclusive = false;
  ExpressionPointer conjunct{};
};

constexpr int kPrimaryKeyRank = 4000;
constexpr int kUniqueKeyRank = 3000;
constexpr int kPrefixRank = 2000;

class PathFinder {
 public:
  PathFinder(const TableReference& target, const ExpressionList& conjuncts, SourceSet known_sources)
      : target_(target), table_(target.get_definition()), known_sources_(known_sources) {
    for (const ExpressionPointer& conjunct : conjuncts) {
      if (std::optional<ColumnConstraint> constraint = analyze_conjunct(conjunct)) {
        constraints_.push_back(std::move(*constraint));
        constraints_.back().conjunct = conjunct;
      }
    }
  }

  [[nodiscard]] AccessPath choose_path() const {
    AccessPath best = match_primary_key();
    for (std::size_t index = 0; index < table_.unique_keys.size(); ++index) {
      AccessPath path = match_columns(table_.unique_keys[index].columns);
      if (path.ordered_columns.empty() && table_.schema.unique_keys[index].is_ready &&
          best.rank < kUniqueKeyRank) {
        best = std::move(path);
        best.kind = KeyKind::kUnique;
        best.unique_key_index = index;
        best.rank = kUniqueKeyRank;
      }
    }
    return best;
  }

 private:
  [[nodiscard]] bool is_known(const ExpressionPointer& value) const {
    return (value->sources & ~known_sources_) == 0 && !value->is_volatile;
  }

  [[nodiscard]] bool is_target_column(const ExpressionPointer& value) const {
    return value->kind == SqlExpression::Kind::kColumn && value->sources == target_.source;
  }

  [[nodiscard]] std::optional<ColumnConstraint> analyze_conjunct(
      const ExpressionPointer& conjunct) const {
    ExpressionList alternatives;
    flatten_operator(Opcode::kOr, conjunct, alternatives);
    std::optional<ColumnConstraint> result = analyze_comparison(*alternatives[0]);
    for (std::size_t index = 1; result && index < alternatives.size(); ++index) {
      const std::optional<ColumnConstraint> other = analyze_comparison(*alternatives[index]);
      if (!other || other->column.column_index != result->column.column_index ||
          other->relation != Relation::kOneOf || result->relation != Relation::kOneOf) {
        return std::nullopt;
      }
      result->column.values.push_back(other->column.values[0]);
    }
    return result;
  }

  [[nodiscard]] std::optional<ColumnConstraint> analyze_comparison(
      const SqlExpression& node) const {
    const bool is_membership = node.is_function(SqlFunction::kIsElement);
    const bool is_equality = is_membership || node.is_operator(Opcode::kEqual);
    const bool is_exclusive = node.is_operator(Opcode::kLess) || node.is_operator(Opcode::kGreater);
    const bool is_greater =
        node.is_operator(Opcode::kGreater) || node.is_operator(Opcode::kGreaterOrEqual);
    if (!is_equality && !is_exclusive && !is_greater && !node.is_operator(Opcode::kLessOrEqual)) {
      return std::nullopt;
    }
    const bool is_column_left = is_membership || is_known(node.operands[1]);
    ExpressionPointer column = node.operands[is_column_left ? 0 : 1];
    ExpressionPointer value = node.operands[is_column_left ? 1 : 0];
    // Drivers send some integers as numeric.
    if (node.is_operator(Opcode::kEqual) && column->is_operator(Opcode::kCast) &&
        column->type == SqlTypeId::kNumeric && column->operands[0]->type.is_integer()) {
      column = column->operands[0];
      value = make_function(SqlFunction::kToExactInteger, SqlTypeId::kInt8, {value});
    }
    if (!is_target_column(column) || !is_known(value)) {
      return std::nullopt;
    }
    const Relation bound = is_greater == is_column_left ? Relation::kAtLeast : Relation::kAtMost;
    return ColumnConstraint{is_equality ? Relation::kOneOf : bound,
                            {static_cast<std::uint16_t>(column->index - target_.offset), {value}},
                            is_exclusive};
  }

  [[nodiscard]] const ColumnConstraint* find_constraint(std::uint16_t column_index,
                                                        Relation relation) const {
    const auto match = std::ranges::find_if(constraints_, [&](const ColumnConstraint& constraint) {
      return constraint.column.column_index == column_index && constraint.relation == relation;
    });
    return match == constraints_.end() ? nullptr : &*match;
  }

  [[nodiscard]] KeyBound find_bound(std::uint16_t column_index, Relation relation) const {
    const ColumnConstraint* constraint = find_constraint(column_index, relation);
    return constraint == nullptr ? KeyBound()
                                 : KeyBound{constraint->column.values[0], constraint->is_exclusive};
  }

  // Finds the values of the longest prefix of `columns`, and the bounds of the next column.
  [[nodiscard]] AccessPath match_columns(std::span<const std::uint16_t> columns) const {
    AccessPath path;
    for (; !columns.empty(); columns = columns.subspan(1)) {
      const ColumnConstraint* constraint = find_constraint(columns[0], Relation::kOneOf);
      if (constraint == nullptr) {
        path.lower_bound = find_bound(columns[0], Relation::kAtLeast);
        path.upper_bound = find_bound(columns[0], Relation::kAtMost);
        break;
      }
      path.key_columns.push_back(constraint->column);
      path.implied_conjuncts.push_back(constraint->conjunct);
    }
    path.ordered_columns.assign(columns.begin(), columns.end());
    return path;
  }

  [[nodiscard]] AccessPath match_primary_key() const {
    AccessPath path = match_columns(table_.key_columns);
    if (path.key_columns.size() < table_.partition_key_length) {
      return {};
    }
    path.kind = path.ordered_columns.empty() ? KeyKind::kPrimary : KeyKind::kPrefix;
    path.rank = path.ordered_columns.empty() ? kPrimaryKeyRank : kPrefixRank;
    return path;
  }

  const TableReference& target_;
  const Table& table_;
  SourceSet known_sources_;
  std::vector<ColumnConstraint> constraints_;
};

}  // namespace

ExpressionPointer TableReference::reference_column(std::uint16_t column_index) const {
  const SqlColumn& column = table->columns[column_index];
  return make_column(source, offset + column_index, column.type, column.name);
}

ExpressionPointer TableReference::import_condition(const Expression& condition,
                                                   std::size_t row_offset) const {
  return import_expression(condition, [&](const ExpressionNode& node) {
    const std::uint16_t index = get_definition().find_column(node.value.get_string()).value();
    return TableReference{table, source, row_offset}.reference_column(index);
  });
}

bool AccessPath::has_several_keys() const {
  return std::ranges::any_of(key_columns, [](const KeyColumn& column) {
    return column.values.size() > 1 || column.values[0]->type.is_array;
  });
}

AccessPath choose_access_path(const TableReference& target, const ExpressionList& conjuncts,
                              SourceSet known_sources) {
  return PathFinder(target, conjuncts, known_sources).choose_path();
}

}  // namespace tessdb::gateway
