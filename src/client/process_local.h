#pragma once

#include <cstdint>
#include <memory>

namespace seamgrid {

/// Differs between a process and each child that it forks. Much quicker than `getpid`.
uint64_t fork_depth();

/// Owns something that a forked child can neither use nor destroy, since its threads aren't there and its
/// locks may be held. The child leaks it.
template <class Value>
class ProcessLocal {
 public:
  explicit ProcessLocal(std::shared_ptr<Value> value) : value_(std::move(value)) {}
  ProcessLocal(const ProcessLocal&) = delete;
  ProcessLocal& operator=(const ProcessLocal&) = delete;
  ~ProcessLocal() {
    if (!inherited()) value_.~shared_ptr();
  }

  bool inherited() const { return made_at_ != fork_depth(); }
  /// Unless inherited.
  const std::shared_ptr<Value>& get() const { return value_; }

 private:
  const uint64_t made_at_ = fork_depth();
  union {
    std::shared_ptr<Value> value_;
  };
};

}  // namespace seamgrid
