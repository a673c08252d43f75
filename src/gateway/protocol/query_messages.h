#pragma once

// Encoding and decoding of the messages of the query protocols.

#include "gateway/planner/plan.h"
#include "gateway/protocol/wire.h"

namespace tessdb::gateway {

// Returns whether each value is binary. One format applies to all values, and none means text.
std::vector<bool> read_formats(WireReader& reader);
void check_format_count(const std::vector<bool>& formats, std::size_t value_count);
// Reads the parameter formats and values of Bind.
std::vector<Value> read_parameters(WireReader& reader, const std::vector<SqlType>& types,
                                   const FormatContext& time);
// Reads the target of Describe or Close: whether it is a statement, and its name.
std::pair<bool, std::string> read_target(WireReader reader);

void append_empty_message(Buffer& output, char type);
void append_data_row(Buffer& output, const std::vector<OutputColumn>& columns,
                     const std::vector<bool>& formats, std::span<const ValueView> row,
                     const FormatContext& context);
void append_row_description(Buffer& output, const std::vector<OutputColumn>& columns,
                            const std::vector<bool>& formats);

}  // namespace tessdb::gateway
