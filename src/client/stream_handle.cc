#include "client/stream_handle.h"

#include <pthread.h>

#include <cstdio>
#include <utility>

#include "client/core/stream_end.h"

namespace seamgrid {
namespace {

/// The process's handles. It is never destroyed, since threads may outlive `main`.
struct Registry {
  static Registry& get() {
    static Registry* const registry = [] {
      std::atexit(save_all_streams);
      pthread_atfork([] { get().mutex.lock(); }, [] { get().mutex.unlock(); },
                     [] {
                       get().is_inherited_ = true;
                       get().mutex.unlock();
                     });
      return new Registry;
    }();
    return *registry;
  }

  /// Call it with the lock. A forked child drops its parent's only here, since that frees memory, and another
  /// thread may have held the allocator's lock at the fork.
  std::vector<std::weak_ptr<StreamHandle>>& handles() {
    if (std::exchange(is_inherited_, false)) handles_.clear();
    return handles_;
  }

  std::mutex mutex;

 private:
  std::vector<std::weak_ptr<StreamHandle>> handles_;
  bool is_inherited_ = false;
};

void report(const std::string& message) { std::fprintf(stderr, "seamgrid: %s\n", message.c_str()); }

}  // namespace

void save_all_streams() {
  for (const auto& handle : StreamHandle::enrolled()) handle->leave();
}

StreamHandle::StreamHandle(std::shared_ptr<ClientState> client, const StreamRecord& record)
    : client_(std::move(client)),
      seat_(client_->thread_of(record)),
      title_(fmt::format("stream \"{}\" of user \"{}\"", record.name, record.user)) {}

void StreamHandle::enrol(const std::shared_ptr<StreamHandle>& handle) {
  Registry& registry = Registry::get();
  const Lock lock(registry.mutex);
  auto& handles = registry.handles();
  if (handles.size() == handles.capacity()) {
    std::erase_if(handles, [](const auto& each) { return each.expired(); });
  }
  handles.push_back(handle);
}

std::vector<std::shared_ptr<StreamHandle>> StreamHandle::enrolled(const ClientState* client) {
  std::vector<std::shared_ptr<StreamHandle>> live;
  Registry& registry = Registry::get();
  Lock lock(registry.mutex);
  live.reserve(registry.handles().size());
  for (const auto& handle : registry.handles()) live.push_back(handle.lock());
  lock.unlock();
  std::erase_if(live, [&](const auto& each) { return !each || (client && each->client_.get() != client); });
  return live;
}

void StreamHandle::before_saving(std::function<void()> hand_over) {
  const Lock lock(owner_mutex_);
  hand_over_ = std::move(hand_over);
}

void StreamHandle::take_gathered() {
  const Lock lock(owner_mutex_);
  if (hand_over_) hand_over_();
}

void StreamHandle::save() {
  take_gathered();
  Lock lock(mutex_);
  Unsaved left = unsaved();
  if (left.what.empty()) return;
  const Time start = Clock::now();
  const Time deadline = client_->patience.deadline(start, last_taken_, last_saved_);
  lock.unlock();
  const auto done = [&, goal = left.taken] { return left.what.empty() || left.saved >= goal; };
  for (Duration timeout = deadline - start; !done() && left.obstacle.empty(); timeout = kSaveTimeout) {
    const auto changed = [&, before = left.saved] {
      left = unsaved();
      return left.saved != before || done() || !left.obstacle.empty();
    };
    if (wait(timeout, changed)) continue;
    client_->patience.on_timeout(Clock::now());
    left.obstacle = "the cluster has stopped taking any, since it is down or the stream is full";
  }
  if (done()) return;
  lock.lock();
  reported_ = left.what;
  throw Error("{}: {}: {}", title_, left.what, left.obstacle);
}

void StreamHandle::save_or_report() noexcept {
  take_gathered();
  const auto unreported = [&] {
    const Lock lock(mutex_);
    const std::string what = unsaved().what;
    return what == reported_ ? std::string() : what;
  };
  try {
    if (!unreported().empty()) save();
  } catch (const Error& error) {
    report(error.what());
  } catch (...) {
    const std::string what = unreported();
    if (what.empty()) return;
    report(fmt::format("{}: {}: the wait was interrupted", title_, what));
    const Lock lock(mutex_);
    reported_ = what;
  }
}

void StreamHandle::leave() noexcept {
  if (!client_->options().saves_when_dropped) return;
  save_or_report();
  const Lock lock(mutex_);
  if (const std::string held = take_held_back(); !held.empty()) report(fmt::format("{}: {}", title_, held));
}

void StreamHandle::check(const std::string& failure) const {
  if (failure == StreamEnd::kDeleted) throw StreamDeleted("{}: {}", title_, failure);
  if (!failure.empty()) throw Error("{}: {}", title_, failure);
}

void StreamHandle::check_interrupt() {
  try {
    if (const auto& check = client_->options().check_interrupt) check();
  } catch (...) {
    client_->patience.on_interrupt(Clock::now());
    throw;
  }
}

}  // namespace seamgrid
