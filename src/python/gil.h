#pragma once

#include <Python.h>

#include <exception>
#include <functional>

namespace seamgrid {

/// A signal handler has raised, as after Ctrl-C. Its exception is the thread's Python error.
class Interrupted : public std::exception {
 public:
  const char* what() const noexcept override { return "interrupted"; }
};

/// Lets other Python threads run while it lives.
class GilReleased {
 public:
  GilReleased();
  GilReleased(const GilReleased&) = delete;
  GilReleased& operator=(const GilReleased&) = delete;
  /// Never returns in a daemon thread, once the interpreter is ending.
  ~GilReleased();

 private:
  PyThreadState* const state_;
};

/// Runs Python's signal handlers, and throws `Interrupted` if one raises. It does nothing unless the main
/// thread calls it within a `GilReleased`, and it is cheap to call often. Hold no lock.
void check_interrupt();

/// For a destructor or an exit, which can't raise: `wait` runs without the GIL, and a Ctrl-C that ends it
/// takes effect afterwards.
void wait_without_raising(const std::function<void()>& wait) noexcept;

}  // namespace seamgrid
