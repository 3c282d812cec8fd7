#include "python/gil.h"

#include <nanobind/nanobind.h>
#include <unistd.h>

#include <utility>

#include "base/clock.h"
#include "python/termination.h"

namespace seamgrid {
namespace {

/// Taking the GIL may cost a wait of 5 ms.
constexpr Duration kCheckEvery = std::chrono::milliseconds(50);

thread_local PyThreadState* released = nullptr;  // While this thread is within a `GilReleased`.
thread_local Time next_check;
thread_local bool heeds_only_ctrl_c = false;

void take_gil(PyThreadState* state) {
  released = nullptr;
  try {
    PyEval_RestoreThread(state);
  } catch (...) {
    // Python ends a late daemon thread with `pthread_exit`, whose unwinding would abort in our frames.
    // Since 3.14 it parks the thread instead, as this does.
    while (true) pause();
  }
}

}  // namespace

GilReleased::GilReleased() : state_(PyEval_SaveThread()) { released = state_; }

GilReleased::~GilReleased() { take_gil(state_); }

Saving::Saving() : heeded_only_ctrl_c_(std::exchange(heeds_only_ctrl_c, saves_streams_on_sigterm())) {}

Saving::~Saving() { heeds_only_ctrl_c = heeded_only_ctrl_c_; }

void check_interrupt() {
  const Time now = Clock::now();
  if (released == nullptr || now < next_check) return;
  next_check = now + kCheckEvery;
  if (gettid() != getpid()) return;
  take_gil(released);
  const bool raised = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
  const bool is_heeded =
      raised && (!heeds_only_ctrl_c || PyErr_ExceptionMatches(PyExc_KeyboardInterrupt) != 0);
  released = PyEval_SaveThread();
  if (is_heeded) throw Interrupted();
}

void wait_without_raising(const std::function<void()>& wait) noexcept {
  const nanobind::error_scope exception_under_way;
  {
    const Saving saving;
    wait();
  }
  if (PyErr_Occurred() == nullptr) return;
  if (PyErr_ExceptionMatches(PyExc_KeyboardInterrupt) == 0) return PyErr_WriteUnraisable(nullptr);
  PyErr_Clear();
  PyErr_SetInterrupt();
}

}  // namespace seamgrid
