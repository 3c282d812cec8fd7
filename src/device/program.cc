#include "device/program.h"

#include "decode/kernel.h"
#include "device/program/converter.h"
#include "device/program/interpreter.h"
#include "device/program/new_noise.h"
#include "model/revised.h"
#include "model/windowing.h"

namespace seamgrid {
namespace {

using device::CompiledProgram;
using device::ProgramConverter;
using device::ProgramInterpreter;

std::shared_ptr<const CompiledProgram> compile(std::span<const Block> blocks,
                                               const ErrorModelOf& error_model_of) {
  const auto cut = [&](device::Cuts where) {
    return std::make_shared<const CompiledProgram>(device::compile_cover(blocks, where, error_model_of));
  };
  try {
    return cut(device::Cuts::kAfterMeasurements);
  } catch (const Error& error) {
    // Longer rounds come only where they are needed, so that stored programs keep their models.
    try {
      if (device::depends_on_cuts(blocks)) return cut(device::Cuts::kAfterRepeats);
    } catch (const Error&) {  // The first error is the one to mend.
    }
    throw Error("the program: {}", error.what());
  }
}

/// For a stream with that model. Null is the program's own noise.
Model model_with_noise(const device::NewNoise* noise, const Model& stored) {
  return noise != nullptr ? revised_if_needed(noise->model.with_windowing(stored.windowing())) : stored;
}

std::unique_ptr<device::Core> make_core(const std::shared_ptr<const CompiledProgram>& program,
                                        const Model& model, const device::NewNoise* noise,
                                        const DeviceOptions& options) {
  if (options.cluster != nullptr) check_progress_fits_cursor(*program);
  return std::make_unique<device::Core>(model, options, std::make_unique<ProgramConverter>(program),
                                        std::make_unique<ProgramInterpreter>(program),
                                        std::bind_front(model_with_noise, noise));
}

}  // namespace

Program::Program(std::span<const Block> blocks, const ErrorModelOf& error_model_of)
    : compiled_(compile(blocks, error_model_of)),
      model_(compiled_->model),
      has_windows_(model_.windowing() != kNoDefaultWindows) {}

const Model& Program::model_to_run() const {
  if (has_windows_) return model_;
  throw Error(
      "the program: it is too noisy for any window to suit every shot, as when a check is dead. Give both a "
      "core and a buffer, which is as long as that may last");
}

Program Program::with_windowing(const Windowing& windowing) const {
  if (windowing.core == 0) throw Error("a program's shots can't be decoded whole, since they have no length");
  Program changed = *this;
  changed.has_windows_ = true;
  changed.model_ = model_.with_windowing(windowing);
  if (const Model* const former = model_.former())
    changed.model_ = changed.model_.with_former(former->with_windowing(windowing));
  return changed;
}

Program Program::with_noise(std::span<const Block> blocks, const ErrorModelOf& error_model_of) const {
  auto all = noise_ ? noise_->blocks : compiled_->cover.blocks;
  for (const Block& block : blocks)
    all[compiled_->block_named(block.name)] =
        std::make_shared<device::ParsedBlock>(block.name, block.circuit);
  Program changed = *this;
  changed.noise_ =
      std::make_shared<const device::NewNoise>(find_new_noise(*compiled_, std::move(all), error_model_of));
  return changed;
}

uint32_t Program::observable_count() const { return compiled_->observables; }

std::vector<uint32_t> Program::observables_of(std::string_view block) const {
  const std::span<const uint32_t> own = compiled_->frames.own_observables(compiled_->block_named(block));
  return {own.begin(), own.end()};
}

uint32_t Program::held_back() const { return compiled_->cover.reach.after; }

ProgramRun::ProgramRun(const Program& program, const DeviceOptions& options)
    : DeviceStream(make_core(program.compiled_, program.model_to_run(), program.noise_.get(), options)),
      program_(program.compiled_),
      in_use_(program) {
  if (program.noise_) use_noise(program);
  core_->convert_again<ProgramConverter>(std::mem_fn(&ProgramConverter::give_ready_rounds));
}

void ProgramRun::set_noise(const Program& program) {
  if (program.compiled_ != program_)
    throw Error("that is another program; get new noise from this run's by `with_noise`");
  core_->with_converter<ProgramConverter>(
      [&](auto& converter) { converter.check_suits_shot(program.noise_.get()); });
  use_noise(program);
  // Some may have waited for the shot's own noise.
  core_->convert_again<ProgramConverter>(std::mem_fn(&ProgramConverter::give_ready_rounds));
}

void ProgramRun::use_noise(const Program& program) {
  core_->use_model(model_with_noise(program.noise_.get(), model()), [&](device::Converter& converter) {
    static_cast<ProgramConverter&>(converter).set_noise(program.noise_);
    in_use_ = program;
  });
}

Program ProgramRun::program() const {
  return core_->with_converter<ProgramConverter>([&](auto&) { return in_use_; });
}

std::optional<bool> ProgramRun::outcome(uint32_t observable) const {
  const auto no_block = [&] {
    return Error("no block that this run has appended includes observable {}", observable);
  };
  if (observable >= program_->observables) throw no_block();
  const Round noted_until = core_->with_converter<ProgramConverter>(
      [&](auto& converter) { return converter.noted_until(observable); });
  return core_->with_interpreter<ProgramInterpreter>(
      [&](const ProgramInterpreter& interpreter, Round read_until, bool has_failed) -> std::optional<bool> {
        if (noted_until != ProgramConverter::kDropped) {
          if (read_until < noted_until) return std::nullopt;
          if (!interpreter.has_met(observable)) {
            if (!interpreter.may_have_met(observable)) throw no_block();
            throw Error(
                "no record tells which block last included observable {}: "
                "an earlier release read or sealed those rounds, or the cursor was lost",
                observable);
          }
          const std::optional<bool> value = interpreter.outcome(observable);
          if (value || (!has_failed && interpreter.is_under_way(observable))) return value;
        }
        throw Error("its shot failed or was sealed before observable {} was final", observable);
      });
}

std::optional<Refusal> ProgramRun::append(std::string_view block, const Measurements& measurements,
                                          Duration timeout) {
  const device::BlockId id = program_->block_named(block);
  return core_->append<ProgramConverter>(measurements.at, timeout, [&](auto& converter, auto& outbox) {
    converter.append(id, measurements, outbox);
  });
}

}  // namespace seamgrid
