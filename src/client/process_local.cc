#include "client/process_local.h"

#include <pthread.h>

namespace seamgrid {
namespace {

uint64_t depth = 0;  // Written only in a child, while it has one thread.
const int kHandlerInstalled = pthread_atfork(nullptr, nullptr, [] { depth++; });

}  // namespace

uint64_t fork_depth() { return depth; }

}  // namespace seamgrid
