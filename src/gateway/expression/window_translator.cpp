// The members of ExpressionTranslator that translate window functions.

#include "gateway/expression/expression_translator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::pair<std::string_view, WindowCall::Kind> kWindowFunctions[] = {
    {"row_number", WindowCall::Kind::kRowNumber},
    {"rank", WindowCall::Kind::kRank},
    {"dense_rank", WindowCall::Kind::kDenseRank},
    {"lag", WindowCall::Kind::kLag},
    {"lead", WindowCall::Kind::kLead},
    {"first_value", WindowCall::Kind::kFirstValue},
    {"last_value", WindowCall::Kind::kLastValue}};

// The bits of WindowDef::frameOptions. Each bit of a start is followed by that of the end.
constexpr std::int64_t kRowsFrame = 0x4;
constexpr std::int64_t kUnsupportedFrames = 0x8 | 0x38000;  // GROUPS and EXCLUDE.
constexpr std::int64_t kCurrentRowBound = 0x200;
constexpr std::int64_t kPrecedingBound = 0x800;
constexpr std::int64_t kFollowingBound = 0x2000;

std::optional<std::int64_t> translate_frame_bound(const ParseNode& window, bool is_end) {
  const std::int64_t all_options = window.get_integer("frameOptions");
  const std::int64_t options = all_options >> (is_end ? 1 : 0);
  if ((options & (kPrecedingBound | kFollowingBound)) == 0) {
    return (options & kCurrentRowBound) != 0 ? std::optional<std::int64_t>(0) : std::nullopt;
  }
  const ParseNode offset = window[is_end ? "endOffset" : "startOffset"];
  const std::int64_t row_count = offset["ival"].get_integer("ival");
  if ((all_options & kRowsFrame) == 0 || !offset["ival"] || row_count < 0) {
    throw_unsupported("a frame with an offset other than a constant number of ROWS");
  }
  return (options & kPrecedingBound) != 0 ? -row_count : row_count;
}

}  // namespace

ExpressionList WindowCall::list_inputs() const {
  ExpressionList inputs = keys;
  inputs.insert(inputs.end(), arguments.begin(), arguments.end());
  for (const Aggregate& aggregate : aggregates) {
    inputs.push_back(aggregate.argument);
  }
  return inputs;
}

WindowCall ExpressionTranslator::translate_window(ParseNode window) {
  if (window["name"]) {
    const auto named = std::ranges::find(named_windows_, window.get_text("name"),
                                         [](const auto& other) { return other.get_text("name"); });
    if (named == named_windows_.end()) {
      throw SqlError(sqlstate::kUndefinedObject, "window \"{}\" does not exist",
                     window.get_text("name"));
    }
    window = *named;
  }
  const std::int64_t options = window.get_integer("frameOptions");
  if (window["refname"] || (options & kUnsupportedFrames) != 0) {
    throw_unsupported("a window that extends another one, or has GROUPS or EXCLUDE,");
  }
  WindowCall call{.start_offset = translate_frame_bound(window, false),
                  .end_offset = translate_frame_bound(window, true),
                  .includes_peers = (options & kRowsFrame) == 0};
  const auto add_key = [&](const ParseNode& node, SortKey key) {
    call.sort_keys.push_back(key);
    call.keys.push_back(get_sort_value(resolve_unknown(translate_node(node))));
    if (!call.keys.back()->type.is_comparable()) {
      throw_unsupported("a window with a value of type " + to_string(call.keys.back()->type));
    }
  };
  for (const ParseNode& node : window.get_list("partitionClause")) {
    add_key(node, {call.keys.size()});
  }
  call.partition_keys = call.sort_keys;
  for (const ParseNode& item : window.get_list("orderClause")) {
    add_key(item["node"], translate_sort_key(item, call.keys.size()));
  }
  return call;
}

void ExpressionTranslator::translate_window_arguments(const ParseNode& node, WindowCall& call) {
  using enum WindowCall::Kind;
  node.allow_fields({"funcname", "args", "over", "funcformat"});
  ExpressionList& arguments = call.arguments = translate_list(node.get_list("args"));
  const bool has_distance = call.kind == kLag || call.kind == kLead;
  if (call.kind < kLag ? !arguments.empty()
                       : arguments.empty() || arguments.size() > (has_distance ? 3 : 1)) {
    throw_undefined_function(node.get_builtin_name("funcname"), arguments);
  }
  SqlType type = SqlTypeId::kInt8;
  if (!arguments.empty()) {
    ExpressionList values = {arguments[0],
                             arguments.size() == 3 ? arguments[2] : make_literal({}, SqlType())};
    type = unify_types(values, "a window function");
    arguments = {restore_padding(values[0]),
                 arguments.size() == 1 ? make_literal(1, SqlTypeId::kInt4)
                                       : convert_type(arguments[1], SqlTypeId::kInt4,
                                                      CastContext::kImplicit, "offset"),
                 restore_padding(values[1])};
  }
  call.result = make_column(kAggregateSource, scope_.allocate_entries(1), type);
}

ExpressionPointer ExpressionTranslator::translate_window_call(const ParseNode& node,
                                                              bool is_aggregate) {
  const std::string name = node.get_builtin_name("funcname");
  std::vector<WindowCall>* windows = std::exchange(windows_, nullptr);
  if (windows == nullptr) {
    throw SqlError("42P20", "the window function {} is not allowed here", name);
  }
  WindowCall call = translate_window(node["over"]);
  const auto* function = std::ranges::find(kWindowFunctions, name,
                                           &std::pair<std::string_view, WindowCall::Kind>::first);
  ExpressionPointer result;
  if (function != std::end(kWindowFunctions)) {
    call.kind = function->second;
    translate_window_arguments(node, call);
    result = call.result->type == SqlTypeId::kChar
                 ? make_operator(Opcode::kTrimSpaces, SqlTypeId::kChar, {call.result})
                 : call.result;
  } else if (is_aggregate && !node["agg_distinct"]) {
    std::vector<Aggregate>* aggregates = std::exchange(aggregates_, &call.aggregates);
    result = translate_aggregate(node, name, aggregates);
    aggregates_ = aggregates;
  } else {
    throw_unsupported(fmt::format("this use of {} as a window function", name));
  }
  if (constexpr std::size_t kMaxWindowCount = 100; windows->size() == kMaxWindowCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the query has more than {} window functions",
                   kMaxWindowCount);
  }
  windows->push_back(std::move(call));
  windows_ = windows;
  return result;
}

}  // namespace tessdb::gateway
