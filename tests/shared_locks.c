// Gives flock(2) the rules of a shared file system. With $LOCKS_ERRNO, it has no locks at all.
// Otherwise it is NFS seen from another machine: an exclusive lock needs a file that is open for writing, and
// a directory's lock keeps nobody out.
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int flock(int file, int how) {
  const char* const failure = getenv("LOCKS_ERRNO");
  if (failure != NULL) return errno = atoi(failure), -1;
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) return 0;
  if ((how & LOCK_EX) && (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY) return errno = EBADF, -1;
  return (int)syscall(SYS_flock, file, how);
}
