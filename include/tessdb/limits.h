#pragma once

// Exceeding one of these limits fails with kLimitExceeded. See docs/reference/limits.md.

#include <cstddef>

namespace tessdb {

inline constexpr std::size_t kMaxTableCount = 1024;
inline constexpr std::size_t kMaxColumnCount = 256;
inline constexpr std::size_t kMaxUniqueKeyCount = 16;
inline constexpr std::size_t kMaxIndexCount = 32;
inline constexpr std::size_t kMaxNameSize = 128;
inline constexpr std::size_t kMaxCatalogSize = 4 << 20;

inline constexpr std::size_t kMaxKeySize = 4096;
inline constexpr std::size_t kMaxRowSize = 256 << 10;
// Before and after the period, each. Exceeding it fails with kOverflow.
inline constexpr std::size_t kMaxDecimalDigitCount = 1000;

inline constexpr std::size_t kMaxOperationCount = 32768;
// Reads with expect_result that a program without a return may have beyond kMaxOperationCount.
inline constexpr std::size_t kMaxValidationCount = 131072;
inline constexpr std::size_t kMaxParameterCount = 1 << 20;
inline constexpr std::size_t kMaxReturnedValueCount = 1024;  // For each row.
inline constexpr std::size_t kMaxExpressionDepth = 200;
inline constexpr std::size_t kMaxProgramMemory = 128 << 20;  // Without the contents of strings.
// Successive fetches from other partitions, each of which needs the rows of the previous one.
inline constexpr std::size_t kMaxFetchRoundCount = 256;

// For one transaction in one partition.
inline constexpr std::size_t kMaxWriteSetSize = 24 << 20;
inline constexpr std::size_t kMaxResultsSize = 18 << 20;
inline constexpr std::size_t kMaxExaminedRowCount = 131072;
// An operator costs one step, plus one for each 16 bytes of its text and bytes operands.
inline constexpr std::size_t kMaxEvaluationStepCount = 8 << 20;

// The results that a read or dry run without ranges or references gets from partitions other than
// its home. A node with little free memory has a lower limit, but at least kMaxResultsSize.
inline constexpr std::size_t kMaxRemoteResultsSize = 32 << 20;

// For a program that reads ranges or follows references, in all partitions and executions.
inline constexpr std::size_t kMaxTotalStepCount = 32 << 20;
inline constexpr std::size_t kMaxTotalRowCount = 1 << 20;
// A range takes at least one page from each partition that it involves.
inline constexpr std::size_t kMaxRangePageCount = 100'000;

}  // namespace tessdb
