#include <charconv>

#include "base/error.h"
#include "net/connection.h"

namespace seamgrid {

Address parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  Address address{.host = std::string(host)};
  if (colon != std::string_view::npos && !host.empty()) {
    const char* const end = text.data() + text.size();
    const auto result = std::from_chars(text.data() + colon + 1, end, address.port);
    if (result.ec == std::errc() && result.ptr == end) return address;
  }
  throw Error("\"{}\" is not an address: write host:port, with a port up to 65535", text);
}

std::string to_string(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace seamgrid
