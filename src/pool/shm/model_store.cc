#include "pool/shm/model_store.h"

#include <sys/mman.h>

#include "base/error.h"
#include "pool/shm/shared_file.h"

namespace seamgrid::pool {
namespace {

uint64_t kernel_offset(const ModelPlace& place) { return page_aligned(place.model_bytes); }
uint64_t size_of(const ModelPlace& place) { return kernel_offset(place) + place.kernel_bytes; }
/// What lies past its size is a hole, and takes no memory.
uint64_t room_of(const ModelPlace& place) { return huge_page_aligned(size_of(place)); }

}  // namespace

ModelStore::ModelStore() : file_(create_shared_file("seamgrid-models")) {}

ModelPlace ModelStore::add(const Model& model) {
  const Blob kernel = KernelModel(model).tables();
  ModelPlace place{0, model.bytes().size(), kernel.size()};
  std::unique_lock lock(mutex_);
  place.key = ++last_key_;
  place.offset = space_.take(room_of(place));
  lock.unlock();
  try {
    write_shared(file_, place.offset, model.bytes().view());
    write_shared(file_, place.offset + kernel_offset(place), kernel.view());
    // Or each unit's first window of each model would take dozens of page faults, all in a run's first
    // second.
    use_huge_pages(file_, place.offset, size_of(place));
  } catch (const Error&) {
    release(place);
    throw;
  }
  return place;
}

Model ModelStore::own(const std::shared_ptr<const ModelStore>& store, const ModelPlace& place) {
  std::shared_ptr<uint8_t> mapping = map_shared(store->file_, place.offset, place.model_bytes, PROT_READ);
  const ByteView bytes(mapping.get(), place.model_bytes);
  const auto release = [store, place, mapping = std::move(mapping)](const void*) { store->release(place); };
  return Model::trusted({std::shared_ptr<const void>(bytes.data(), release), bytes});
}

void ModelStore::release(const ModelPlace& place) const {
  free_shared(file_, place.offset, room_of(place));
  const std::lock_guard lock(mutex_);
  space_.give_back(place.offset, room_of(place));
}

KernelModel ModelStore::map(const ModelPlace& place) const {
  const std::shared_ptr<uint8_t> mapping = map_shared(file_, place.offset, room_of(place), PROT_READ);
  const Blob all(mapping, {mapping.get(), room_of(place)});
  return {Model::trusted(all.slice(0, place.model_bytes)),
          all.slice(kernel_offset(place), place.kernel_bytes)};
}

}  // namespace seamgrid::pool
