#pragma once

// MessagePack for wire messages and stored records. A struct with SG_FIELDS is an array of its fields. A
// reader ignores extra fields and leaves missing ones at their defaults, so a format can grow at its end.
// An enum is its integer, a Blob is `bin`, and a std::variant is [index, value].

#include <msgpack.hpp>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"

namespace seamgrid {

template <class T>
concept HasFields = requires(T value) {
  value.fields();
};

/// Appends `value` to `out`.
template <class T>
void pack(const T& value, Bytes& out) {
  struct Sink {
    Bytes& bytes;
    void write(const char* data, size_t size) {
      const ByteView view = bytes_of({data, size});
      bytes.insert(bytes.end(), view.begin(), view.end());
    }
  } sink{out};
  msgpack::pack(sink, value);
}

template <class T>
Bytes pack(const T& value) {
  Bytes out;
  pack(value, out);
  return out;
}

/// Throws `Error` on malformed bytes. The result owns its data.
template <class T>
T unpack(ByteView bytes) {
  constexpr size_t kMaxDepth = 16;
  const std::string_view text = text_of(bytes);
  const size_t size = text.size();  // No list can have more items than the message has bytes.
  const auto borrow = [](msgpack::type::object_type, size_t, void*) { return true; };
  try {
    T value{};
    msgpack::unpack(text.data(), size, borrow, nullptr, {size, size, size, size, size, kMaxDepth})
        ->convert(value);
    return value;
  } catch (const msgpack::unpack_error& error) {
    throw Error("malformed message: {}", error.what());
  } catch (const msgpack::type_error&) {
    throw Error("malformed message: a field has the wrong type");
  }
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
  struct convert<T, std::enable_if_t<seamgrid::HasFields<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      std::apply([&](auto&... field) { type::make_define_array(field...).msgpack_unpack(in); },
                 value.fields());
      return in;
    }
  };

  template <class T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, T value) const {
      return out.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };
  template <class T>
  struct convert<T, std::enable_if_t<std::is_enum_v<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      value = static_cast<T>(in.as<std::underlying_type_t<T>>());
      return in;
    }
  };

  template <>
  struct pack<seamgrid::Blob> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const seamgrid::Blob& blob) const {
      return out.pack_bin(blob.size()).pack_bin_body(seamgrid::text_of(blob.view()).data(), blob.size());
    }
  };
  template <>
  struct convert<seamgrid::Blob> {
    const msgpack::object& operator()(const msgpack::object& in, seamgrid::Blob& blob) const {
      blob = seamgrid::Blob(in.as<seamgrid::Bytes>());
      return in;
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
  template <class... Ts>
  struct convert<std::variant<Ts...>> {
    const msgpack::object& operator()(const msgpack::object& in, std::variant<Ts...>& value) const {
      if (in.type != type::ARRAY || in.via.array.size != 2) throw type_error();
      const auto wanted = in.via.array.ptr[0].as<size_t>();
      size_t index = 0;
      if (!((index++ == wanted && (in.via.array.ptr[1].convert(value.template emplace<Ts>()), true)) ||
            ...)) {
        throw type_error();
      }
      return in;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
