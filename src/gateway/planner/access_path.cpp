#include "gateway/planner/access_path.h"

#include "gateway/expression/scalar_functions.h"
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
// The rank of an index is a sum of these.
constexpr int kIndexEqualityRank = 100;
constexpr int kIndexBoundRank = 10;
constexpr int kPartialIndexRank = 1;
constexpr int kEnumerationRank = 15;

class PathFinder {
 public:
  PathFinder(const TableReference& target, const ExpressionList& conjuncts, SourceSet known_sources)
      : target_(target),
        conjuncts_(conjuncts),
        table_(target.get_definition()),
        known_sources_(known_sources) {
    for (const ExpressionPointer& conjunct : conjuncts) {
      if (std::optional<ColumnConstraint> constraint = analyze_conjunct(conjunct)) {
        constraints_.push_back(std::move(*constraint));
        constraints_.back().conjunct = conjunct;
      }
    }
  }

  [[nodiscard]] AccessPath choose_path(AccessPolicy policy) const {
    AccessPath best = match_primary_key(policy == AccessPolicy::kAny);
    if (best.kind == KeyKind::kPrefix && policy == AccessPolicy::kNoIndex) {
      best = {};
    } else if (best.kind == KeyKind::kPrefix && !best.fallback) {
      best.fallback = AccessPolicy::kNoIndex;
    }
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
    for (std::size_t index = 0; index < table_.indexes.size() && policy != AccessPolicy::kNoIndex;
         ++index) {
      if (AccessPath path = match_index(index); path.rank > best.rank) {
        best = std::move(path);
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

  // `COLUMN = left(VALUE, length(COLUMN))` holds for exactly the prefixes of the value.
  [[nodiscard]] std::optional<ColumnConstraint> analyze_prefix_test(
      const SqlExpression& node) const {
    for (std::size_t side = 0; side < 2 && node.is_operator(Opcode::kEqual); ++side) {
      const ExpressionPointer& column = node.operands[side];
      const SqlExpression& prefix = *node.operands[1 - side];
      if (is_target_column(column) && prefix.is_operator(Opcode::kLeft) &&
          is_known(prefix.operands[0]) &&
          target_.table->columns[column->index - target_.offset].type.id != SqlTypeId::kChar &&
          prefix.operands[1]->is_operator(Opcode::kLength) &&
          is_same_expression(*prefix.operands[1]->operands[0], *column)) {
        return ColumnConstraint{Relation::kOneOf,
                                {static_cast<std::uint16_t>(column->index - target_.offset),
                                 {make_scalar_call("$list_prefixes", {prefix.operands[0]})}}};
      }
    }
    return std::nullopt;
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
    if (std::optional<ColumnConstraint> constraint = analyze_prefix_test(node)) {
      return constraint;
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
    // The cluster ignores trailing spaces in a key of type char, but a comparison as text does not.
    if (column->type.id != SqlTypeId::kChar &&
        target_.table->columns[column->index - target_.offset].type.id == SqlTypeId::kChar) {
      if (!node.is_operator(Opcode::kEqual)) {
        return std::nullopt;
      }
      const ExpressionPointer trimmed = make_operator(Opcode::kTrimSpaces, value->type, {value});
      value = make_operator(Opcode::kIfElse, value->type,
                            {make_operator(Opcode::kEqual, SqlTypeId::kBool, {value, trimmed}),
                             value, make_literal({}, value->type)});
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

  [[nodiscard]] AccessPath match_primary_key(bool allows_enumeration) const {
    AccessPath path = match_columns(table_.key_columns);
    path.rank = path.ordered_columns.empty() ? kPrimaryKeyRank : kPrefixRank;
    if (allows_enumeration && path.key_columns.size() + 1 == table_.partition_key_length) {
      enumerate_range(path);
    }
    if (path.key_columns.size() < table_.partition_key_length) {
      return {};
    }
    path.kind = path.ordered_columns.empty() ? KeyKind::kPrimary : KeyKind::kPrefix;
    // The empty partition key of a reference table selects all rows.
    if (path.key_columns.empty()) {
      path.rank = (path.lower_bound.value ? kIndexBoundRank : 0) +
                  (path.upper_bound.value ? kIndexBoundRank : 0);
    }
    return path;
  }

  // Partition keys are hashed, but each integer of a short range is a key.
  void enumerate_range(AccessPath& path) const {
    const std::uint16_t column_index = path.ordered_columns.front();
    if (!path.lower_bound.value || !path.upper_bound.value ||
        !target_.table->columns[column_index].type.is_integer()) {
      return;
    }
    const ExpressionList bounds = {std::exchange(path.lower_bound, {}).value,
                                   std::exchange(path.upper_bound, {}).value};
    path.key_columns.push_back(
        {column_index,
         {make_function(SqlFunction::kListIntegers, {SqlTypeId::kInt8, true}, bounds)}});
    for (const Relation relation : {Relation::kAtLeast, Relation::kAtMost}) {
      if (const ColumnConstraint* bound = find_constraint(column_index, relation);
          !bound->is_exclusive) {
        path.implied_conjuncts.push_back(bound->conjunct);
      }
    }
    path.ordered_columns.erase(path.ordered_columns.begin());
    path.rank = kEnumerationRank;
    path.fallback = AccessPolicy::kNoEnumeration;
  }

  // Returns true if each conjunct of `predicate` is one of the statement's.
  [[nodiscard]] bool is_implied(const Expression& predicate) const {
    ExpressionList required;
    flatten_operator(Opcode::kAnd, target_.import_condition(predicate, target_.offset), required);
    return std::ranges::all_of(required, [&](const ExpressionPointer& expected) {
      return std::ranges::any_of(conjuncts_, [&](const ExpressionPointer& conjunct) {
        return is_same_expression(*conjunct, *expected);
      });
    });
  }

  [[nodiscard]] AccessPath match_index(std::size_t index_number) const {
    const IndexSchema& schema = table_.schema.indexes[index_number];
    const bool is_partial = !schema.predicate.is_empty();
    if (!schema.is_ready || (is_partial && !is_implied(schema.predicate))) {
      return {};
    }
    AccessPath path = match_columns(table_.indexes[index_number].columns);
    path.kind = KeyKind::kRange;
    path.index_number = index_number;
    path.fallback = AccessPolicy::kNoIndex;
    path.rank = std::min<int>(kIndexEqualityRank * std::ssize(path.key_columns), kPrefixRank / 2) +
                (path.lower_bound.value ? kIndexBoundRank : 0) +
                (path.upper_bound.value ? kIndexBoundRank : 0) +
                (is_partial ? kPartialIndexRank : 0);
    return path;
  }

  const TableReference& target_;
  const ExpressionList& conjuncts_;
  const Table& table_;
  SourceSet known_sources_;
  std::vector<ColumnConstraint> constraints_;
};

}  // namespace

ExpressionPointer TableReference::reference_column(std::uint16_t column_index) const {
  const SqlColumn& column = table->columns[column_index];
  return make_column(source, offset + column_index, column.type, column.name);
}

ExpressionPointer validate_stored_value(const ExpressionPointer& column) {
  return column->type.is_storable()
             ? column
             : relabel_type(make_scalar_call("$validate_encoding", {column}), column->type);
}

ExpressionPointer TableReference::reference_value(std::uint16_t column_index) const {
  ExpressionPointer value = validate_stored_value(reference_column(column_index));
  return table->is_untrimmed && value->type.id == SqlTypeId::kChar &&
                 !has_char_key(get_definition())
             ? make_operator(Opcode::kTrimSpaces, value->type, {value})
             : value;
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
                              SourceSet known_sources, AccessPolicy policy) {
  return PathFinder(target, conjuncts, known_sources).choose_path(policy);
}

}  // namespace tessdb::gateway
