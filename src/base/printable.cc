#include "base/printable.h"

#include <fmt/format.h>

#include <cstdint>

namespace seamgrid {

std::string printable(std::string_view text) {
  std::string shown;
  for (size_t i = 0; i < text.size(); ++i) {
    // In UTF-8, the controls U+0080 to U+009F are 0xc2 and then their own number.
    const bool is_c1 = text[i] == '\xc2' && i + 1 < text.size() && (text[i + 1] & 0xe0) == 0x80;
    const auto c = static_cast<uint8_t>(text[is_c1 ? ++i : i]);
    if (is_c1 || c == 0x7f || (c < ' ' && c != '\n' && c != '\t')) {
      shown += fmt::format("\\x{:02x}", c);
    } else {
      shown += text[i];
    }
  }
  return shown;
}

}  // namespace seamgrid
