#include "device/core.h"

#include <sys/eventfd.h>

#include <future>

#include "base/pack.h"
#include "device/resumption.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace device {
namespace {

/// Its errors name the stream.
void for_resuming(const std::string& name, const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    throw Error("can't resume stream \"{}\": {}", name, error.what());
  }
}

}  // namespace

Core::Core(const Model& model, const DeviceOptions& options, std::unique_ptr<Converter> converter,
           std::unique_ptr<Interpreter> interpreter, const std::function<Model(const Model&)>& first_noise)
    : name_(options.stream.name),
      refuses_ahead_(options.refuses_ahead),
      check_interrupt_(options.check_interrupt),
      event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      line_(open_line(model, options, *converter, *interpreter, first_noise)),
      model_(std::make_shared<const Model>(line_->saves() ? *line_->stored_model() : model)),
      converter_(std::move(converter)),
      interpreter_(std::move(interpreter)) {
  const Past past = line_->past();
  for_resuming(name_, [&] { resume(past, options.is_same_program); });
  line_->before_saving([this] { send_or_report(); });
}

std::unique_ptr<Line> Core::open_line(const Model& model, const DeviceOptions& options,
                                      const Converter& converter, const Interpreter& interpreter,
                                      const std::function<Model(const Model&)>& first_noise) {
  if (event_.get() < 0) throw Error("can't open a device: this process has too many files open");
  if (options.cluster == nullptr) return open_local_line(model, options, [this] { on_readable(); });
  const auto check = [&](const Past& past) {
    for_resuming(name_, [&] { plan_resumption(past, converter, interpreter, options.is_same_program); });
  };
  return open_cluster_line(model, options, {check, first_noise}, [this] { on_readable(); });
}

void Core::resume(const Past& past, bool is_same_program) {
  Resumption plan = plan_resumption(past, *converter_, *interpreter_, is_same_program);
  read_until_ = past.cursor.position;
  const Position end = past.last.value_or(Extent{}).end();
  if (end.round < read_until_.round) throw Error("its cursor is past its last round, {}", end.round);
  saved_ = std::move(plan.saved);
  others_ = std::move(plan.others);
  interpreter_->start_shot();
  if (plan.restores_interpreter) interpreter_->restore(saved_.interpreter);
  if (plan.doubts_past) interpreter_->doubt_past();
  if (end.round_in_shot != 0) converter_->restore(plan.converter, *past.last);
  for (const Reading& reading : plan.readings) converter_->recall(reading);
  outbox_.emplace(*line_, *converter_, model_->windowing(), saved_.fingerprint, std::move(plan.readings));
}

Core::~Core() {
  if (!line_->saves()) return;
  line_->before_saving(nullptr);
  send_or_report();
}

std::deque<RoundBatch> Core::rehearse(const std::function<void(Outbox&)>& convert_into) {
  const std::unique_lock lock = lock_writer();
  const struct Undo {
    std::function<void()> go_back;
    ~Undo() { go_back(); }
  } undo{converter_->checkpoint()};
  Outbox draft(*outbox_);
  convert_into(draft);
  return draft.gather();
}

void Core::send_or_report() {
  const std::lock_guard lock(writing_);
  if (is_dropping_) return;
  DevicePosition kept;
  std::string reason = "their rounds aren't whole, or depend on what follows";
  try {
    // In `exit`, this thread has already lost the codec's scratch memory.
    std::async(std::launch::async, [this] { outbox_->send(); }).get();
    kept = outbox_->sent();
  } catch (const std::exception& error) {
    kept = outbox_->acknowledged();
    reason = error.what();
  }
  if (kept == position() || std::exchange(reported_, position()) == position()) return;
  std::fputs(fmt::format("seamgrid: stream \"{}\": the {}s from {} of shot {} on aren't saved: {}\n", name_,
                         converter_->unit(), kept.index, kept.shot, reason)
                 .c_str(),
             stderr);
}

