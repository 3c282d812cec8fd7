#include "pool/shm/backplane.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "pool/shm/shared_file.h"

namespace seamgrid::pool {
namespace {

/// Of all that a pool shares with its units.
constexpr uint32_t kLayoutVersion = 8;
constexpr size_t kHeaderBytes = size_t{2} << 20;
/// Holds the answers for a few of the largest usual windows, so that a worker needn't wait for the pool.
constexpr size_t kWorkerRingBytes = size_t{256} << 10;
constexpr size_t kUnitRingBytes = size_t{32} << 10;

struct Label {
  uint32_t version;
  uint32_t units;
};

struct alignas(64) UnitSigns {
  std::array<WorkerSigns, kWorkerClasses.size()> by_class;
};

size_t unit_rings_offset(size_t units) {
  return kHeaderBytes + 2 * kWorkerClasses.size() * units * kWorkerRingBytes;
}
size_t total_bytes(size_t units) { return unit_rings_offset(units) + units * units * kUnitRingBytes; }

}  // namespace

struct Backplane::Header {
  Label label;
  Doorbell pool_doorbell;
  std::array<Doorbell, kMaxUnits * kWorkerClasses.size()> doorbells;
  std::array<WorkQueue, kPriorities.size()> queues;
  std::array<Sleepers, kWorkerClasses.size()> sleepers;
  std::array<UnitSigns, kMaxUnits> signs;
  std::array<ShownCore, kMaxUnits + 1> cores;  ///< Of the prompt workers, and then of the pool.
};

Backplane::Backplane(uint32_t units)
    : memory_(create_shared_file("seamgrid-rings")),
      pool_eventfd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      units_(units) {
  static_assert(sizeof(Header) <= kHeaderBytes && kMaxUnits * kWorkerClasses.size() <= Doorbell::kSources);
  if (units == 0 || units > kMaxUnits) throw Error("{} units were asked for; give 1 to {}", units, kMaxUnits);
  if (pool_eventfd_.get() < 0) throw_errno("making the pool's doorbell");
  if (ftruncate(memory_.get(), total_bytes(units)) != 0) throw_errno("sizing the units' shared memory");
  map();
  header().label = {kLayoutVersion, units};
}

Backplane::Backplane(Fd memory, Fd pool_eventfd)
    : memory_(std::move(memory)), pool_eventfd_(std::move(pool_eventfd)) {
  Label label{};
  if (pread(memory_.get(), &label, sizeof label, 0) != sizeof label) {
    throw Error("a unit has no pool to serve; only nodes and other commands start units");
  }
  if (label.version != kLayoutVersion) {
    throw Error("the pool's shared memory has version {}, and this program reads {}; restart the node",
                label.version, kLayoutVersion);
  }
  units_ = label.units;
  map();
}

void Backplane::map() { mapping_ = map_shared(memory_, 0, total_bytes(units_), PROT_READ | PROT_WRITE); }

Backplane::Header& Backplane::header() const { return *reinterpret_cast<Header*>(mapping_.get()); }
Doorbell& Backplane::pool_doorbell() const { return header().pool_doorbell; }
Doorbell& Backplane::doorbell(uint32_t worker) const { return header().doorbells[worker]; }
WorkQueue& Backplane::queue(Priority priority) const {
  return header().queues[static_cast<size_t>(priority)];
}
Sleepers& Backplane::sleepers(WorkerClass worker_class) const {
  return header().sleepers[static_cast<size_t>(worker_class)];
}

WorkerSigns& Backplane::signs(uint32_t worker) const {
  return header().signs[worker % units_].by_class[worker / units_];
}

std::span<ShownCore> Backplane::cores() const { return {header().cores.data(), units_ + 1}; }
CorePlacement Backplane::pool_placement() const { return {cores(), units_, read_siblings()}; }
std::optional<CorePlacement> Backplane::placement(uint32_t worker) const {
  if (worker >= units_) return std::nullopt;
  return CorePlacement(cores(), worker, read_siblings());
}

Ring Backplane::worker_ring(uint32_t index) const {
  return Ring({mapping_.get() + kHeaderBytes + index * kWorkerRingBytes, kWorkerRingBytes});
}

Ring Backplane::unit_ring(uint32_t from, uint32_t to) const {
  const size_t index = size_t{from} * units_ + to;
  return Ring({mapping_.get() + unit_rings_offset(units_) + index * kUnitRingBytes, kUnitRingBytes});
}

std::unique_ptr<RingLink> Backplane::fresh_link_to_worker(uint32_t worker) const {
  Ring orders = worker_ring(2 * worker);
  Ring reports = worker_ring(2 * worker + 1);
  orders.reset();
  reports.reset();
  doorbell(worker).stop_watching();
  return std::make_unique<RingLink>(orders, reports, BellPush(doorbell(worker), kPoolSource));
}

std::unique_ptr<RingLink> Backplane::link_to_pool(uint32_t worker) const {
  return std::make_unique<RingLink>(worker_ring(2 * worker + 1), worker_ring(2 * worker),
                                    BellPush(pool_doorbell(), worker, pool_eventfd_.get()));
}

std::unique_ptr<RingLink> Backplane::link_between(uint32_t unit, uint32_t neighbour) const {
  return std::make_unique<RingLink>(unit_ring(unit, neighbour), unit_ring(neighbour, unit),
                                    BellPush(doorbell(neighbour), unit));
}

}  // namespace seamgrid::pool
