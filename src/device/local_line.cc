#include <atomic>
#include <deque>
#include <mutex>

#include "device/line.h"
#include "pool/stream/parcel_cutter.h"
#include "pool/unit/corrector.h"

namespace seamgrid::device {
namespace {

constexpr size_t kMostUnreadBytes = size_t{1} << 30;
/// Enough to fill the kernel's vectors, and few enough that a read takes about a millisecond.
constexpr Round kParcelRounds = 1024;

/// With about what the device keeps for each shot.
size_t cost_of(const RoundBatch& batch) {
  return batch.defects.size() + 128 * (1 + batch.extent.end().shot - batch.extent.first.shot);
}

class LocalLine final : public Line {
 public:
  LocalLine(const Model& model, Rule rule, std::function<void()> on_readable)
      : model_(std::make_shared<const KernelModel>(model)),
        rule_(rule),
        on_readable_(std::move(on_readable)),
        cutter_(model.windowing(), {}) {
    check_has_rule(model, rule);
  }

  std::optional<Refusal> wait_for_room(Duration /*timeout*/) override {
    if (unread_bytes_ < kMostUnreadBytes) return std::nullopt;
    const std::lock_guard lock(mutex_);
    return Refusal{end_, fmt::format("unread bytes of a device in process ({})", kMostUnreadBytes),
                   std::chrono::milliseconds(10)};
  }

  void take(const std::deque<RoundBatch>& batches) override {
    std::unique_lock lock(mutex_);
    for (const RoundBatch& batch : batches) {
      unread_.emplace_back(batch, model_);
      unread_bytes_ += cost_of(batch);
      end_ = batch.extent.end().round;
    }
    lock.unlock();
    on_readable_();
  }

  std::function<void()> prepare(const Model& model) override {
    return [this, prepared = std::make_shared<const KernelModel>(model)] { model_ = prepared; };
  }

  bool close(Duration /*timeout*/) override {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    lock.unlock();
    on_readable_();
    return true;
  }

  std::optional<CorrectionBatch> read() override {
    if (is_dry_ && unread_bytes_ == 0 && !is_closed_) return std::nullopt;
    is_dry_ = false;
    while (corrected_.empty()) {
      std::optional<pool::Parcel> parcel = cutter_.next(kParcelRounds);
      if (parcel) {
        if (!parcel->carried_in) parcel->carried_in = std::move(carried_);
        pool::Outcome outcome = corrector_.run(*fed_model_, rule_, *parcel);
        carried_ = std::move(outcome.carried_out);
        std::ranges::move(outcome.batches, std::back_inserter(corrected_));
      } else if (!feed_cutter()) {
        is_dry_ = true;
        return std::nullopt;
      }
    }
    CorrectionBatch batch = std::move(corrected_.front());
    corrected_.pop_front();
    return batch;
  }

  bool finished() override { return is_finished_; }

 private:
  bool feed_cutter() {
    const std::lock_guard lock(mutex_);
    is_finished_ = is_closed_ && unread_.empty();
    if (unread_.empty()) return false;
    auto& [batch, model] = unread_.front();
    cutter_.feed(batch);
    if (batch.extent.rounds != 0) fed_model_ = std::move(model);
    unread_bytes_ -= cost_of(batch);
    unread_.pop_front();
    return true;
  }

  std::shared_ptr<const KernelModel> model_;  ///< The writer's.
  const Rule rule_;
  const std::function<void()> on_readable_;

  std::mutex mutex_;  ///< Guards changes to these four.
  std::deque<std::pair<RoundBatch, std::shared_ptr<const KernelModel>>> unread_;
  std::atomic<size_t> unread_bytes_ = 0;
  Round end_ = 0;
  std::atomic<bool> is_closed_ = false;

  // The reader's.
  pool::ParcelCutter cutter_;
  std::shared_ptr<const KernelModel> fed_model_;
  pool::Corrector corrector_;
  std::vector<EdgeIndex> carried_;
  std::deque<CorrectionBatch> corrected_;
  bool is_dry_ = false;  ///< The last `read` gave nothing.
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<Line> open_local_line(const Model& model, const DeviceOptions& options,
                                      std::function<void()> on_readable) {
  return std::make_unique<LocalLine>(model, options.rule.value_or(kDefaultRule), std::move(on_readable));
}

}  // namespace seamgrid::device
