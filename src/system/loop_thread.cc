#include "system/loop_thread.h"

namespace seamgrid {

LoopThread::LoopThread(Loop& home, const char* name)
    : courier_(home, loop_), thread_([this, &home, name](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), name);
        while (!stop.stop_requested()) {
          try {
            loop_.run();
          } catch (...) {
            home.post([error = std::current_exception()] { std::rethrow_exception(error); });
          }
        }
      }) {}

void LoopThread::join() {
  if (!thread_.joinable()) return;
  courier_.flush();
  loop_.post([this, source = thread_.get_stop_source()] {
    source.request_stop();
    loop_.stop();
  });
  thread_.join();
}

}  // namespace seamgrid
