#pragma once

// The binary encoding of every message, log record and file header. An aggregate is encoded as its
// fields in declaration order, so a plain struct is its own schema:
//   integer, enum, double, duration   fixed width, little-endian
//   bool                              one byte, 0 or 1
//   string, ByteView, container       varint count, then the elements
//   std::array, std::pair             the elements
//   std::optional                     bool, then the value if present
//   std::variant                      one-byte index, then the alternative
//   Status                            code, then the message if it is an error
//   ExtensibleStruct                  size of the fields (4), then the fields
// Specialize Codec for any other type.

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>

#include "common/buffer.h"
#include "tessdb/status.h"

namespace tessdb {

static_assert(std::endian::native == std::endian::little);

template <typename T>
struct Codec;

// Appends the encoding of each of `values` to `output`.
template <typename... T>
void encode(Buffer& output, const T&... values) {
  (Codec<T>::write(output, values), ...);
}

[[gnu::always_inline]] inline std::size_t get_varint_size(std::uint64_t value) {
  return value < 0x80 ? 1 : (std::bit_width(value) + 6) / 7;
}

// The store functions write to memory that the caller has sized, and return the end of their
// output.
[[gnu::always_inline]] inline char* store_varint(char* output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    *output++ = static_cast<char>(value | 0x80);
  }
  *output = static_cast<char>(value);
  return output + 1;
}

// Returns the size of `size` bytes with their count.
[[gnu::always_inline]] inline std::size_t get_counted_size(std::size_t size) {
  return get_varint_size(size) + size;
}

[[gnu::always_inline]] inline char* store_counted_bytes(char* output, ByteView bytes) {
  return store_bytes(store_varint(output, bytes.size()), bytes);
}

inline void encode_varint(Buffer& output, std::uint64_t value) {
  store_varint(output.extend(get_varint_size(value)), value);
}

// Reads untrusted bytes. After the first error every read returns an empty value, so a caller
// checks is_ok once, before it acts on the values. Decoded ByteViews point into the input.
class Decoder {
 public:
  explicit Decoder(ByteView input) : remainder_(input) {}

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  template <typename... T>
  void read_into(T&... values) {
    (Codec<T>::read(*this, values), ...);
  }

  [[gnu::always_inline]] ByteView read_bytes(std::size_t count) {
    if (count > remainder_.size()) [[unlikely]] {
      set_failed();
      return {};
    }
    const ByteView bytes(remainder_.data(), count);
    remainder_.remove_prefix(count);
    return bytes;
  }

  [[gnu::always_inline]] std::uint64_t read_varint() {
    const bool is_short = !remainder_.empty() && static_cast<std::uint8_t>(remainder_[0]) < 0x80;
    if (is_short) [[likely]] {
      return static_cast<std::uint8_t>(read_bytes(1).front());
    }
    const auto [value, size] = parse_varint(remainder_);
    read_bytes(size);
    return value;
  }

  // Calls `read_fields` with a copy of this decoder, which the compiler can keep in registers. The
  // copy has no memory limit.
  template <typename Reader>
  void read_through_copy(Reader&& read_fields) {
    Decoder copy(remainder_);
    read_fields(copy);
    remainder_ = copy.remainder_;
    is_ok_ &= copy.is_ok_;
  }

  // Calls `read_contents`, which sees only the next `size` bytes, and skips those that it leaves.
  template <typename Reader>
  void read_section(std::size_t size, Reader&& read_contents) {
    const ByteView section = read_bytes(size);
    const ByteView following = std::exchange(remainder_, section);
    read_contents();
    remainder_ = is_ok_ ? following : ByteView();
  }

  // Makes reading fail once the elements of all containers need more than `byte_count` bytes.
  void set_memory_limit(std::size_t byte_count) { memory_limit_ = byte_count; }
  void add_memory_use(std::size_t byte_count) {
    memory_use_ += byte_count;
    if (is_memory_limit_exceeded()) {
      set_failed();
    }
  }
  [[nodiscard]] bool is_memory_limit_exceeded() const { return memory_use_ > memory_limit_; }

