// While the file named by DISK_HANGS exists, no read, write or sync of a file returns, as when a volume loses its path.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hang(void) { while (access(getenv("DISK_HANGS"), F_OK) == 0) usleep(20000); }
int fsync(int file) { hang(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hang(); return syscall(SYS_fdatasync, file); }
ssize_t pread64(int file, void *bytes, size_t length, off64_t at) { hang(); return syscall(SYS_pread64, file, bytes, length, at); }
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) { hang(); return syscall(SYS_pwrite64, file, bytes, length, at); }
