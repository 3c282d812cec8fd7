// Preloaded into a program, it lets that start only $THREADS_LEFT threads, as a container's limit would.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>

typedef int Create(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);

static atomic_int left;

// The program's children, such as Python, are spared.
__attribute__((constructor)) static void start(void) {
  left = atoi(getenv("THREADS_LEFT"));
  unsetenv("LD_PRELOAD");
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*), void* argument) {
  if (left-- <= 0) return EAGAIN;
  return ((Create*)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}
