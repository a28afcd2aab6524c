/* Shifts one process's wall clock by the nanoseconds in the file $SKEW,
   which may change while it runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile long *shift;

__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SKEW"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) start();
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
        long all = time->tv_sec * 1000000000L + time->tv_nsec + *shift;
        time->tv_sec = all / 1000000000L, time->tv_nsec = all % 1000000000L;
    }
    return result;
}
