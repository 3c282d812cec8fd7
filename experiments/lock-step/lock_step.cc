#include "grid/lock_step/lock_step.h"

#include "grid/lock_step/choosing.h"
#include "grid/lock_step/growing.h"
#include "grid/lock_step/peeling.h"

namespace seamgrid {
namespace {

class LockStep final : public Stage {
 public:
  LockStep(const PassInput& input, PassResult& result)
      : box_(input.box), result_(result), stage_(std::make_unique<Growing>(input, region_, result)) {}

  void receive(BoxIndex from, MessageReader message) override { stage_->receive(from, message); }
  bool work(Kernel& kernel, Mail& mail) override { return stage_->work(kernel, mail); }
  Flags flags() override { return stage_->flags(); }

  bool next_phase(Flags flags) override {
    if (stage_->next_phase(flags)) return true;
    if (result_.failed || step_ == Step::kPeeling) return false;
    if (step_ == Step::kGrowing) {
      step_ = Step::kChoosing;
      stage_ = std::make_unique<Choosing>(region_);
    } else {
      step_ = Step::kPeeling;
      stage_ = std::make_unique<Peeling>(box_, region_, result_);
    }
    return true;
  }

 private:
  enum class Step : uint8_t { kGrowing, kChoosing, kPeeling };

  const Box& box_;
  PassResult& result_;
  Region region_;
  Step step_ = Step::kGrowing;
  std::unique_ptr<Stage> stage_;
};

}  // namespace

std::unique_ptr<Stage> start_lock_step(const PassInput& input, PassResult& result) {
  return std::make_unique<LockStep>(input, result);
}

}  // namespace seamgrid
