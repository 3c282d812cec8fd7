#pragma once

#include <tuple>

/// Lists a struct's fields for `pack` and `unpack` (base/pack.h). The order is the format: only append.
/// They are templates so that only the files which call them compile the tuples, which is slow.
#define SG_FIELDS(...)                              \
  template <class Binder = ::seamgrid::FieldBinder> \
  auto fields() {                                   \
    return Binder::of(__VA_ARGS__);                 \
  }                                                 \
  template <class Binder = ::seamgrid::FieldBinder> \
  auto fields() const {                             \
    return Binder::of(__VA_ARGS__);                 \
  }

namespace seamgrid {

struct FieldBinder {
  template <class... Fields>
  static std::tuple<Fields&...> of(Fields&... fields) {
    return {fields...};
  }
};

template <class T>
concept HasFields = requires(T value) {
  value.fields();
};

}  // namespace seamgrid
