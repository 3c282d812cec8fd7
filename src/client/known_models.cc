#include "client/known_models.h"

namespace seamgrid {

const std::string& KnownModels::Entry::id() {
  std::call_once(hashed_, [&] { id_ = model.id(); });
  return id_;
}

std::shared_ptr<KnownModels::Entry> KnownModels::of(const Model& model) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [](const auto& item) { return item.second.expired(); });
  std::weak_ptr<Entry>& known = entries_[model.bytes().view().data()];
  std::shared_ptr<Entry> entry = known.lock();
  if (!entry) known = entry = std::make_shared<Entry>(model);
  return entry;
}

std::shared_ptr<KnownModels::Entry> KnownModels::find_or_fetch(const std::string& id,
                                                               const std::function<Model()>& fetch,
                                                               const std::function<void()>& check_interrupt) {
  std::shared_ptr<Entry> entry;
  fetched_.wait(
      Duration::max(), [&] { return (entry = find(id)) || !fetching_.exchange(true); }, check_interrupt);
  if (entry) return entry;
  const std::shared_ptr<void> turn(nullptr, [this](void*) {
    fetching_ = false;
    fetched_.notify();
  });
  return of(fetch());
}

std::shared_ptr<KnownModels::Entry> KnownModels::find(const std::string& id) {
  std::vector<std::shared_ptr<Entry>> live;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [bytes, known] : entries_) live.push_back(known.lock());
  }
  for (const auto& entry : live) {
    if (entry && entry->id() == id) return entry;
  }
  return nullptr;
}

}  // namespace seamgrid
