// Preloaded into nodes, it makes loopback cost what a small server's network does. PACKET_NANOS of
// CPU are spent for each packet sent or received, and each sync takes SYNC_NANOS longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/socket.h>
#include <time.h>

enum { TRIAL_STEPS = 100000, TLS_HEADER = 5, TLS_DATA = 23, TLS_MAJOR = 3, BYTES_AS_A_PACKET = 1250 };

static double steps_per_packet;
static ssize_t (*real_send)(int, const void *, size_t, int);
static ssize_t (*real_recv)(int, void *, size_t, int);
static int (*real_fdatasync)(int);

static long nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

// Counts work and not time, so that a thread that loses its core still has all of it to do.
static void work(long steps) {
  for (unsigned long value = 3; steps > 0; steps--) {
    value *= value;
    __asm__ volatile("" : "+r"(value));
  }
}

__attribute__((constructor)) static void calibrate(void) {
  real_send = dlsym(RTLD_NEXT, "send");
  real_recv = dlsym(RTLD_NEXT, "recv");
  real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
  long quickest = 1L << 60;
  for (int trial = 0; trial < 200; trial++) {
    long began = nanos();
    work(TRIAL_STEPS);
    long took = nanos() - began;
    quickest = took < quickest ? took : quickest;
  }
  steps_per_packet = (double)PACKET_NANOS * TRIAL_STEPS / quickest;
}

// Each TLS record came in a packet of its own, even if one late read takes several.
static long packets_in(const unsigned char *bytes, ssize_t length) {
  long packets = 0;
  // A read of a caller's socket begins with the last byte of the record before.
  for (ssize_t at = length > 1 && bytes[1] == TLS_DATA;
       at + TLS_HEADER <= length && bytes[at] == TLS_DATA && bytes[at + 1] == TLS_MAJOR;
       at += TLS_HEADER + (bytes[at + 3] << 8 | bytes[at + 4])) {
    packets++;
  }
  return packets > 0 ? packets : 1;
}

ssize_t send(int socket, const void *bytes, size_t length, int flags) {
  work(steps_per_packet);
  return real_send(socket, bytes, length, flags);
}

ssize_t recv(int socket, void *bytes, size_t room, int flags) {
  ssize_t length = real_recv(socket, bytes, room, flags);
  if (length > 0) {
    work((packets_in(bytes, length) + (double)length / BYTES_AS_A_PACKET) * steps_per_packet);
  }
  return length;
}

int fdatasync(int file) {
  struct timespec left = {SYNC_NANOS / 1000000000L, SYNC_NANOS % 1000000000L};
  while (SYNC_NANOS > 0 && nanosleep(&left, &left) != 0 && errno == EINTR) {
  }
  return real_fdatasync(file);
}
