#include "device/program.h"

#include "decode/kernel.h"
#include "device/program/converter.h"
#include "device/program/interpreter.h"
#include "device/program/new_noise.h"

namespace seamgrid {
namespace {

using device::CompiledProgram;
using device::ProgramConverter;

std::shared_ptr<const CompiledProgram> compile(std::span<const Block> blocks,
                                               const ErrorModelOf& error_model_of) {
  try {
    return std::make_shared<const CompiledProgram>(device::compile_cover(blocks, error_model_of));
  } catch (const Error& error) {
    throw Error("the program: {}", error.what());
  }
}

}  // namespace

Program::Program(std::span<const Block> blocks, const ErrorModelOf& error_model_of)
    : compiled_(compile(blocks, error_model_of)), model_(compiled_->model) {}

Program Program::with_windowing(const Windowing& windowing) const {
  if (windowing.core == 0) throw Error("a program's shots can't be decoded whole, since they have no length");
  Program changed = *this;
  changed.model_ = model_.with_windowing(windowing);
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
    : DeviceStream(std::make_unique<device::Core>(program.model(), options,
                                                  std::make_unique<ProgramConverter>(program.compiled_),
                                                  make_program_interpreter(program.compiled_))),
      program_(program.compiled_) {
  if (program.noise_) set_noise(program);
}

void ProgramRun::set_noise(const Program& program) {
  if (program.compiled_ != program_)
    throw Error("that is another program; get new noise from this run's by `with_noise`");
  core_->use_model(program.noise_ ? program.noise_->model.with_windowing(model().windowing()) : model());
}

std::optional<Refusal> ProgramRun::append(std::string_view block, const Measurements& measurements,
                                          Duration timeout) {
  const device::BlockId id = program_->block_named(block);
  return core_->append<ProgramConverter>(measurements.at, timeout, [&](auto& converter, auto& outbox) {
    converter.append(id, measurements, outbox);
  });
}

}  // namespace seamgrid
