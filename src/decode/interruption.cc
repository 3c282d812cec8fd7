#include "decode/interruption.h"

namespace seamgrid {
namespace {

thread_local Interrupter own_interrupter;

}  // namespace

void set_interrupter(Interrupter interrupter) { own_interrupter = std::move(interrupter); }

void allow_interruption(Pause pause) {
  if (own_interrupter) own_interrupter(pause);
}

}  // namespace seamgrid
