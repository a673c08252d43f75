#pragma once

#include "protocol/codec.h"

namespace tessdb {

// A view of encoded elements of a fixed size, which are decoded on access. It has the encoding of a
// container, so reading or writing it takes no loop and no allocation.
template <typename T>
class EncodedArray {
 public:
  static constexpr std::size_t kElementSize = Codec<T>::get_fixed_size();

  struct Iterator {
    T operator*() const {
      T element;
      Codec<T>::load(position, element);
      return element;
    }
    void operator++() { position += kElementSize; }
    friend bool operator==(Iterator, Iterator) = default;

    const char* position;
  };

  EncodedArray() = default;
  // `elements` is a concatenation of encodings of T.
  explicit EncodedArray(ByteView elements) : elements_(elements) {}

  [[nodiscard]] ByteView get_bytes() const { return elements_; }
  [[nodiscard]] std::size_t size() const { return elements_.size() / kElementSize; }
  [[nodiscard]] bool empty() const { return elements_.empty(); }
  [[nodiscard]] Iterator begin() const { return {elements_.data()}; }
  [[nodiscard]] Iterator end() const { return {elements_.data() + elements_.size()}; }

 private:
  ByteView elements_;
};

template <typename T>
struct Codec<EncodedArray<T>> {
  static void write(Buffer& output, EncodedArray<T> array) {
    encode_varint(output, array.size());
    output.append(array.get_bytes());
  }
  static void read(Decoder& input, EncodedArray<T>& array) {
    // The limit prevents an overflow, and no input is that long.
    const std::uint64_t count = std::min<std::uint64_t>(input.read_varint(), UINT32_MAX);
    array = EncodedArray<T>(input.read_bytes(count * EncodedArray<T>::kElementSize));
  }
};

}  // namespace tessdb
