#pragma once

// The programs that use the sequence of a column whose default uses next_value().
//
// A cluster recovery can undo reservations whose values are in use. So a value may be used only if
// it is at most a margin above a value whose reservation is durable, and the first reservation of a
// generation skips that margin. A promotion or a declaration can also undo the reservations that
// have skipped a margin, so a skip covers one margin for each of those.

#include <array>
#include <string>

#include "engine/program/catalog.h"
#include "tessdb/program.h"

namespace tessdb {

// Returns the ID of the hidden table that holds the sequence.
Result<TableId> find_sequence(const Catalog& catalog, std::string_view table,
                              std::string_view column);

// Table IDs skip kCatalogRecoveryMargin in each generation. The result is one too high for each
// time that so many IDs were used.
std::uint32_t estimate_creation_generation(TableId sequence);

// Returns the last reserved value and its generation, or no row if there is none.
Program build_sequence_read(const std::string& table, const std::string& column);

// Of a 16-bit column and of any other one.
inline constexpr std::array<std::int64_t, 2> kSequenceMargins = {128, 65'536};

std::int64_t get_sequence_margin(const ColumnSchema& column);
// Precondition: find_sequence succeeds.
std::int64_t get_sequence_margin(const Catalog& catalog, std::string_view table,
                                 std::string_view column);

// Nodes of release 0.5.0 recognize only the first one. It always skips one margin, and trusts a
// durable value from before an assignment.
enum class ReservationVersion : std::uint8_t { kProtocol5, kProtocol6 };

// The parameters are the number of values, the generation, and null or a value whose reservation is
// durable. kProtocol6 also takes estimate_creation_generation. It returns the last reserved value,
// and the highest durable one that any client has passed. Do not use the values if it has committed
// in another generation. Nodes recognize its encoding, also from earlier libraries, as the only
// write of a sequence that INSERT permits.
Program build_sequence_reservation(const std::string& table, const std::string& column,
                                   std::int64_t margin,
                                   ReservationVersion version = ReservationVersion::kProtocol6);

// Makes later reservations start above parameter(0). It returns the last reserved value.
Program build_sequence_advance(const std::string& table, const std::string& column);
// Likewise, but it also lowers the sequence.
Program build_sequence_assignment(const std::string& table, const std::string& column);

}  // namespace tessdb
