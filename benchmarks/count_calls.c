// An LD_PRELOAD library that counts the libc wrappers of system calls, and the bytes of memcpy and
// memmove. COUNT_FILE receives a `struct counters`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

struct counters {
    _Atomic long call_count, copied_bytes;
};

// The headers would conflict with the wrappers' uniform signature.
char *getenv(const char *);
int open(const char *, int, ...), ftruncate(int, long);
void *mmap(void *, size_t, int, int, int, long);
enum { READ_WRITE_CREATE = 0102, PROTECTION_READ_WRITE = 3, MAPPING_SHARED = 1 };

static struct counters *counters = &(struct counters){0};

__attribute__((constructor)) static void map_counters(void) {
    if (!getenv("COUNT_FILE")) return;
    int file = open(getenv("COUNT_FILE"), READ_WRITE_CREATE, 0600);
    if (ftruncate(file, sizeof *counters) == 0)
        counters = mmap(NULL, sizeof *counters, PROTECTION_READ_WRITE, MAPPING_SHARED, file, 0);
}

#define WRAP(name, statement)                                           \
    long name(long a, long b, long c, long d, long e, long f, long g) { \
        static long (*next)(long, long, long, long, long, long, long);  \
        if (!next) next = dlsym(RTLD_NEXT, #name);                      \
        statement;                                                      \
        return next(a, b, c, d, e, f, g);                               \
    }
#define COUNT_CALL(name) WRAP(name, counters->call_count++)

WRAP(memcpy, counters->copied_bytes += c)
WRAP(memmove, counters->copied_bytes += c)
COUNT_CALL(read) COUNT_CALL(readv) COUNT_CALL(recv) COUNT_CALL(recvfrom) COUNT_CALL(recvmsg)
COUNT_CALL(write) COUNT_CALL(writev) COUNT_CALL(send) COUNT_CALL(sendto) COUNT_CALL(sendmsg)
COUNT_CALL(pread64) COUNT_CALL(pwrite64) COUNT_CALL(preadv2) COUNT_CALL(fdatasync) COUNT_CALL(fsync)
COUNT_CALL(epoll_wait) COUNT_CALL(epoll_ctl) COUNT_CALL(nanosleep) COUNT_CALL(clock_nanosleep)
COUNT_CALL(syscall) COUNT_CALL(sched_yield) COUNT_CALL(madvise) COUNT_CALL(getsockopt)
