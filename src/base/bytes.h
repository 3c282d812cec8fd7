#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace seamgrid {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Immutable bytes with shared ownership, on the heap or in a mapping. Cheap to copy.
class Blob {
 public:
  Blob() = default;
  explicit Blob(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  Blob(std::shared_ptr<const void> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}

  ByteView view() const { return view_; }
  size_t size() const { return view_.size(); }
  Blob slice(size_t offset, size_t size) const { return {owner_, view_.subspan(offset, size)}; }

  friend bool operator==(const Blob& a, const Blob& b) { return text_of(a.view_) == text_of(b.view_); }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

}  // namespace seamgrid
