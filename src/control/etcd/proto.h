#pragma once

#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace seamgrid {

/// A protocol buffer in etcd's files. It knows numbers and bytes, which are all that those have, and it
/// points into the bytes that it was given. A field that is missing is 0 or empty.
class Proto {
 public:
  explicit Proto(std::string_view rest) {
    constexpr uint64_t kHasLength = 2;
    while (!rest.empty()) {
      const uint64_t key = take_varint(rest);
      Field& field = fields_.emplace_back(Field{.id = key >> 3, .number = take_varint(rest)});
      if ((key & 7) != kHasLength) continue;
      field.bytes = rest.substr(0, field.number);
      rest.remove_prefix(field.bytes.size());
    }
  }

  uint64_t number(uint64_t id) const { return find(id).number; }
  std::string_view bytes(uint64_t id) const { return find(id).bytes; }
  /// Of a repeated field.
  std::vector<Proto> messages(uint64_t id) const {
    std::vector<Proto> found;
    for (const Field& field : fields_) {
      if (field.id == id) found.emplace_back(field.bytes);
    }
    return found;
  }

 private:
  struct Field {
    uint64_t id = 0;
    uint64_t number = 0;
    std::string_view bytes;
  };

  static uint64_t take_varint(std::string_view& rest) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !rest.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(rest.front());
      rest.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

  Field find(uint64_t id) const {
    for (const Field& field : fields_) {
      if (field.id == id) return field;
    }
    return {};
  }

  std::vector<Field> fields_;
};

}  // namespace seamgrid
