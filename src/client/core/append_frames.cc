#include "client/core/append_frames.h"

namespace seamgrid {
namespace {

using roundlog::Append;
using roundlog::Request;

/// Field by field, but blobs must be the very same bytes.
template <class T>
bool is_same(const T& one, const T& other) {
  if constexpr (std::is_same_v<T, Blob>) {
    return one.view().data() == other.view().data() && one.size() == other.size();
  } else if constexpr (std::is_same_v<T, decltype(Request::body)>) {
    return one.index() == other.index() && is_same(std::get<Append>(one), std::get<Append>(other));
  } else if constexpr (HasFields<T>) {
    return [&]<size_t... kField>(std::index_sequence<kField...>) {
      return (is_same(std::get<kField>(one.fields()), std::get<kField>(other.fields())) && ...);
    }
    (std::make_index_sequence<std::tuple_size_v<decltype(one.fields())>>());
  } else if constexpr (std::ranges::range<T>) {
    return std::ranges::equal(one, other, is_same<typename T::value_type>);
  } else {
    return one == other;
  }
}

}  // namespace

const Blob& AppendFrames::of(const Request& request) {
  if (is_same(request, last_)) return framed_;
  constexpr size_t kFieldBytes = 320;
  size_t size = 0;
  for (const roundlog::Entry& entry : std::get<Append>(request.body).entries) size += entry.cost();
  Bytes bytes;
  bytes.reserve(kFieldBytes + size);
  const size_t begin = begin_frame(bytes);
  pack(wire::AsAlternative<wire::ToNode, Request>{request}, bytes);
  std::vector<SharedBlob> none;
  finish_frame(bytes, begin, none, 0);
  std::tie(last_, framed_) = std::pair(request, Blob(std::move(bytes)));
  return framed_;
}

}  // namespace seamgrid
