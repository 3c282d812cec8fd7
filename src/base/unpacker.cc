#include "base/unpacker.h"

#include <bit>

#include "base/blob_copy.h"
#include "base/error.h"

namespace seamgrid {

void Unpacker::read(Bytes& bytes) {
  const ByteView view = body();
  bytes.assign(view.begin(), view.end());
}

void Unpacker::read(Blob& blob) { blob = copy_to_blob(body()); }

Unpacker::Head Unpacker::rare_head(uint8_t tag) {
  const auto signed_head = [](int64_t number) {
    return Head{number < 0 ? Kind::kNegative : Kind::kNatural, static_cast<uint64_t>(number)};
  };
  if (tag < 0x90) return {Kind::kMap, tag & 0xfU};
  if (tag < 0xc0) return {Kind::kBytes, tag & 0x1fU};
  if (tag >= 0xe0) return signed_head(static_cast<int8_t>(tag));
  switch (tag) {
    // clang-format off
    case 0xc0: return {Kind::kNil, 0};
    case 0xc2: return {Kind::kBool, 0};
    case 0xc3: return {Kind::kBool, 1};
    case 0xc4: case 0xd9: return {Kind::kBytes, big_endian<uint8_t>()};
    case 0xc5: case 0xda: return {Kind::kBytes, big_endian<uint16_t>()};
    case 0xc6: case 0xdb: return {Kind::kBytes, big_endian<uint32_t>()};
    case 0xca: return {Kind::kReal, std::bit_cast<uint64_t>(double{std::bit_cast<float>(big_endian<uint32_t>())})};
    case 0xcb: return {Kind::kReal, big_endian<uint64_t>()};
    case 0xcc: return {Kind::kNatural, big_endian<uint8_t>()};
    case 0xcf: return {Kind::kNatural, big_endian<uint64_t>()};
    case 0xd0: return signed_head(static_cast<int8_t>(big_endian<uint8_t>()));
    case 0xd1: return signed_head(static_cast<int16_t>(big_endian<uint16_t>()));
    case 0xd2: return signed_head(static_cast<int32_t>(big_endian<uint32_t>()));
    case 0xd3: return signed_head(static_cast<int64_t>(big_endian<uint64_t>()));
    case 0xdc: return {Kind::kList, big_endian<uint16_t>()};
    case 0xdd: return {Kind::kList, big_endian<uint32_t>()};
    case 0xde: return {Kind::kMap, big_endian<uint16_t>()};
    case 0xdf: return {Kind::kMap, big_endian<uint32_t>()};
    default: refuse("it isn't MessagePack, or uses an extension type");
      // clang-format on
  }
}

bool Unpacker::take_nil() {
  require(1);
  if (*next_ != 0xc0) return false;
  next_++;
  return true;
}

// The library writes a whole number as an integer.
double Unpacker::real() {
  const auto [kind, number] = head();
  if (kind == Kind::kNegative) return static_cast<double>(static_cast<int64_t>(number));
  if (kind != Kind::kNatural && kind != Kind::kReal) refuse("a field has the wrong type");
  const double value = kind == Kind::kNatural ? static_cast<double>(number) : std::bit_cast<double>(number);
  // The library's packer converts this one value to an integer that can't hold it.
  if (value == 0x1p64) refuse("a number is out of its range");
  return value;
}

void Unpacker::skip(size_t values) {
  for (; values != 0; values--) {
    require(values);
    const auto [kind, size] = head();
    if (kind == Kind::kBytes) take(size);
    if (kind == Kind::kList) values += size;
    if (kind == Kind::kMap) values += 2 * size;
  }
}

void Unpacker::count_items(size_t size) {
  items_ += size;
  if (items_ > max_items_) throw Error("malformed message: its lists have more than {} values", max_items_);
}

void Unpacker::refuse(const char* reason) { throw Error("malformed message: {}", reason); }

}  // namespace seamgrid
