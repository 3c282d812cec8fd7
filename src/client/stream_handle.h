#pragma once

#include <mutex>

#include "client/client_state.h"
#include "client/process_local.h"

namespace seamgrid {

/// The users' side of a stream end that runs on a `ClientThread`. Calls go there through the loop's mailbox,
/// and its status comes back through a `Latest`. So the two sides share no lock.
///
/// It sees that what the end has taken is saved before it goes away, or that the user is told.
class StreamHandle : public std::enable_shared_from_this<StreamHandle> {
 public:
  /// How long `save` waits for any progress.
  static constexpr Duration kSaveTimeout = Patience::kUsual;

  StreamHandle(const StreamHandle&) = delete;
  StreamHandle& operator=(const StreamHandle&) = delete;
  virtual ~StreamHandle() = default;

  /// Has the handle saved when the process exits.
  static void enrol(const std::shared_ptr<StreamHandle>& handle);
  /// The live handles of this process. With a client, only its own.
  static std::vector<std::shared_ptr<StreamHandle>> enrolled(const ClientState* client = nullptr);

  /// Waits until all that is taken by now is saved, for as long as that makes progress. Otherwise it throws
  /// `Error`, which says what isn't saved.
  void save();
  /// The same, but it says so on standard error, unless it has said just that before.
  void save_or_report() noexcept;
  /// The user can't use the handle again, so anything held back is lost too.
  void leave() noexcept;

  /// For an owner that gathers what it gives the handle. Those three first call `hand_over`, which throws
  /// nothing. Set it to null before the owner goes.
  void before_saving(std::function<void()> hand_over);

  /// Names the stream in a message.
  const std::string& title() const { return title_; }

 protected:
  using Lock = std::unique_lock<std::mutex>;

  struct Unsaved {
    std::string what;      ///< Empty if all is saved.
    std::string obstacle;  ///< Why it never will be, if that is known.
    uint64_t taken = 0;    ///< In any unit.
    uint64_t saved = 0;    ///< In the same.
  };

  StreamHandle(std::shared_ptr<ClientState> client, const StreamRecord& record);

  /// Returns whether `done`, which is called with the lock, came true in time. It sleeps without the lock.
  template <class Done>
  bool wait(Duration timeout, const Done& done) {
    const auto locked = [&] {
      const Lock lock(mutex_);
      return done();
    };
    return changed_.wait(timeout, std::cref(locked), [this] { check_interrupt(); });
  }
  /// Throws `Error`, unless `failure` is empty.
  void check(const std::string& failure) const;

  const std::shared_ptr<ClientState> client_;
  const std::shared_ptr<ClientThread> seat_;
  ClientThread& thread_ = *seat_;
  ChangeSignal changed_;  ///< The loop notifies it after each new status.
  std::mutex mutex_;      ///< Among users' threads only. It guards all that they change, in subclasses too.
  Time last_taken_;       ///< When the user last gave it anything to save.
  std::atomic<Time> last_saved_{};  ///< When the loop last found more of that saved.

 private:
  // These are called with the lock.
  virtual Unsaved unsaved() = 0;
  /// What was taken but can't be sent yet, for a message, if anything. It is given once.
  virtual std::string take_held_back() { return {}; }

  void check_interrupt();
  void take_gathered();

  const std::string title_;
  std::mutex owner_mutex_;
  std::function<void()> hand_over_;  ///< Guarded by it, also while it runs.
  std::string reported_;             ///< The last `Unsaved::what` that the user was told of.
};

/// A user's ownership of a handle. In a forked child it throws `Error` if used, and harms nothing if dropped.
template <class Handle>
class OwnedHandle {
 public:
  explicit OwnedHandle(const std::shared_ptr<Handle>& handle) : handle_(handle) {
    StreamHandle::enrol(handle);
  }
  OwnedHandle(const OwnedHandle&) = delete;
  OwnedHandle& operator=(const OwnedHandle&) = delete;
  ~OwnedHandle() {
    if (!handle_.inherited()) handle_.get()->leave();
  }

  Handle* operator->() const { return &**this; }
  Handle& operator*() const {
    if (!handle_.inherited()) return *handle_.get();
    throw Error("{} was opened by the parent of this forked process, and stays there. Open it again here",
                handle_.get()->title());
  }

 private:
  ProcessLocal<Handle> handle_;
};

}  // namespace seamgrid
