#include "python/gil.h"

#include <nanobind/nanobind.h>
#include <unistd.h>

#include "base/clock.h"

namespace seamgrid {
namespace {

/// Taking the GIL may cost a wait of 5 ms.
constexpr Duration kCheckEvery = std::chrono::milliseconds(50);

thread_local PyThreadState* released = nullptr;  // While this thread is within a `GilReleased`.
thread_local Time next_check;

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

void check_interrupt() {
  const Time now = Clock::now();
  if (released == nullptr || now < next_check) return;
  next_check = now + kCheckEvery;
  if (gettid() != getpid()) return;
  take_gil(released);
  const bool raised = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
  released = PyEval_SaveThread();
  if (raised) throw Interrupted();
}

void wait_without_raising(const std::function<void()>& wait) noexcept {
  const nanobind::error_scope exception_under_way;
  {
    const GilReleased without_gil;
    wait();
  }
  if (PyErr_Occurred() == nullptr) return;
  if (PyErr_ExceptionMatches(PyExc_KeyboardInterrupt) == 0) return PyErr_WriteUnraisable(nullptr);
  PyErr_Clear();
  PyErr_SetInterrupt();
}

}  // namespace seamgrid
