#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "pool/shm/ring_link.h"

namespace seamgrid::pool {

/// The links of one doorbell's owner, by source. While the owner is awake it polls those that have rung, so
/// that a frame costs one cache miss and no more ringing.
class Switchboard {
 public:
  explicit Switchboard(Doorbell& bell) : bell_(bell), links_(Doorbell::kSources) {}

  /// Null if there is none.
  RingLink* link(uint32_t source) const { return links_[source].get(); }
  void set_link(uint32_t source, std::unique_ptr<RingLink> link) { links_[source] = std::move(link); }

  /// See `RingWriter::write`. `confirm` or `stop_watching` must follow soon.
  void post(uint32_t to, ByteView head, ByteView body) {
    RingLink& link = *links_[to];
    const bool was_unconfirmed = link.is_unconfirmed();
    link.post(head, body);
    if (!was_unconfirmed && link.is_unconfirmed()) unconfirmed_.push_back(to);
  }
  void confirm() {
    for (const uint32_t to : unconfirmed_) {
      if (links_[to]) links_[to]->confirm();
    }
    unconfirmed_.clear();
  }

  /// Calls `serve(source)` for each source that may have news, or has rung and has no link, and returns
  /// whether any call did.
  template <class Serve>
  bool poll(const Serve& serve) {
    bell_.take([&](uint32_t source) {
      if (std::ranges::find(watched_, source) != watched_.end()) return;
      watched_.push_back(source);
      bell_.watch(source);
    });
    return serve_watched(serve);
  }

  /// Comes before sleeping. It is a last `poll`, after which all sources ring again.
  template <class Serve>
  bool stop_watching(const Serve& serve) {
    bell_.stop_watching();
    const bool served = serve_watched(serve);
    watched_.clear();
    confirm();
    return served;
  }

 private:
  template <class Serve>
  bool serve_watched(const Serve& serve) {
    bool served = false;
    for (const uint32_t source : watched_) {
      if (links_[source] && !links_[source]->needs_serving()) continue;
      if (!served) prefetch_all();
      served |= serve(source);
    }
    return served;
  }

  void prefetch_all() const {
    for (const uint32_t source : watched_) {
      if (links_[source]) links_[source]->prefetch();
    }
  }

  Doorbell& bell_;
  std::vector<std::unique_ptr<RingLink>> links_;
  std::vector<uint32_t> watched_;
  std::vector<uint32_t> unconfirmed_;
};

}  // namespace seamgrid::pool
