// write-path.c pins its threads to cores 1, 2, 3 and so on, whichever cores it was started on. Linked with
// -Wl,--wrap=pthread_setaffinity_np, this makes those numbers count within the cores that it was started on.
// If that is all of the machine's, nothing changes.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>

int __real_pthread_setaffinity_np(pthread_t, size_t, const cpu_set_t *);

int __wrap_pthread_setaffinity_np(pthread_t thread, size_t size, const cpu_set_t *asked) {
    cpu_set_t allowed, chosen;
    int place = 0, core = -1;
    sched_getaffinity(0, sizeof allowed, &allowed);
    while (!CPU_ISSET(place, asked)) place++;
    for (place %= CPU_COUNT(&allowed); place >= 0; place -= CPU_ISSET(core, &allowed) != 0) core++;
    CPU_ZERO(&chosen);
    CPU_SET(core, &chosen);
    return __real_pthread_setaffinity_np(thread, size, &chosen);
}
