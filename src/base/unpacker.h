#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/fields.h"

namespace seamgrid {

/// Reads MessagePack straight into values, for `unpack` (base/pack.h). The library's reader builds a tree
/// first, which costs several times as much, and 24 bytes for each byte that a sender chooses.
/// Every method throws `Error` on malformed bytes.
class Unpacker {
 public:
  /// Of all lists and maps together, but for lists of numbers. An item of one byte can take a hundred in
  /// memory, so a message's size alone bounds too little.
  static constexpr size_t kMaxItems = size_t{1} << 21;

  explicit Unpacker(ByteView bytes, size_t max_items = kMaxItems)
      : next_(bytes.data()), end_(bytes.data() + bytes.size()), max_items_(max_items) {}

  template <class T>
  void read(T& value) {
    if constexpr (HasFields<T>) {
      read_fields(value.fields());
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(integer<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T>) {
      value = integer<T>();
    } else if constexpr (std::is_floating_point_v<T>) {
      value = static_cast<T>(real());
    } else {
      read_fields(value);  // A pair, tuple or array.
    }
  }
  void read(bool& value) { value = expect(Kind::kBool) != 0; }
  void read(std::string& text) { text = text_of(body()); }
  void read(Bytes& bytes);
  void read(Blob& blob);

  template <class T>
  void read(std::optional<T>& value) {
    value.reset();
    if (!take_nil()) read(value.emplace());
  }

  template <class T>
  void read(std::vector<T>& list) {
    const size_t size = items(Kind::kList);
    if (!std::is_arithmetic_v<T>) count_items(size);
    list.clear();
    list.resize(size);
    for (T& item : list) read(item);
  }

  template <class Key, class T>
  void read(std::map<Key, T>& map) {
    const size_t size = items(Kind::kMap);
    count_items(size);
    map.clear();
    for (size_t i = 0; i < size; i++) {
      Key key{};
      read(key);
      read(map[std::move(key)] = T{});
    }
  }

  template <class... Ts>
  void read(std::variant<Ts...>& value) {
    if (expect(Kind::kList) != 2) refuse("a field has the wrong type");
    const auto wanted = integer<size_t>();
    size_t index = 0;
    if (!((index++ == wanted && (read(value.template emplace<Ts>()), true)) || ...)) {
      refuse("it is of an unknown kind");
    }
  }

 private:
  enum class Kind : uint8_t { kNil, kBool, kNatural, kNegative, kReal, kBytes, kList, kMap };
  /// What a value starts with.
  struct Head {
    Kind kind;
    uint64_t number;  ///< A size, an integer in two's complement, or the bits of a double.
  };

  template <class Tuple>
  void read_fields(Tuple&& fields) {
    size_t left = items(Kind::kList);
    std::apply([&](auto&... field) { ((left != 0 ? (left--, read(field)) : void()), ...); }, fields);
    if (left != 0) skip(left);
  }

  template <class T>
  T integer() {
    const auto [kind, number] = head();
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8_t is a number here.
    constexpr auto kLeast = static_cast<int64_t>(std::numeric_limits<T>::min());
    const bool fits = kind == Kind::kNatural
                          ? number <= uint64_t{std::numeric_limits<T>::max()}
                          : kind == Kind::kNegative && static_cast<int64_t>(number) >= kLeast;
    if (!fits) refuse("a field has the wrong type, or a number is out of its range");
    return static_cast<T>(number);
  }

  /// The forms that fill most messages are read here, and the rest by `rare_head`.
  Head head() {
    const auto tag = big_endian<uint8_t>();
    if (tag < 0x80) return {Kind::kNatural, tag};
    if (tag == 0xcd) return {Kind::kNatural, big_endian<uint16_t>()};
    if (tag == 0xce) return {Kind::kNatural, big_endian<uint32_t>()};
    if ((tag & 0xf0) == 0x90) return {Kind::kList, tag & 0xfU};
    return rare_head(tag);
  }

  template <class T>
  T big_endian() {
    const ByteView bytes = take(sizeof(T));
    T number = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < sizeof(T); i++) number = number << 8 | bytes[i];
    return number;
  }

  ByteView take(size_t size) {
    require(size);
    next_ += size;
    return {next_ - size, size};
  }

  void require(size_t bytes) const {
    if (bytes > static_cast<size_t>(end_ - next_)) refuse("it ends too soon");
  }

  uint64_t expect(Kind kind) {
    const Head found = head();
    if (found.kind != kind) refuse("a field has the wrong type");
    return found.number;
  }

  /// The size of a list or a map, each of whose items takes a byte or more.
  size_t items(Kind kind) {
    const size_t size = expect(kind);
    require(size);
    return size;
  }

  ByteView body() { return take(expect(Kind::kBytes)); }
  Head rare_head(uint8_t tag);
  bool take_nil();
  double real();
  void skip(size_t values);
  void count_items(size_t size);
  [[noreturn]] static void refuse(const char* reason);

  const uint8_t* next_;
  const uint8_t* end_;
  const size_t max_items_;
  size_t items_ = 0;
};

}  // namespace seamgrid
