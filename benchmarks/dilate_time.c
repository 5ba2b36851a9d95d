// An LD_PRELOAD library that slows the clocks and timeouts of a process, and counts its fdatasync
// calls. DILATION_FILE names a `struct shared_state`, which all processes of one run share.
// With DILATION_CPU_FACTOR, an event loop also runs on a CPU that is that many times slower.
// With DILATION_FSYNC_US, an fdatasync has that median duration.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name)                                 \
    ({                                             \
        static __typeof__(name) *next;             \
        if (!next) next = dlsym(RTLD_NEXT, #name); \
        next;                                      \
    })

#define NS_PER_S 1000000000L
// Longer timeouts mean "never", and would overflow.
#define MAX_RELATIVE_S 1000000
#define MAX_ABSOLUTE_S 4000000000L
#define MAX_EPOLL_MS 1000000
// A slowed thread sleeps once it is this far ahead, in dilated time.
#define MIN_CPU_DELAY_NS 50000

struct shared_state {
    // The Unix time from which time passes `factor` times more slowly.
    _Atomic int64_t start_ns;
    int64_t factor;
    _Atomic int64_t sync_count;
};

static struct shared_state *state = &(struct shared_state){INT64_MAX / 2, 1, 0};
static int64_t monotonic_offset_ns, cpu_factor, fsync_us;
// When the thread's event loop last resumed, and its CPU time then. Both are zero on other threads.
static _Thread_local int64_t resumed_ns, resumed_cpu_ns;

static int64_t to_ns(const struct timespec *time) { return time->tv_sec * NS_PER_S + time->tv_nsec; }

static struct timespec to_timespec(int64_t ns) { return (struct timespec){ns / NS_PER_S, ns % NS_PER_S}; }

static int64_t read_real_ns(clockid_t clock) {
    struct timespec time;
    NEXT(clock_gettime)(clock, &time);
    return to_ns(&time);
}

static int64_t get_start_ns(clockid_t clock) {
    return state->start_ns - (clock == CLOCK_REALTIME ? 0 : monotonic_offset_ns);
}

static int64_t get_current_factor(void) {
    return read_real_ns(CLOCK_REALTIME) >= state->start_ns ? state->factor : 1;
}

static struct timespec convert_timeout(const struct timespec *timeout, int is_absolute, clockid_t clock) {
    if (timeout->tv_sec > (is_absolute ? MAX_ABSOLUTE_S : MAX_RELATIVE_S)) return *timeout;
    int64_t ns = to_ns(timeout), start_ns = get_start_ns(clock);
    if (!is_absolute) return to_timespec(ns * get_current_factor());
    return to_timespec(ns > start_ns ? start_ns + (ns - start_ns) * state->factor : ns);
}

static void record_resumption(void) {
    resumed_ns = read_real_ns(CLOCK_MONOTONIC);
    resumed_cpu_ns = read_real_ns(CLOCK_THREAD_CPUTIME_ID);
}

// Sleeps until the slower CPU would have done the work since the thread resumed.
static void wait_for_cpu(void) {
    int64_t factor = resumed_ns ? get_current_factor() : 1;
    if (factor == 1) return;
    int64_t end_ns = resumed_ns + (read_real_ns(CLOCK_THREAD_CPUTIME_ID) - resumed_cpu_ns) * cpu_factor * factor;
    if (end_ns < read_real_ns(CLOCK_MONOTONIC) + MIN_CPU_DELAY_NS * factor) return;
    struct timespec end = to_timespec(end_ns);
    NEXT(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL);
    resumed_ns = end_ns;
    resumed_cpu_ns = read_real_ns(CLOCK_THREAD_CPUTIME_ID);
}

__attribute__((constructor)) static void map_shared_state(void) {
    monotonic_offset_ns = read_real_ns(CLOCK_REALTIME) - read_real_ns(CLOCK_MONOTONIC);
    cpu_factor = atoi(getenv("DILATION_CPU_FACTOR") ?: "0");
    fsync_us = atoi(getenv("DILATION_FSYNC_US") ?: "0");
    srandom(getpid());
    int file = open(getenv("DILATION_FILE"), O_RDWR | O_CLOEXEC);
    void *address = mmap(NULL, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (address == MAP_FAILED) abort();
    state = address;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    wait_for_cpu();
    int result = NEXT(clock_gettime)(clock, time);
    int64_t start_ns = get_start_ns(clock);
    if ((clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && to_ns(time) > start_ns)
        *time = to_timespec(start_ns + (to_ns(time) - start_ns) / state->factor);
    return result;
}

int epoll_wait(int file, struct epoll_event *events, int event_count, int timeout_ms) {
    int64_t factor = get_current_factor();
    if (timeout_ms > 0 && timeout_ms < MAX_EPOLL_MS) timeout_ms *= factor;
    int result = NEXT(epoll_wait)(file, events, event_count, timeout_ms);
    if (cpu_factor) record_resumption();
    return result;
}

int nanosleep(const struct timespec *duration, struct timespec *remaining) {
    struct timespec timeout = convert_timeout(duration, 0, CLOCK_MONOTONIC);
    int result = NEXT(nanosleep)(&timeout, remaining);
    if (resumed_ns) record_resumption();
    return result;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *remaining) {
    struct timespec timeout = convert_timeout(time, flags & TIMER_ABSTIME, clock);
    int result = NEXT(clock_nanosleep)(clock, flags, &timeout, remaining);
    if (resumed_ns) record_resumption();
    return result;
}

ssize_t send(int file, const void *bytes, size_t byte_count, int flags) {
    wait_for_cpu();
    return NEXT(send)(file, bytes, byte_count, flags);
}

// Rust's standard library waits on a futex through this function.
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec timeout;
    int command = arguments[1] & FUTEX_CMD_MASK;
    if (number == SYS_futex && arguments[3] && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET)) {
        clockid_t clock = arguments[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        timeout = convert_timeout((void *)arguments[3], command == FUTEX_WAIT_BITSET, clock);
        arguments[3] = (long)&timeout;
    }
    long result = NEXT(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
    if (resumed_ns && arguments[3] == (long)&timeout) record_resumption();
    return result;
}

int fdatasync(int file) {
    state->sync_count++;
    if (fsync_us && get_current_factor() > 1) {
        // A Pareto distribution, whose 99th percentile is 25 times its median.
        struct timespec delay = to_timespec(fsync_us * 1000 * state->factor * (0.5 + 50.0 / (1 + random() % 200)));
        NEXT(nanosleep)(&delay, NULL);
    }
    return NEXT(fdatasync)(file);
}
