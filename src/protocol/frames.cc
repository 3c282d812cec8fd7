#include "protocol/frames.h"

namespace seamgrid::wire {
namespace {

/// A value of one byte takes up to a hundred in memory, so a frame's size alone bounds too little.
constexpr size_t kMaxValues = size_t{1} << 21;
constexpr size_t kMaxDepth = 16;

/// Counts the values that a frame's lists claim, without storing any.
struct ValueCounter : msgpack::null_visitor {
  bool start_array(uint32_t size) { return (values += size) <= kMaxValues; }
  bool start_map(uint32_t) { return false; }

  size_t values = 0;
};

/// The result is valid until this thread's next call, and while the frame is.
msgpack::object parse(ByteView frame) {
  thread_local msgpack::zone zone;
  zone.clear();
  const std::string_view text = text_of(frame);
  if (ValueCounter counter; text.size() > kMaxValues && !msgpack::parse(text.data(), text.size(), counter)) {
    throw Error("malformed message: it isn't MessagePack, or has more than {} values", kMaxValues);
  }
  const size_t size = text.size();
  const auto borrow = [](msgpack::type::object_type, size_t, void*) { return true; };
  return msgpack::unpack(zone, text.data(), size, borrow, nullptr, {size, 0, size, size, 0, kMaxDepth});
}

}  // namespace

template <class Variant>
Variant decode(ByteView frame) {
  try {
    Variant message;
    parse(frame).convert(message);
    return message;
  } catch (const msgpack::unpack_error& error) {
    throw Error("malformed message: {}", error.what());
  } catch (const msgpack::type_error&) {
    throw Error("malformed message: an unknown kind, or a field of the wrong type");
  }
}

template ToNode decode(ByteView);
template FromNode decode(ByteView);

}  // namespace seamgrid::wire
