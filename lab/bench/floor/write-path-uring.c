// write-path.c, with flash on block devices that it writes to by io_uring and direct I/O. A write counts
// when the device has finished it and the injected 20 us have passed. Everything else is that program's own.
// FLOOR_DEVICES names a device of 128 MiB for each host, separated by spaces. THEIR DATA IS OVERWRITTEN.
// WRITE_FLAGS is RWF_DSYNC for durable writes, or 0.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int open_flash(void);
static long start_write(int fd, const char *data, long bytes, long at, long *due);
static void reap(void);

// The floor calls recv just before it looks for finished writes, and pwrite just after it has set their due time.
#define memfd_create(name, flags) open_flash()
#define write(fd, zeros, bytes) 0
#define pwrite(fd, data, bytes, at) start_write(fd, data, bytes, at, &w->due[(w->tail - 1) % RING])
#define recv(...) (reap(), recv(__VA_ARGS__))
#include "write-path.c"

// An owner has under 300 records in flight, and so has its mirror.
enum { ENTRIES = 1024, STAGE = 4 << 20, MAX_FDS = 1024 };
static const long UNFINISHED = 1L << 60;

// One half of a host's device. Direct I/O needs aligned bytes that stay put until the write ends.
static struct { long base, used; char *stage; } half[MAX_FDS];
static __thread struct { int fd; struct io_uring_params params; char *rings; struct io_uring_sqe *sqes; } uring;
#define FIELD(offset) (*(_Atomic unsigned *)(uring.rings + uring.params.offset))

static void fail(const char *what) { perror(what), exit(1); }

static void *map(long bytes, int flags, int fd, long offset) {
    void *at = mmap(0, bytes, PROT_READ | PROT_WRITE, flags | MAP_POPULATE, fd, offset);
    if (at == MAP_FAILED) fail("mmap");
    return at;
}

static int open_flash(void) {
    static int opened;
    static char *device;
    if (opened % 2 == 0) device = strtok(opened ? 0 : getenv("FLOOR_DEVICES"), " ");
    int fd = open(device, O_WRONLY | O_DIRECT);
    if (fd < 0 || fd >= MAX_FDS) fail("FLOOR_DEVICES");
    half[fd].base = opened++ % 2 * FLASH;
    half[fd].stage = map(STAGE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return fd;
}

static void set_up_ring(void) {
    if ((uring.fd = syscall(SYS_io_uring_setup, ENTRIES, &uring.params)) < 0) fail("io_uring_setup");
    uring.rings = map(uring.params.sq_off.array + ENTRIES * sizeof(unsigned), MAP_SHARED, uring.fd, IORING_OFF_SQ_RING);
    uring.sqes = map(ENTRIES * sizeof *uring.sqes, MAP_SHARED, uring.fd, IORING_OFF_SQES);
}

static long start_write(int fd, const char *data, long bytes, long at, long *due) {
    if (!uring.rings) set_up_ring();
    if (half[fd].used + bytes > STAGE) half[fd].used = 0;
    char *staged = memcpy(half[fd].stage + half[fd].used, data, bytes);
    half[fd].used += (bytes + 4095) / 4096 * 4096;
    *due += UNFINISHED;
    // Each entry is submitted at once, so the first is always free, and the ring's array of zeros names it.
    uring.sqes[0] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = fd, .off = half[fd].base + at,
                                          .addr = (long)staged, .len = bytes, .rw_flags = WRITE_FLAGS, .user_data = (long)due};
    FIELD(sq_off.tail)++;
    if (syscall(SYS_io_uring_enter, uring.fd, 1, 0, 0, 0, 0) != 1) fail("io_uring_enter");
    return bytes;
}

static void reap(void) {
    if (!uring.rings) set_up_ring();
    struct io_uring_cqe *cqes = (void *)(uring.rings + uring.params.cq_off.cqes);
    for (; FIELD(cq_off.head) != FIELD(cq_off.tail); FIELD(cq_off.head)++) {
        struct io_uring_cqe *done = cqes + FIELD(cq_off.head) % uring.params.cq_entries;
        if (done->res <= 0 || done->res % RECORD) fprintf(stderr, "a write returned %d\n", done->res), exit(1);
        *(long *)done->user_data -= UNFINISHED;
    }
}