void Core::use_model(const Model& model, const std::function<void(Converter&)>& on_use) {
  std::unique_lock one_at_a_time(preparing_, std::defer_lock);
  readable_.wait(
      kNoTimeout, [&] { return one_at_a_time.try_lock(); }, check_interrupt_);
  const std::function<void()> use = line_->prepare(model);
  const std::unique_lock lock = lock_writer();
  outbox_->send();
  use();
  on_use(*converter_);
}

bool Core::knows_end() {
  if (is_dropping_ && line_->drop_unsaved()) {
    is_dropping_ = false;  // The end is known even if the converter refuses to seal there.
    outbox_->seal_saved();
    awaited_seal_ = outbox_->next();
  }
  return !is_dropping_;
}

std::unique_lock<std::mutex> Core::lock_writer() {
  std::unique_lock lock(writing_);
  if (knows_end()) return lock;
  throw Error("stream \"{}\": the position isn't known until the seal is acknowledged; call seal again",
              name_);
}

bool Core::seal(bool and_close, Duration timeout) {
  const Time deadline = Clock::now() + std::min(timeout, kNoTimeout);
  if (!line_->recheck_room(deadline - Clock::now())) return false;
  std::unique_lock lock(writing_);
  is_dropping_ = is_dropping_ || line_->abandoned(and_close);
  if (!is_dropping_) outbox_->seal();
  is_closed_ |= and_close;
  lock.unlock();
  on_readable();  // An outcome that is awaited may now never come.
  const auto is_sealed = [&] {
    const std::lock_guard again(writing_);
    if (and_close) return knows_end();
    const bool is_in_doubt = line_->may_yet_abandon();  // The rounds that it held may lack room too.
    is_dropping_ = is_dropping_ || line_->abandoned(false);
    return knows_end() && !is_in_doubt && line_->has_saved_seal(awaited_seal_);
  };
  try {
    return readable_.wait(deadline - Clock::now(), is_sealed, check_interrupt_) &&
           (!and_close || line_->close(deadline - Clock::now()));
  } catch (const Error&) {
    lock.lock();
    if (and_close) is_closed_ = false;  // A stream that did close refuses rounds by itself.
    throw;
  }
}

void Core::on_readable() {
  readable_.notify();
  if (signals_event_) eventfd_write(event_.get(), 1);
}

void Core::check_position(const DevicePosition& given) const {
  const DevicePosition next = position();
  if (given == next) return;
  throw Error("the piece is {0}: it starts at {1} {2} of shot {3}, but the device is at {1} {4} of shot {5}",
              given < next ? "late" : "early", converter_->unit(), given.index, given.shot, next.index,
              next.shot);
}

std::optional<Update> Core::next_update() {
  while (unread_.rounds == 0) {
    const std::optional<CorrectionBatch> batch = line_->read();
    if (!batch) return std::nullopt;
    if (batch->is_too_large) throw Error("{}", describe_too_large(*batch));
    edges_.clear();
    batch->failed ? edges_.starts.resize(batch->extent.rounds + 1)
                  : decode_rounds(batch->edges.view(), 0, batch->extent.rounds, edges_);
    unread_ = batch->extent;
    unread_failed_ = batch->failed;
  }
  if (unread_.first != read_until_)
    throw Error("the corrections from round {} were lost to an earlier error", read_until_.round);
  Update update{.extent = unread_, .model = model_};
  Extent& extent = update.extent;
  if (extent.shot_length != kEndless)
    extent.rounds = std::min<Round>(extent.rounds, extent.shot_length - extent.first.round_in_shot);
  extent.sealed &= extent.rounds == unread_.rounds && extent.at(extent.rounds).round_in_shot != 0;
  update.edges.add_rounds(RoundsView(edges_).slice(edges_.rounds() - unread_.rounds, extent.rounds));
  unread_.first = extent.end();
  unread_.rounds -= extent.rounds;

  const auto others = others_.upper_bound(extent.first.round);
  saved_.failed |= others != others_.end() && others->second < extent.end().round;
  update.failed = saved_.failed |= unread_failed_ || interpreter_->distrusts(extent);
  outbox_->take_readings(extent.end().round, readings_);
  interpreter_->follow(readings_, update);
  read_until_ = extent.end();
  if (update.ends_shot()) {
    interpreter_->start_shot();
    saved_.failed = false;
  }
  is_confirmed_ = false;
  return update;
}

