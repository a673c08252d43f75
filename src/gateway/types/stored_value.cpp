#include "gateway/types/stored_value.h"

#include "engine/program/conversion.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {

bool has_valid_encoding(const SqlType& type, ValueView value) {
  if (type.is_array) {
    const auto elements = decode<std::vector<Value>>(value.get_string());
    return elements && std::ranges::all_of(*elements, [&](const Value& element) {
             return element.is_null() || (element.get_type() == type.get_info().value_type &&
                                          has_valid_encoding(type.id, element));
           });
  }
  if (type == SqlTypeId::kTimeOfDay) {
    return value.get_int64() >= 0 && value.get_int64() <= kMicrosecondsPerDay;
  }
  return (type != SqlTypeId::kUuid && type != SqlTypeId::kInterval) ||
         std::ssize(value.get_string()) == type.get_info().size;
}

void check_stored_value(const SqlType& type, ValueView value) {
  if (!has_valid_encoding(type, value)) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "the value encodes no {}",
                   to_string(type));
  }
  if (type.is_array) {
    const SqlType element_type = type.id;
    for (const Value& element : list_elements(value)) {
      if (!element.is_null()) {
        throw_if_error(assign_value(element, element_type.get_column_type()).get_status());
        check_stored_value(element_type, element);
      }
    }
  } else if (type == SqlTypeId::kJson || type == SqlTypeId::kJsonb) {
    parse_text_value(type, value.get_string(), {});
  }
}

}  // namespace tessdb::gateway