  void set_failed() {
    is_ok_ = false;
    remainder_ = {};
  }
  [[nodiscard]] bool is_ok() const { return is_ok_; }
  // Returns true if all input was read without an error.
  [[nodiscard]] bool is_complete() const { return is_ok_ && remainder_.empty(); }
  [[nodiscard]] ByteView get_remainder() const { return remainder_; }

 private:
  // Returns the value and its size, or 0 and SIZE_MAX if `input` does not start with a varint.
  [[gnu::noinline]] static std::pair<std::uint64_t, std::size_t> parse_varint(ByteView input) {
    if (input.size() >= 2 && (load_unaligned<std::uint16_t>(input.data()) & 0x8080) == 0x80) {
      return {(input[0] & 0x7F) | input[1] << 7, 2};
    }
    constexpr std::size_t kMaxSize = 10;
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < std::min(input.size(), kMaxSize); ++index) {
      const auto byte = static_cast<std::uint8_t>(input[index]);
      value |= std::uint64_t{byte & 0x7FU} << 7 * index;
      if (byte < 0x80) {
        return {value, index + 1};
      }
    }
    return {0, SIZE_MAX};
  }

  ByteView remainder_;
  bool is_ok_ = true;
  std::size_t memory_use_ = 0;
  std::size_t memory_limit_ = SIZE_MAX;
};

// Returns std::nullopt unless `input` is exactly one encoded T.
template <typename T>
std::optional<T> decode(ByteView input) {
  Decoder decoder(input);
  std::optional<T> value(std::in_place);
  decoder.read_into(*value);
  if (!decoder.is_complete()) {
    value.reset();
  }
  return value;
}

template <typename... T>
std::string encode_to_string(const T&... values) {
  Buffer buffer;
  encode(buffer, values...);
  return std::string(buffer.get_view());
}

// The last field of a message: all remaining bytes, without a count.
struct TrailingBytes {
  ByteView bytes;
};

template <typename T>
concept FixedWidthValue = std::is_arithmetic_v<T> || std::is_enum_v<T>;

// Its Codec has `store` and `load`, which need no bounds check.
template <typename T>
concept FixedSizeEncoding = (Codec<T>::get_fixed_size() > 0);

// Checks the bounds once for each run of fields that have a fixed size.
template <typename T>
struct AggregateCodec {
  // Returns 0 unless all fields have a fixed size.
  static constexpr std::size_t get_fixed_size() {
    return find_run<0>().end_index == boost::pfr::tuple_size_v<T> ? find_run<0>().size : 0;
  }

  template <std::size_t kIndex = 0>
  static void write(Buffer& output, const T& value) {
    if constexpr (constexpr Run kRun = find_run<kIndex>(); kRun.size > 0) {
      store<kIndex>(output.extend(kRun.size), value);
      write<kRun.end_index>(output, value);
    } else if constexpr (kIndex < boost::pfr::tuple_size_v<T>) {
      encode(output, boost::pfr::get<kIndex>(value));
      write<kIndex + 1>(output, value);
    }
  }
  template <std::size_t kIndex = 0>
  static void read(Decoder& input, T& value) {
    if constexpr (constexpr Run kRun = find_run<kIndex>(); kRun.size > 0) {
      static constexpr std::array<char, kRun.size> kZeros{};
      const ByteView bytes = input.read_bytes(kRun.size);
      if (!load<kIndex>(bytes.empty() ? kZeros.data() : bytes.data(), value)) [[unlikely]] {
        input.set_failed();
      }
      read<kRun.end_index>(input, value);
    } else if constexpr (kIndex < boost::pfr::tuple_size_v<T>) {
      input.read_into(boost::pfr::get<kIndex>(value));
      read<kIndex + 1>(input, value);
    }
  }

  // These two handle the run that starts at kIndex. `load` returns false for an invalid value.
  template <std::size_t kIndex = 0>
  [[gnu::always_inline]] static void store(char* bytes, const T& value) {
    if constexpr (find_run<kIndex>().size > 0) {
      Codec<Field<kIndex>>::store(bytes, boost::pfr::get<kIndex>(value));
      store<kIndex + 1>(bytes + Codec<Field<kIndex>>::get_fixed_size(), value);
    }
  }
  template <std::size_t kIndex = 0>
  [[gnu::always_inline]] static bool load(const char* bytes, T& value) {
    if constexpr (find_run<kIndex>().size > 0) {
      const bool is_valid = Codec<Field<kIndex>>::load(bytes, boost::pfr::get<kIndex>(value));
      return load<kIndex + 1>(bytes + Codec<Field<kIndex>>::get_fixed_size(), value) && is_valid;
    }
    return true;
  }