void Core::confirm() {
  if (!line_->saves()) return;
  saved_.interpreter = interpreter_->state();
  line_->confirm({read_until_, pack(saved_)});
  is_confirmed_ = true;
}

}  // namespace device

DeviceStream::DeviceStream(std::unique_ptr<device::Core> core) : core_(std::move(core)) {}
DeviceStream::~DeviceStream() = default;

const Model& DeviceStream::model() const { return *core_->model_; }

DevicePosition DeviceStream::position() const {
  const std::unique_lock lock = core_->lock_writer();
  return core_->position();
}

DevicePosition DeviceStream::acknowledged() const {
  const std::unique_lock lock = core_->lock_writer();
  return core_->outbox_->acknowledged();
}

std::optional<Update> DeviceStream::read(Duration timeout) {
  device::Core& core = *core_;
  std::optional<Update> update;
  const auto is_over = [&] {
    const std::lock_guard lock(core.reading_);
    if (!core.is_confirmed_) core.confirm();
    update = core.next_update();
    if (eventfd_t count = 0; !update && core.signals_event_ && eventfd_read(core.event_.get(), &count) == 0)
      update = core.next_update();
    return update || core.line_->finished();
  };
  core.readable_.wait(timeout, std::cref(is_over), core.check_interrupt_);
  return update;
}

bool DeviceStream::finished() const {
  const std::lock_guard lock(core_->reading_);
  return core_->unread_.rounds == 0 && core_->line_->finished();
}

int DeviceStream::descriptor() {
  if (!core_->signals_event_.exchange(true)) core_->on_readable();
  return core_->event_.get();
}

std::vector<DetectorPair> Update::detector_pairs() const {
  std::vector<DetectorPair> pairs;
  if (slots.empty())
    append_detector_pairs(*model, extent.shot_length, extent.first.round_in_shot, edges, pairs);
  for (uint64_t r = 0, start = first_detector; r < slots.size();
       start += model->kind(slots[r++], kEndless).detectors) {
    const size_t earlier = pairs.size();
    append_detector_pairs(*model, kEndless, slots[r], RoundsView(edges).slice(r, 1), pairs);
    const int64_t shift = start - model->first_detector(slots[r], kEndless);
    for (auto& [low, high] : std::span(pairs).subspan(earlier)) {
      low += shift;
      high += high < 0 ? 0 : shift;
    }
  }
  return pairs;
}

void DeviceStream::confirm(ByteView state) {
  if (state.size() > kMaxState)
    throw Error("the state has {} bytes, but may have at most {}", state.size(), kMaxState);
  const std::lock_guard lock(core_->reading_);
  core_->saved_.user.assign(state.begin(), state.end());
  core_->confirm();
}

Bytes DeviceStream::state() const {
  const std::lock_guard lock(core_->reading_);
  return core_->saved_.user;
}

bool DeviceStream::flush(Duration timeout) {
  core_->send();
  return core_->line_->flush(std::min(timeout, kNoTimeout));
}

bool DeviceStream::flush_cursor(Duration timeout) { return core_->line_->flush_cursor(timeout); }

std::optional<Refusal> DeviceStream::flush_unless_stuck() {
  core_->send();
  return core_->line_->flush_unless_stuck();
}

void DeviceStream::save() {
  core_->send();
  core_->line_->save();
}

void DeviceStream::save_or_report() noexcept {
  if (core_->line_->saves()) core_->line_->save_or_report();
}

bool DeviceStream::seal(Duration timeout) { return core_->seal(false, timeout); }

bool DeviceStream::close(Duration timeout) { return core_->seal(true, timeout); }

}  // namespace seamgrid
