#pragma once

// MessagePack for wire messages and stored records. A struct with SG_FIELDS is an array of its fields. A
// reader ignores extra fields and leaves missing ones at their defaults, so a format can grow at its end.
// An enum is its integer, a Blob is `bin`, and a std::variant is [index, value].

#include <algorithm>
#include <msgpack.hpp>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"
#include "base/unpacker.h"

namespace seamgrid {

/// A blob's bytes that were left out of a packed value, and belong before `offset`.
struct SharedBlob {
  size_t offset = 0;
  Blob blob;
};

/// Appends to a vector, which it lengthens in steps, so that most writes are one store.
class PackSink {
 public:
  PackSink(Bytes& bytes, std::vector<SharedBlob>* shared)
      : bytes_(bytes), shared_(shared), size_(bytes.size()) {}
  PackSink(const PackSink&) = delete;
  ~PackSink() { bytes_.resize(size_); }

  void write(const char* data, size_t size) {
    if (bytes_.size() - size_ < size) return write_past_end(data, size);
    std::copy_n(data, size, reinterpret_cast<char*>(bytes_.data()) + size_);
    size_ += size;
  }
  void write(const Blob& blob) {
    constexpr size_t kLeastShared = 4096;  // A smaller one costs less to copy.
    if (shared_ != nullptr && blob.size() >= kLeastShared) return shared_->push_back({size_, blob});
    write(text_of(blob.view()).data(), blob.size());
  }

 private:
  void write_past_end(const char* data, size_t size);

  Bytes& bytes_;
  std::vector<SharedBlob>* shared_;
  size_t size_;  ///< What lies past this in `bytes_` is spare.
};

/// The library's packer, with a way back to its sink.
struct Packer : msgpack::packer<PackSink> {
  explicit Packer(Bytes& out, std::vector<SharedBlob>* shared = nullptr) : packer(&sink), sink(out, shared) {}
  PackSink sink;
};

/// Appends `value` to `out`.
template <class T>
void pack(const T& value, Bytes& out) {
  Packer(out).pack(value);
}

/// The same, but large blobs go to `shared`. They must own their bytes.
template <class T>
void pack(const T& value, Bytes& out, std::vector<SharedBlob>& shared) {
  Packer(out, &shared).pack(value);
}

template <class T>
Bytes pack(const T& value) {
  Bytes out;
  pack(value, out);
  return out;
}

/// The bytes may come from anyone: this throws `Error` if they are malformed. The result owns its data.
template <class T>
T unpack(ByteView bytes) {
  T value{};
  Unpacker(bytes).read(value);
  return value;
}

/// The same for what this process or its children have packed, whose lists may have any length.
template <class T>
T unpack_own(ByteView bytes) {
  T value{};
  Unpacker(bytes, SIZE_MAX).read(value);
  return value;
}

}  // namespace seamgrid

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <class T>
  struct pack<T, std::enable_if_t<seamgrid::HasFields<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      return out.pack(value.fields());
    }
  };

  template <class T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, T value) const {
      return out.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };

  template <>
  struct pack<seamgrid::Blob> {
    packer<seamgrid::PackSink>& operator()(packer<seamgrid::PackSink>& out,
                                           const seamgrid::Blob& blob) const {
      out.pack_bin(blob.size());
      static_cast<seamgrid::Packer&>(out).sink.write(blob);
      return out;
    }
  };

  template <class... Ts>
  struct pack<std::variant<Ts...>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const std::variant<Ts...>& value) const {
      out.pack_array(2).pack(value.index());
      std::visit([&](const auto& held) { out.pack(held); }, value);
      return out;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
