// cc -O2 give-way.c -o give-way -lpthread && taskset -c 0-3 ./give-way MODE
// Two threads that are 60% busy run beside four that never rest.
// MODE has any of: nice10 nice19 idle slice strangers. With strangers, 8 more hogs keep the usual priority.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
struct attr { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t runtime, deadline, period; };
static const char *mode; static double end; static double late[2][20000], ran[3], gap[3]; static int count[2];
static double at(int c) { struct timespec t; clock_gettime(c, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
static void set(int policy, int nice, uint64_t slice) { struct attr a = {sizeof a, policy, 0, nice, 0, slice}; if (syscall(SYS_sched_setattr, 0, &a, 0)) perror("sched_setattr"); }
static void *urgent(void *p) { long i = (long) p; if (strstr(mode, "slice")) set(0, 0, 500000);
  while (at(CLOCK_MONOTONIC) < end) { double t = at(CLOCK_MONOTONIC); usleep(350); double c = at(CLOCK_THREAD_CPUTIME_ID);
    while (at(CLOCK_THREAD_CPUTIME_ID) < c + 0.6); late[i][count[i]++] = at(CLOCK_MONOTONIC) - t - 0.95; } return 0; }
static void *hog(void *p) { long i = (long) p;
  if (i < 3) set(strstr(mode, "idle") ? 5 : 0, strstr(mode, "nice10") ? 10 : strstr(mode, "nice19") ? 19 : 0, 0);
  for (double t = at(CLOCK_MONOTONIC), n; t < end; t = n) { n = at(CLOCK_MONOTONIC); if (i < 3 && n - t > gap[i]) gap[i] = n - t; }
  if (i < 3) ran[i] = at(CLOCK_THREAD_CPUTIME_ID); return 0; }
static int order(const void *a, const void *b) { return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b); }
int main(int n, char **v) { mode = v[1]; end = at(CLOCK_MONOTONIC) + 1500; pthread_t t[16]; int k = 0;
  for (long i = 0; i < 2; i++) pthread_create(t + k++, 0, urgent, (void *) i);
  for (long i = 0; i < (strstr(mode, "strangers") ? 11 : 4); i++) pthread_create(t + k++, 0, hog, (void *) (strstr(mode, "strangers") ? i : i % 3));
  while (k) pthread_join(t[--k], 0);
  memcpy(late[0] + count[0], late[1], 8 * count[1]); int c = count[0] + count[1]; qsort(late[0], c, 8, order); double sum = 0, g = 0;
  for (int i = 0; i < c; i++) sum += late[0][i]; for (int i = 0; i < 3; i++) if (gap[i] > g) g = gap[i];
  printf("%-22s late %4.1f%% p99 %5.2f ms max %5.1f | background ran %3.0f%% each, longest gap %.0f ms\n", mode, sum / 30, late[0][c * 99 / 100], late[0][c - 1], (ran[0] + ran[1] + ran[2]) / 45, g); }
