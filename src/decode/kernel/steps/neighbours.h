#pragma once

// How the steps find rows' neighbours. With uniform tables the one shape stays in registers. Otherwise each
// row names its own. Nothing else in the steps depends on the layout.

#include "decode/kernel/steps/lookahead.h"

SG_BEGIN_KERNEL

/// Reads the cells around `kRows` rows of a list.
template <bool kUniform, uint32_t kLoads, uint32_t kLoadBytes>
struct Reader;

template <uint32_t kLoads, uint32_t kLoadBytes>
struct Reader<true, kLoads, kLoadBytes> {
  const uint8_t* cells;
  HeldShape<kLoads> shape;

  SG_INLINE explicit Reader(const State& state) : cells(state.cells), shape(state.uniform_shape()) {}
  SG_INLINE Rows operator()(const uint32_t* positions, const uint32_t* /*shapes*/) const {
    return read_rows<kLoads, kLoadBytes>([&](uint32_t j) SG_INLINE_LAMBDA { return cells + positions[j]; },
                                         [&](uint32_t)
                                             SG_INLINE_LAMBDA -> const HeldShape<kLoads>& { return shape; });
  }
};

template <uint32_t kLoads, uint32_t kLoadBytes>
struct Reader<false, kLoads, kLoadBytes> {
  const uint8_t* cells;
  const Tables* tables;

  SG_INLINE explicit Reader(const State& state) : cells(state.cells), tables(state.tables) {}
  SG_INLINE Rows operator()(const uint32_t* positions, const uint32_t* shapes) const {
    return read_rows<kLoads, kLoadBytes>(
        [&](uint32_t j) SG_INLINE_LAMBDA { return cells + positions[j]; },
        [&](uint32_t j) SG_INLINE_LAMBDA -> const Shape& { return *tables->at<Shape>(shapes[j]); });
  }
};

template <class Held>
struct BlendReader {
  Held blend;

  SG_INLINE Rows operator()(const uint32_t* positions, const uint32_t* /*shapes*/) const {
    return blend.rows(positions);
  }
};

/// Calls `use` with the reader for the half-pass's part.
template <bool kUniform>
SG_INLINE void with_reader(const State& state, const auto& use) {
  const Tables& tables = *state.tables;
  if constexpr (kRows == 1) {
    use(Reader<kUniform, 1, 0>(state));
  } else {
    const auto use_blend = [&]<class Held>(const Held& blend)
                               SG_INLINE_LAMBDA { use(BlendReader<Held>{blend}); };
    if (kUniform && with_blend(tables, tables.blends[index_of(state.which_part())], state.cells, use_blend))
      return;
    constexpr uint32_t kWide = kRows == 4 ? 64 : 32;
    if (kRows == 4 && tables.load_bytes == 32) return use(Reader<kUniform, kCompiledLoads[0], 32>(state));
    if constexpr (kRows == 2 && kUniform) {
      if (tables.load_bytes == kNarrowLoadBytes)
        return use(Reader<true, kNarrowLoads, kNarrowLoadBytes>(state));
    }
    switch (tables.loads[index_of(state.which_part())]) {
      case kCompiledLoads[0]:
        return use(Reader<kUniform, kCompiledLoads[0], kWide>(state));
      case kCompiledLoads[1]:
        return use(Reader<kUniform, kCompiledLoads[1], kWide>(state));
      case kCompiledLoads[2]:
        return use(Reader<kUniform, kCompiledLoads[2], kWide>(state));
      case kCompiledLoads[3]:
        return use(Reader<kUniform, kCompiledLoads[3], kWide>(state));
      case kCompiledLoads[4]:
        return use(Reader<kUniform, kCompiledLoads[4], kWide>(state));
      default:
        return use(Reader<kUniform, kMaxLoads, kWide>(state));
    }
  }
}

/// Ends a list with sixteen rows that are safe to read.
template <bool kUniform>
SG_INLINE void pad_rows(const State& state, RowList& rows) {
  store(&rows.position[rows.size], 0);
  store(&rows.weights[rows.size], 0);
  if (!kUniform) store(&rows.shape[rows.size], state.shapes()[0]);
}

SG_INLINE Rows load_weights(const uint8_t* weights, const uint32_t* offsets) {
  return each_row([&](uint32_t j) SG_INLINE_LAMBDA { return load_as<Row>(weights + offsets[j]); });
}

/// The same row, `kRows` times.
SG_INLINE Rows repeat(Row row) {
  return each_row([&](uint32_t) SG_INLINE_LAMBDA { return row; });
}

/// Calls `use` with the labels' address.
SG_INLINE void with_labels(const State& state, const auto& use) {
  state.has_short_labels ? use(reinterpret_cast<uint16_t*>(state.labels.data())) : use(state.labels.data());
}
SG_INLINE Vec gather_labels(const uint32_t* labels, Vec position, Mask live) {
  return gather(labels, position, live);
}
SG_INLINE Vec gather_labels(const uint16_t* labels, Vec position, Mask live) {
  return gather_words(reinterpret_cast<const uint8_t*>(labels), position << 1, live) & 0xFFFF;
}

/// Gives edges' names at their other ends. Only the live lanes count.
template <bool kUniform>
struct Crosser;

template <>
struct Crosser<true> {
  Vec steps;

  SG_INLINE explicit Crosser(const State& state)
      : steps(load(reinterpret_cast<const uint32_t*>(state.uniform_shape().steps.data()))) {}
  /// `Shape::steps`, by the low four bits of `lane`.
  SG_INLINE Vec step(Vec lane, Vec /*shape*/, Mask /*live*/) const { return pick(steps, lane); }
  SG_INLINE Vec operator()(Vec name, Vec /*shape*/, Mask live) const { return (*this)(name, live); }
  SG_INLINE Vec operator()(Vec name, Mask /*live*/) const { return (name & ~15U) + pick(steps, name); }
};

template <>
struct Crosser<false> {
  const Tables& tables;
  const uint32_t* stencils_by_layer;
  const Offset* shapes;

  SG_INLINE explicit Crosser(const State& state)
      : tables(*state.tables),
        stencils_by_layer(state.part->stencils_by_layer.data()),
        shapes(state.shapes()) {}
  SG_INLINE Vec step(Vec lane, Vec shape, Mask live) const {
    return gather_words(tables.at<uint8_t>(offsetof(Shape, steps)), shape + ((lane & 15) << 2), live);
  }
  SG_INLINE Vec operator()(Vec name, Vec shape, Mask live) const {
    return (name & ~15U) + step(name, shape, live);
  }
  /// It looks up the shapes.
  SG_INLINE Vec operator()(Vec name, Mask live) const {
    const Vec position = name >> 4;
    const Vec index = gather(stencils_by_layer, position / tables.by_layer_size, live) + position;
    const Vec word = gather_words(tables.at<uint8_t>(0), index * tables.stencil_bytes, live);
    return (*this)(name, gather(shapes, word & (tables.stencil_bytes == 2 ? 0xFFFF : ~0U), live), live);
  }
};

SG_END_KERNEL