 private:
  template <std::size_t kIndex>
  using Field = std::remove_const_t<boost::pfr::tuple_element_t<kIndex, T>>;

  struct Run {
    std::size_t end_index;
    std::size_t size;
  };

  template <std::size_t kIndex>
  static constexpr Run find_run() {
    if constexpr (kIndex < boost::pfr::tuple_size_v<T>) {
      if constexpr (FixedSizeEncoding<Field<kIndex>>) {
        constexpr Run kRemainder = find_run<kIndex + 1>();
        return {kRemainder.end_index, kRemainder.size + Codec<Field<kIndex>>::get_fixed_size()};
      }
    }
    return {kIndex, 0};
  }
};

// Inlines the code of all fields, which the compiler otherwise leaves as a call for each nested
// aggregate. Types that own memory are left out, because their code would be large.
template <typename T>
struct FlatAggregateCodec : AggregateCodec<T> {
  [[gnu::flatten]] static void write(Buffer& output, const T& value) {
    AggregateCodec<T>::write(output, value);
  }
  [[gnu::flatten]] static void read(Decoder& input, T& value) {
    input.read_through_copy([&](Decoder& copy) { AggregateCodec<T>::read(copy, value); });
  }
};

template <typename T>
struct Codec : std::conditional_t<std::is_trivially_copyable_v<T>, FlatAggregateCodec<T>,
                                  AggregateCodec<T>> {};

// A later version may append fields to a struct that has `static constexpr bool kIsExtensible`.
// A reader skips the fields that it does not know, and gives absent ones their default values.
template <typename T>
inline constexpr bool kHasExtensionArea = requires {
  T::kIsExtensible;
};

template <typename T>
concept ExtensibleStruct = kHasExtensionArea<T>;

template <ExtensibleStruct T>
struct Codec<T> {
  static void write(Buffer& output, const T& value) {
    encode(output, std::uint32_t{0});
    const std::size_t start = output.size();
    AggregateCodec<T>::write(output, value);
    store_unaligned(output.data() + start - sizeof(std::uint32_t),
                    static_cast<std::uint32_t>(output.size() - start));
  }
  static void read(Decoder& input, T& value) {
    value = T{};
    input.read_section(input.read<std::uint32_t>(), [&] {
      boost::pfr::for_each_field(value, [&](auto& field) {
        if (!input.get_remainder().empty()) {
          input.read_into(field);
        }
      });
    });
  }
};

template <FixedWidthValue T>
struct Codec<T> {
  static constexpr std::size_t get_fixed_size() { return sizeof(T); }
  static void store(char* bytes, T value) { store_unaligned(bytes, value); }
  static bool load(const char* bytes, T& value) {
    value = load_unaligned<T>(bytes);
    return true;
  }
  static void write(Buffer& output, T value) { store_unaligned(output.extend(sizeof(T)), value); }
  static void read(Decoder& input, T& value) {
    const ByteView bytes = input.read_bytes(sizeof(T));
    value = bytes.empty() ? T{} : load_unaligned<T>(bytes.data());
  }
};

template <>
struct Codec<bool> {
  static constexpr std::size_t get_fixed_size() { return 1; }
  static void store(char* bytes, bool value) { *bytes = static_cast<char>(value); }
  static bool load(const char* bytes, bool& value) {
    const auto byte = static_cast<std::uint8_t>(*bytes);
    value = byte == 1;
    return byte <= 1;
  }
  static void write(Buffer& output, bool value) {
    encode(output, static_cast<std::uint8_t>(value));
  }
  static void read(Decoder& input, bool& value) {
    if (const auto byte = input.read<char>(); !load(&byte, value)) {
      input.set_failed();
    }
  }
};

template <typename T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, ByteView>;

