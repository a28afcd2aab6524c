// Carries the packets of rig.py's machines, each of which is a network namespace with one TUN device.
// A machine sends one packet at a time from one queue. So a cap on packets a second shows as a longer
// round trip, as it does on virtual machines.
//
//   network DELAY_US NAMESPACE...    Machine i, counted from 0, has the address 192.0.2.(i+1).
//
// It reads one command a line, and answers each with one line:
//   cap I N       I sends at most N packets a second. 0 is no limit.
//   delay I US    What I sends takes this long to arrive.
//   counts I      For each machine in turn, what I has sent it: packets, those of them that had no
//                 data, bytes, and microseconds spent in the queue.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_MACHINES = 250, LONGEST_QUEUE = 50000, READS_A_TURN = 64, IP_HEADER = 20 };
static const long SECOND_NS = 1000000000, NAP_NS = 200000;

struct packet {
    struct packet *next;
    long due;
    int size, to;
    unsigned char bytes[];
};

struct counts {
    _Atomic long packets, empty, bytes, queued_us;
};

static struct machine {
    int device, queued;
    // Times are in nanoseconds. The link has sent all that is queued at `free_at`.
    long free_at;
    _Atomic long gap, delay;
    struct packet *first, *last;
    struct counts sent[MOST_MACHINES];
} machines[MOST_MACHINES];
static int machine_count;

static _Noreturn void fail(const char *what) {
    perror(what);
    exit(2);
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND_NS + time.tv_nsec;
}

static bool has_no_data(const unsigned char *ip, int size) {
    const unsigned char *tcp = ip + (ip[0] & 15) * 4;
    return ip[9] == IPPROTO_TCP && tcp + (tcp[12] >> 4) * 4 == ip + size;
}

static void enqueue(struct machine *from, const unsigned char *ip, int size) {
    int to = ip[19] - 1;
    if (ip[0] >> 4 != 4 || to < 0 || to >= machine_count || from->queued > LONGEST_QUEUE) return;
    long arrived = now(), sent = arrived > from->free_at ? arrived : from->free_at;
    from->free_at = sent + from->gap;

    struct packet *packet = malloc(sizeof *packet + size);
    if (!packet) fail("malloc");
    *packet = (struct packet){.due = sent + from->delay, .size = size, .to = to};
    memcpy(packet->bytes, ip, size);
    *(from->queued++ ? &from->last->next : &from->first) = packet;
    from->last = packet;

    struct counts *counts = &from->sent[to];
    counts->packets++;
    counts->empty += has_no_data(ip, size);
    counts->bytes += size;
    counts->queued_us += (sent - arrived) / 1000;
}

static void collect(struct machine *from) {
    static unsigned char ip[65536];
    for (int reads = 0; reads < READS_A_TURN; reads++) {
        int size = read(from->device, ip, sizeof ip);
        if (size < IP_HEADER) return;
        enqueue(from, ip, size);
    }
}

static void deliver(struct machine *from) {
    for (long time = now(); from->queued && from->first->due <= time; from->queued--) {
        struct packet *packet = from->first;
        // A machine that can't take a packet loses it.
        (void)!write(machines[packet->to].device, packet->bytes, packet->size);
        from->first = packet->next;
        free(packet);
    }
}

static void *carry(void *poll) {
    prctl(PR_SET_TIMERSLACK, 1000);
    for (struct epoll_event ready[MOST_MACHINES];;) {
        long began = now();
        int count = epoll_wait(*(int *)poll, ready, MOST_MACHINES, 0);
        for (int i = 0; i < count; i++) collect(ready[i].data.ptr);
        for (int i = 0; i < machine_count; i++) deliver(&machines[i]);
        if (now() - began < NAP_NS) nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
    }
    return NULL;
}

static int open_device(const char *namespace) {
    char path[256];
    snprintf(path, sizeof path, "/run/netns/%s", namespace);
    if (setns(open(path, O_RDONLY), CLONE_NEWNET)) fail(path);
    struct ifreq request = {.ifr_name = "eth0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request)) fail("/dev/net/tun");
    return device;
}

static bool obey(const char *line) {
    char verb[16];
    long index, number = 0;
    if (sscanf(line, "%15s %ld %ld", verb, &index, &number) < 2) return false;
    if (index < 0 || index >= machine_count || number < 0) return false;
    struct machine *machine = &machines[index];
    if (!strcmp(verb, "cap")) {
        machine->gap = number ? SECOND_NS / number : 0;
    } else if (!strcmp(verb, "delay")) {
        machine->delay = number * 1000;
    } else if (!strcmp(verb, "counts")) {
        for (struct counts *it = machine->sent; it < machine->sent + machine_count; it++)
            printf("%ld %ld %ld %ld ", it->packets, it->empty, it->bytes, it->queued_us);
    } else {
        return false;
    }
    return true;
}

int main(int argc, char **argv) {
    machine_count = argc - 2;
    if (machine_count < 1 || machine_count > MOST_MACHINES) {
        fputs("usage: network DELAY_US NAMESPACE...\n", stderr);
        return 2;
    }
    int poll = epoll_create1(0);
    for (int i = 0; i < machine_count; i++) {
        machines[i].device = open_device(argv[i + 2]);
        machines[i].delay = atol(argv[1]) * 1000;
        struct epoll_event event = {.events = EPOLLIN, .data.ptr = &machines[i]};
        if (epoll_ctl(poll, EPOLL_CTL_ADD, machines[i].device, &event)) fail("epoll_ctl");
    }
    pthread_t carrier;
    if (pthread_create(&carrier, NULL, carry, &poll)) fail("pthread_create");
    setlinebuf(stdout);
    puts("ready");
    for (char line[256]; fgets(line, sizeof line, stdin); puts("")) {
        if (!obey(line)) {
            fprintf(stderr, "not a command: %s", line);
            return 2;
        }
    }
}
