#include "pool/shm/stored_orders.h"

#include <algorithm>

#include "base/pack.h"

namespace seamgrid::pool {
namespace {

/// An order whose pieces lack their code.
struct StoredOrder {
  Order order;
  uint64_t rounds_offset = 0;
  uint64_t rounds_size = 0;
  std::vector<std::array<uint64_t, 2>> codes;  ///< By piece, its offset in those and its size.
  uint32_t boxes = 1;                          ///< That share it.
  SG_FIELDS(order, rounds_offset, rounds_size, codes, boxes)
};

std::span<CodePiece> pieces_of(Order& order) {
  if (auto* const box = std::get_if<BoxParcel>(&order.work)) return box->parcel.input;
  if (auto* const parcel = std::get_if<Parcel>(&order.work)) return parcel->input;
  return {};
}

/// Joins views that overlap, so that their bytes are copied once.
class Runs {
 public:
  void find_in(std::span<Order> orders) {
    views_.clear();
    offsets_.resize(1);
    for (Order& order : orders) {
      for (const CodePiece& piece : pieces_of(order)) views_.push_back(piece.code.view());
    }
    std::ranges::sort(views_, {}, address);
    size_t kept = 0;
    for (const ByteView view : views_) {
      if (kept == 0 || address(view) > address(views_[kept - 1]) + views_[kept - 1].size()) {
        views_[kept++] = view;
        continue;
      }
      ByteView& run = views_[kept - 1];
      run = {run.data(), std::max(run.size(), address(view) - address(run) + view.size())};
    }
    views_.resize(kept);
    for (const ByteView run : views_) offsets_.push_back(offsets_.back() + run.size());
  }

  std::span<const ByteView> all() const { return views_; }
  /// In all the runs, end to end.
  uint64_t offset_of(ByteView view) const {
    const size_t run = std::ranges::upper_bound(views_, address(view), {}, address) - views_.begin() - 1;
    return offsets_[run] + (address(view) - address(views_[run]));
  }

 private:
  static uintptr_t address(ByteView view) { return reinterpret_cast<uintptr_t>(view.data()); }

  std::vector<ByteView> views_;
  std::vector<uint64_t> offsets_{0};
};

}  // namespace

StoredOrders store_orders(std::vector<Order> orders, OrderStore& store) {
  StoredOrders stored;
  thread_local Runs runs;
  thread_local Bytes packed;
  runs.find_in(orders);
  if (!runs.all().empty()) stored.rounds = store.add_joined(runs.all());
  const OrderPlace rounds = stored.rounds.value_or(OrderPlace{});
  StoredOrder next{.rounds_offset = rounds.offset, .rounds_size = rounds.size};
  stored.orders.reserve(orders.size());
  for (Order& order : orders) {
    const uint32_t boxes = next.boxes = order.boxes();
    if (boxes > 1) {
      // A box reaches its rounds by the headers of the blocks before them in their piece, a cache miss each.
      constexpr uint32_t kPieces = 24;
      std::vector<CodePiece>& input = std::get<BoxParcel>(order.work).parcel.input;
      input = split_pieces(input, 1 + (input.back().end() - input.front().first) / std::min(boxes, kPieces));
    }
    next.codes.clear();
    for (CodePiece& piece : pieces_of(order)) {
      next.codes.push_back({runs.offset_of(piece.code.view()), piece.code.size()});
      piece.code = {};
    }
    next.order = std::move(order);
    packed.clear();
    pack(next, packed);
    stored.orders.insert(stored.orders.end(), boxes, store.add(packed));
  }
  return stored;
}

void StoredOrders::release(OrderStore& store) const {
  if (rounds) store.release(*rounds);
  for (size_t box = 0; box < orders.size(); box++) {
    if (box == 0 || orders[box].offset != orders[box - 1].offset) store.release(orders[box]);
  }
}

Order load_order(const OrderStore& store, const OrderPlace& place, uint32_t index) {
  auto stored = unpack_own<StoredOrder>(store.read(place).view());
  const Blob rounds = store.read({stored.rounds_offset, stored.rounds_size});
  for (size_t piece = 0; const auto [offset, size] : stored.codes)
    pieces_of(stored.order)[piece++].code = rounds.slice(offset, size);
  if (stored.boxes > 1) std::get<BoxParcel>(stored.order.work).box += index;
  return std::move(stored.order);
}

}  // namespace seamgrid::pool
