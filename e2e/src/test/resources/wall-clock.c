/* Preloaded, it adds the seconds in the file $WALL_CLOCK_ERROR to the time of day.
   The file is mapped, so a change shows at once, and no call takes a lock. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

/* Every time of day is past this, and no machine has been up so long. */
#define YEAR_2001 1000000000

static const int64_t none;
static const volatile int64_t *error = &none;

__attribute__((constructor)) static void map_error(void) {
  int file = open(getenv("WALL_CLOCK_ERROR"), O_RDONLY);
  void *mapped = mmap(NULL, sizeof *error, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  error = mapped;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = syscall(SYS_clock_gettime, clock, now);
  if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *error;
  return failed;
}

int gettimeofday(struct timeval *now, void *zone) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return 0;
}

time_t time(time_t *copy) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  if (copy) *copy = exact.tv_sec;
  return exact.tv_sec;
}

/* The kernel judges a deadline by the true time. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *due) {
  if (due->tv_sec < YEAR_2001) return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, due);
  struct timespec truly = {due->tv_sec - *error, due->tv_nsec};
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &truly);
}
