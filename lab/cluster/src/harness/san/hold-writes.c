// Loaded into tgtd, it holds up a write that starts with the byte 1 for as long as the file `hold` exists.
// It also holds up one write of the counter's sector, if the file `hold-counter` exists.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int fd, const void *data, size_t len, off64_t at) {
    while (len > 0 && *(const char *)data == 1 && access("hold", F_OK) == 0) {
        close(creat("holding", 0600));
        usleep(10000);
    }
    if (len >= 4 && !memcmp(data, "TDC1", 4) && rename("hold-counter", "holding") == 0)
        while (access("hold", F_OK) == 0) usleep(10000);
    return syscall(SYS_pwrite64, fd, data, len, at);
}