template <ByteString T>
struct Codec<T> {
  static void write(Buffer& output, ByteView value) {
    store_counted_bytes(output.extend(get_counted_size(value.size())), value);
  }
  static void read(Decoder& input, T& value) { value = input.read_bytes(input.read_varint()); }
};

template <>
struct Codec<TrailingBytes> {
  static void write(Buffer& output, TrailingBytes value) { output.append(value.bytes); }
  static void read(Decoder& input, TrailingBytes& value) {
    value.bytes = input.read_bytes(input.get_remainder().size());
  }
};

template <typename T>
concept GrowableContainer = !ByteString<T> && requires(T container) {
  container.begin();
  container.clear();
};

template <GrowableContainer T>
struct Codec<T> {
  static void write(Buffer& output, const T& container) {
    encode_varint(output, container.size());
    for (const typename T::value_type& element : container) {
      encode(output, element);
    }
  }
  // Memory grows with the elements that are present, not with the declared count.
  static void read(Decoder& input, T& container) {
    container.clear();
    std::uint64_t count = input.read_varint();
    if (count > input.get_remainder().size()) {
      input.set_failed();
    } else {
      input.add_memory_use(count * sizeof(typename T::value_type));
    }
    for (; count > 0 && input.is_ok(); --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        container.insert(input.read<std::pair<typename T::key_type, typename T::mapped_type>>());
      } else if constexpr (requires {
                             { container.emplace_back() } -> std::same_as<typename T::value_type&>;
                           }) {
        input.read_into(container.emplace_back());
      } else {
        container.insert(container.end(), input.read<typename T::value_type>());
      }
    }
  }
};

template <typename T, std::size_t kSize>
struct Codec<std::array<T, kSize>> {
  static void write(Buffer& output, const std::array<T, kSize>& elements) {
    for (const T& element : elements) {
      encode(output, element);
    }
  }
  static void read(Decoder& input, std::array<T, kSize>& elements) {
    for (T& element : elements) {
      input.read_into(element);
    }
  }
};

template <typename First, typename Second>
struct Codec<std::pair<First, Second>> {
  static void write(Buffer& output, const std::pair<First, Second>& value) {
    encode(output, value.first, value.second);
  }
  static void read(Decoder& input, std::pair<First, Second>& value) {
    input.read_into(value.first, value.second);
  }
};

template <typename T>
struct Codec<std::optional<T>> {
  static void write(Buffer& output, const std::optional<T>& value) {
    encode(output, value.has_value());
    if (value) {
      encode(output, *value);
    }
  }
  static void read(Decoder& input, std::optional<T>& value) {
    value.reset();
    if (input.read<bool>()) {
      input.read_into(value.emplace());
    }
  }
};

template <typename... T>
struct Codec<std::variant<T...>> {
  static void write(Buffer& output, const std::variant<T...>& value) {
    encode(output, static_cast<std::uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { encode(output, alternative); }, value);
  }
  static void read(Decoder& input, std::variant<T...>& value) {
    const auto index = input.read<std::uint8_t>();
    std::uint8_t candidate = 0;
    if (!((candidate++ == index && (value.template emplace<T>(input.read<T>()), true)) || ...)) {
      input.set_failed();
    }
  }
};

// A decoded duration is limited to about 36 years, so adding it to a time point cannot overflow.
template <>
struct Codec<std::chrono::nanoseconds> {
  static void write(Buffer& output, std::chrono::nanoseconds value) {
    encode(output, value.count());
  }
  static void read(Decoder& input, std::chrono::nanoseconds& value) {
    constexpr std::int64_t kLimit = std::int64_t{1} << 60;
    value = std::chrono::nanoseconds(std::clamp(input.read<std::int64_t>(), -kLimit, kLimit));
  }
};

template <>
struct Codec<Status> {
  static void write(Buffer& output, const Status& status) {
    encode(output, status.get_code());
    if (!status.is_ok()) {
      encode(output, status.get_message());
    }
  }
  static void read(Decoder& input, Status& status) {
    const auto code = input.read<ErrorCode>();
    if (code != ErrorCode::kOk) {
      status = Status(code, input.read<std::string>());
    } else if (!status.is_ok()) {
      status = Status();
    }
  }
};

}  // namespace tessdb
