#pragma once

#include "client/change_signal.h"
#include "device/outbox.h"

namespace seamgrid::device {

/// Turns a shot's corrections and readings into its observables.
class Interpreter {
 public:
  virtual ~Interpreter() = default;

  /// Throws `Error` if one that was read back is malformed.
  virtual void check(const Reading& reading) const = 0;
  virtual void start_shot() = 0;
  /// Completes the next update, which has its extent and edges, and knows whether it failed.
  virtual void follow(std::span<const Reading> readings, Update& update) = 0;
  /// Enough to go on in mid-shot.
  virtual Bytes state() const = 0;
  /// Throws `Error` if the state is malformed.
  virtual void restore(ByteView state) = 0;
};

/// measurements -> converter -> outbox -> line -> interpreter -> updates
class Core {
 public:
  /// Goes on from whatever the stream holds.
  Core(const Model& model, const DeviceOptions& options, std::unique_ptr<Converter> converter,
       std::unique_ptr<Interpreter> interpreter);
  ~Core();

  /// Once there is room, calls `convert(converter, outbox)`.
  template <class Own, class Convert>
  std::optional<Refusal> append(const std::optional<DevicePosition>& at, Duration timeout,
                                const Convert& convert) {
    if (std::optional<Refusal> refusal = line_->wait_for_room(timeout)) return refusal;
    const std::lock_guard lock(writing_);
    if (is_closed_) throw Error("the device is closed, and takes no more measurements");
    if (at) check_position(*at);
    convert(static_cast<Own&>(*converter_), *outbox_);
    outbox_->send_if_due();
    return std::nullopt;
  }
  template <class Own, class Use>
  auto with_converter(const Use& use) {
    const std::lock_guard lock(writing_);
    return use(static_cast<Own&>(*converter_));
  }
  /// See rounds/named_model.h.
  void use_model(const Model& model);

 private:
  friend DeviceStream;

  void resume(const Past& past);
  void on_readable();
  /// Says on standard error what can't be sent, unless it has said just that before.
  void send_or_report();
  void send() {
    const std::lock_guard lock(writing_);
    outbox_->send();
  }
  DevicePosition position() const { return {outbox_->next().shot, converter_->taken()}; }
  void check_position(const DevicePosition& given) const;
  std::optional<Update> next_update();
  void confirm();

  const std::shared_ptr<const Model> model_;
  const std::string name_;
  const std::function<void()> check_interrupt_;
  ChangeSignal readable_;
  const Fd event_;
  std::atomic<bool> signals_event_ = false;  ///< Only if it was asked for, since that takes a system call.
  std::atomic<bool> is_closed_ = false;
  const std::unique_ptr<Line> line_;
  std::mutex preparing_;  ///< Held throughout `use_model`.

  std::mutex writing_;  ///< Guards these three. Nobody waits for anything else while holding either lock.
  const std::unique_ptr<Converter> converter_;
  std::optional<Outbox> outbox_;
  DevicePosition reported_;

  std::mutex reading_;  ///< Guards the rest.
  const std::unique_ptr<Interpreter> interpreter_;
  Extent unread_;     ///< What no update has covered of the last corrections.
  RoundLists edges_;  ///< Of all their rounds.
  bool unread_failed_ = false;
  std::vector<Reading> readings_;
  Position read_until_;
  bool is_confirmed_ = true;
  SavedState saved_{.format = kFormat};
};

}  // namespace seamgrid::device
