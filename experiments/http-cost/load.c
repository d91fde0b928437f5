// A closed loop of HTTP calls that takes little CPU itself. Every call must be allowed, and new.
// usage: load FIRST_PORT PORTS THREADS CONNECTIONS SECONDS WORKSPACES charge|gate|batch|subject|put|putsubject
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 200, BUCKETS = 100000, BUCKET_NS = 20000, ROOM = 1 << 16 };
typedef struct { int fd, have; long sent; char in[ROOM]; } Link;
static int port, ports, threads, links, seconds, workspaces, calls = 1;
static const char *kind;
static long began, allowed, wrong, puts_made, waits[BUCKETS], by_second[600];

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}

static int ask(Link *l, unsigned *seed) {
  static __thread char out[ROOM], body[ROOM];
  char line[128] = "POST /v1/charge";
  int n = 0, length;
  l->sent = now();
  if (!strncmp(kind, "put", 3)) {
    long w = __sync_fetch_and_add(&puts_made, 1);
    if (w >= workspaces) return 0;
    sprintf(line, "PUT /v1/workspaces/%c%ld/limits/tokens", kind[3] ? 's' : 'w', w);
    n = sprintf(body, "{\"limit\":1000000000000,\"period\":\"month\"%s}", kind[3] ? ",\"per\":\"subject\"" : "");
  } else if (calls > 1) {
    strcpy(line, "POST /v1/batch");
    n = sprintf(body, "{\"requests\":[");
    for (int i = 0; i < calls; i++) {
      n += sprintf(body + n, "%s{\"op\":\"charge\",\"workspace\":\"%c%d\",\"key\":\"%lx-%x-%d\",\"amounts\":{\"tokens\":7}",
                   i ? "," : "", *kind == 's' ? 's' : 'w', rand_r(seed) % workspaces, l->sent, l->fd, i);
      n += *kind == 's' ? sprintf(body + n, ",\"subject\":\"u%d\"}", rand_r(seed) % 1000) : sprintf(body + n, "}");
    }
    n += sprintf(body + n, "]}");
  } else if (*kind == 'c') {
    n = sprintf(body, "{\"workspace\":\"w%d\",\"key\":\"%lx-%x\",\"amounts\":{\"tokens\":7}}", rand_r(seed) % workspaces, l->sent, l->fd);
  }
  if (n) {
    length = sprintf(out, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", line, n, body);
  } else {
    length = sprintf(out, "GET /v1/gate HTTP/1.1\r\nHost: localhost\r\nTallyhall-Workspace: w%d\r\nTallyhall-Meter: tokens\r\n\r\n", rand_r(seed) % workspaces);
  }
  if (write(l->fd, out, length) != length) exit(2);
  return 1;
}

static void *run(void *number) {
  unsigned seed = (long)number + began;
  int poller = epoll_create1(0), open = 0, one = 1;
  long good = 0;
  for (int i = (long)number; i < links; i += threads) {
    Link *l = calloc(1, sizeof *l);
    struct sockaddr_in to = {AF_INET, htons(port + i / threads % ports), {htonl(INADDR_LOOPBACK)}};
    l->fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(l->fd, (void *)&to, sizeof to)) exit(3);
    setsockopt(l->fd, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    epoll_ctl(poller, EPOLL_CTL_ADD, l->fd, &(struct epoll_event){EPOLLIN, {l}});
    open += ask(l, &seed);
  }
  while (open) {
    struct epoll_event ready[256];
    int count = epoll_wait(poller, ready, 256, -1);
    for (int i = 0; i < count; i++) {
      Link *l = ready[i].data.ptr;
      int n = read(l->fd, l->in + l->have, ROOM - 1 - l->have);
      if (n <= 0) exit(4);
      l->in[l->have += n] = 0;
      char *body = strstr(l->in, "\r\n\r\n"), *length = strstr(l->in, "content-length: ");
      if (!body || l->in + l->have < body + 4 + atoi(length + 16)) continue;
      int ok = *kind == 'p' && !strncmp(l->in + 9, "200", 3);
      for (char *at = body; (at = strstr(at + 1, "\"allowed\"")); ) ok++;
      if ((ok != calls || strstr(body, "\"replayed\":true")) && !__sync_fetch_and_add(&wrong, 1)) fprintf(stderr, "%.400s\n", l->in);
      long end = now(), bucket = (end - l->sent) / BUCKET_NS;
      __sync_fetch_and_add(&waits[bucket < BUCKETS ? bucket : BUCKETS - 1], 1);
      if (calls > 1) __sync_fetch_and_add(&by_second[(end - began) / 1000000000], ok);
      good += ok;
      l->have = 0;
      if (end - began > seconds * 1000000000L || !ask(l, &seed)) open--;
    }
  }
  __sync_fetch_and_add(&allowed, good);
  return 0;
}

static double percentile(double share) {
  long all = 0, seen = 0, i = 0;
  for (int b = 0; b < BUCKETS; b++) all += waits[b];
  while ((seen += waits[i]) < share * all) i++;
  return (i + 1) * BUCKET_NS / 1e6;
}

int main(int count, char **words) {
  if (count != 8) return 1;
  port = atoi(words[1]), ports = atoi(words[2]), threads = atoi(words[3]), links = atoi(words[4]);
  seconds = atoi(words[5]), workspaces = atoi(words[6]), kind = words[7];
  if (*kind == 'b' || *kind == 's') calls = BATCH;
  pthread_t running[64];
  began = now();
  for (long t = 0; t < threads; t++) pthread_create(&running[t], 0, run, (void *)t);
  for (int t = 0; t < threads; t++) pthread_join(running[t], 0);
  printf("%ld %.3f %.2f %.2f %ld", allowed, (now() - began) / 1e9, percentile(.5), percentile(.99), wrong);
  for (int s = 0; calls > 1 && s < seconds; s++) printf(" %ldk", by_second[s] / 1000);
  puts("");
}
