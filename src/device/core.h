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
  /// Called at first, and whenever a shot has ended.
  virtual void start_shot() = 0;
  /// Whether an earlier release converted such rounds wrongly. Their shot can then give no answers.
  virtual bool distrusts(const Extent& /*rounds*/) const { return false; }
  /// Completes the next update, which has its extent and edges, and knows whether it failed.
  virtual void follow(std::span<const Reading> readings, Update& update) = 0;
  /// Enough to go on from the last update.
  virtual Bytes state() const = 0;
  /// Of a cursor with that state.
  virtual uint32_t format() const { return kFormat; }
  /// Whether a state of an earlier format lacks flips of its shot, which can then give no answers.
  virtual bool outdates_earlier_states() const { return false; }
  /// Differs for two of one model that would make other outcomes of the same readings, or the same state.
  virtual uint64_t fingerprint() const { return 0; }
  /// Throws `Error` if the state is malformed.
  virtual void restore(ByteView state) = 0;
  /// Called after that, if updates were read whose outcomes the cursor doesn't keep.
  virtual void doubt_past() {}
};

/// measurements -> converter -> outbox -> line -> interpreter -> updates
///
/// Invariant: once all is saved, it answers as one would that opened the stream again.
class Core {
 public:
  /// Goes on from whatever the stream holds. For `first_noise`, see `Opening`.
  Core(const Model& model, const DeviceOptions& options, std::unique_ptr<Converter> converter,
       std::unique_ptr<Interpreter> interpreter, const std::function<Model(const Model&)>& first_noise = {});
  ~Core();

  /// Once there is room, calls `convert(converter, outbox)`.
  template <class Own, class Convert>
  std::optional<Refusal> append(const std::optional<DevicePosition>& at, Duration timeout,
                                const Convert& convert) {
    if (std::optional<Refusal> refusal = line_->wait_for_room(timeout)) return refusal;
    const auto convert_into = [&](Outbox& outbox) {
      if (is_closed_) throw Error("the device is closed, and takes no more measurements");
      if (at) check_position(*at);
      convert(static_cast<Own&>(*converter_), outbox);
    };
    if (refuses_ahead_ && line_->saves()) {
      if (std::optional<Refusal> refusal = line_->reserve_room(rehearse(convert_into))) return refusal;
    }
    const std::unique_lock lock = lock_writer();
    convert_into(*outbox_);
    if (!refuses_ahead_) outbox_->send_if_due();
    return std::nullopt;
  }
  template <class Own, class Use>
  auto with_converter(const Use& use) {
    const std::unique_lock lock = lock_writer();
    return use(static_cast<Own&>(*converter_));
  }
  /// For measurements that an earlier device took, so it needs no room.
  template <class Own, class Convert>
  void convert_again(const Convert& convert) {
    const std::unique_lock lock = lock_writer();
    convert(static_cast<Own&>(*converter_), *outbox_);
    outbox_->send();
  }
  /// Calls `use(interpreter, the next update's round, whether its shot has failed)`.
  template <class Own, class Use>
  auto with_interpreter(const Use& use) {
    const std::lock_guard lock(reading_);
    return use(static_cast<const Own&>(*interpreter_), read_until_.round, saved_.failed);
  }
  /// See rounds/named_model.h. `on_use` is called in the same step as it takes effect.
  void use_model(const Model& model, const std::function<void(Converter&)>& on_use);

 private:
  friend DeviceStream;

  std::unique_ptr<Line> open_line(const Model& model, const DeviceOptions& options,
                                  const Converter& converter, const Interpreter& interpreter,
                                  const std::function<Model(const Model&)>& first_noise);
  void resume(const Past& past, bool is_same_program);
  /// The batches that would be unsent after that conversion. Nothing changes.
  std::deque<RoundBatch> rehearse(const std::function<void(Outbox&)>& convert_into);
  void on_readable();
  /// Says on standard error what can't be sent, unless it has said just that before.
  void send_or_report();
  void send() {
    const std::unique_lock lock = lock_writer();
    outbox_->send();
  }
  bool seal(bool and_close, Duration timeout);
  /// False while a seal is finding out where the stream ends. Needs `writing_`.
  bool knows_end();
  /// Takes `writing_`. Throws `Error` unless it `knows_end`.
  std::unique_lock<std::mutex> lock_writer();
  DevicePosition position() const { return {outbox_->next().shot, converter_->taken()}; }
  void check_position(const DevicePosition& given) const;
  std::optional<Update> next_update();
  void confirm();

  const std::string name_;
  const bool refuses_ahead_;  ///< Then `flush_unless_stuck` follows each append, and sends its rounds.
  const std::function<void()> check_interrupt_;
  ChangeSignal readable_;
  const Fd event_;
  std::atomic<bool> signals_event_ = false;  ///< Only if it was asked for, since that takes a system call.
  const std::unique_ptr<Line> line_;
  const std::shared_ptr<const Model> model_;
  std::mutex preparing_;  ///< Held throughout `use_model`. Nobody blocks on it, so that Ctrl-C works.

  std::mutex writing_;  ///< Guards these six. Nobody waits for anything else while holding either lock.
  const std::unique_ptr<Converter> converter_;
  std::optional<Outbox> outbox_;
  DevicePosition reported_;
  bool is_closed_ = false;
  bool is_dropping_ = false;  ///< See `Line::drop_unsaved`.
  Position awaited_seal_;     ///< The end of the last seal that dropped rounds.

  std::mutex reading_;  ///< Guards the rest.
  const std::unique_ptr<Interpreter> interpreter_;
  Extent unread_;     ///< What no update has covered of the last corrections.
  RoundLists edges_;  ///< Of all their rounds.
  bool unread_failed_ = false;
  std::vector<Reading> readings_;
  Position read_until_;
  std::map<Round, Round> others_;  ///< As in `Resumption`.
  bool is_confirmed_ = true;
  SavedState saved_;
};

}  // namespace seamgrid::device
