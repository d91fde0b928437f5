// Preloaded into Valkey. Its replicas leave Nagle's algorithm on towards the primary, which holds
// an acknowledgement back for 40 ms now and then, and no setting turns it off.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr *address, socklen_t length) {
  int on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return syscall(SYS_connect, fd, address, length);
}
