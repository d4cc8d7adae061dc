#!/usr/bin/env python3
"""Measures one machine during one recording, and writes the result as JSON.

It samples the kernel's counters and the node's process, compares its clock with that of the reference machine, and passes on echoes
through the tree of a query. Its datagrams carry only numbers. The recording begins when the reference has heard from every machine,
and ends with the reference's COMMAND. On another machine, COMMAND starts --delay seconds after that beginning, and is not awaited.
"""

import argparse
import collections
import itertools
import json
import os
import random
import re
import select
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

PING, PONG, STORE_PING, STORE_PONG, ECHO, ECHO_RESPONSE, END = range(7)
# The kind and three integers: two times and the recording's age, or an echo's number, its column and its stride.
DATAGRAM = struct.Struct("!Bqqq")
COLUMN_SCALE = 1 << 20
TICK_SECONDS = 0.1
JOIN_TIMEOUT_MICROS = 120_000_000
# Once 90% have joined, a machine that has not after this pause is presumed lost.
JOIN_PAUSE_MICROS = 10_000_000
# The reference announces the end for this long. A machine that misses it ends after SILENCE_MICROS.
END_MICROS = 1_000_000
SILENCE_MICROS = 60_000_000
CLOCK_WINDOW_MICROS = 10_000_000
STALL_MICROS = 200_000
UNREACHABLE_MICROS = 1_600_000
ECHO_TIMEOUT_MICROS = 2_000_000
MICROS_PER_TICK = 1_000_000 // os.sysconf("SC_CLK_TCK")


def read_micros():
    """Returns the clock of System.nanoTime."""
    return time.monotonic_ns() // 1000


def read_host_list(path):
    """Returns the address of each node id. A machine has one node."""
    indexes = collections.defaultdict(itertools.count)
    lines = (line.partition("#")[0].split() for line in path.read_text().splitlines())
    return {f"{line[1]}-{next(indexes[line[1]])}": socket.gethostbyname(line[0]) for line in lines if line}


def list_children(own_index, workers, worker_count, fan_in, column):
    """Returns a node's children in the DispatchTree of workers, a sorted list of indexes. The coordinator's own_index is None."""
    children, range_count, relay = [], 1, None
    while len(workers) > 1 or range_count == 1:
        range_count *= fan_in
        for range_index, members in itertools.groupby(workers, lambda index: ((index + 1) * range_count - 1) // worker_count):
            members = list(members)
            start, end = (index * worker_count // range_count for index in (range_index, range_index + 1))
            head = next((index for index in members if index >= start + (end - start) * column // COLUMN_SCALE), members[0])
            if own_index in members:
                own_members, own_relay = members, relay if relay in members else head
            elif relay == own_index:
                children.append(head)
        if own_index is None:
            break
        workers, relay = own_members, own_relay
    return children


def read_process_state(pid_file):
    """Returns the node's pid and the fields of its stat file from the state on; no fields if it is not running."""
    try:
        pid = int(pid_file.read_text())
        return pid, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (OSError, ValueError):
        return 0, []


def read_thread_times(pid):
    """Returns the pool and the CPU microseconds of each thread."""
    times_by_thread = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            pool = re.sub(r"[-#]\d.*$", "", (task / "comm").read_text().strip())
            times_by_thread[task.name] = pool, int((task / "schedstat").read_text().split()[0]) // 1000
        except OSError:
            pass  # The thread has ended.
    return times_by_thread


def measure_loop_micros():
    """Returns the CPU time of a fixed loop, which compares the machines' speeds."""
    start_nanos = time.thread_time_ns()
    sum(value * value for value in range(5000))
    return (time.thread_time_ns() - start_nanos) // 1000


class Probe:
    def __init__(self, options):
        self.options = options
        self.addresses = {node: (host, options.port) for node, host in read_host_list(options.hosts).items()}
        self.worker_count = sum(node.startswith("worker") for node in self.addresses)
        self.stores = [address for node, address in self.addresses.items() if node.startswith("lookup")]
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(self.addresses[options.node])
        self.cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        # The nodes on loopback addresses may share their cores.
        self.host_name = re.sub(r"^127\..*", "localhost", self.addresses[options.node][0])
        self.start_micros = self.last_join_micros = read_micros()
        self.begin_micros = self.end_micros = self.last_pong_micros = self.command = None
        self.joined_addresses = {self.addresses[options.node]}
        self.pending_echoes = {}
        self.best_pongs = {}
        self.result = collections.defaultdict(list)

    def send(self, address, *fields):
        try:
            self.socket.sendto(DATAGRAM.pack(*fields), address)
        except OSError:
            pass  # An unreachable peer counts as a lost datagram.

    def handle_datagram(self):
        data, address = self.socket.recvfrom(DATAGRAM.size + 1)
        now = read_micros()
        if len(data) != DATAGRAM.size:
            return
        kind, first, second, third = DATAGRAM.unpack(data)
        if kind == PING:
            if address not in self.joined_addresses:
                self.joined_addresses.add(address)
                self.last_join_micros = now
            self.send(address, PONG, first, now, -1 if self.begin_micros is None else now - self.begin_micros)
        elif kind == PONG:
            self.record_pong(now, first, second, third)
        elif kind == END and self.last_pong_micros is not None:
            self.end_micros = now
        elif kind == STORE_PING:
            self.send(address, STORE_PONG, first, 0, 0)
        elif kind == STORE_PONG:
            self.result["store_round_trips"].append(now - first)
        elif kind == ECHO:
            self.forward_echo(address, first, second, third)
        elif kind == ECHO_RESPONSE and first in self.pending_echoes:
            self.pending_echoes[first]["children"].discard(address)
            self.complete_echo(first)

    def record_pong(self, now, sent_micros, reference_micros, recording_age):
        round_trip = now - sent_micros
        self.result["reference_round_trips"].append(round_trip)
        sample = round_trip, now, reference_micros - (sent_micros + now) // 2
        window = now // CLOCK_WINDOW_MICROS
        self.best_pongs[window] = min(self.best_pongs.get(window, sample), sample)
        if self.last_pong_micros is not None and now - self.last_pong_micros > UNREACHABLE_MICROS:
            self.record_fault("unreachable", self.last_pong_micros, now)
        self.last_pong_micros = now
        if recording_age >= 0 and self.begin_micros is None:
            self.begin_micros = now - recording_age

    def forward_echo(self, parent, number, column, stride):
        """Passes on an echo to every stride-th worker. At the root, parent is None."""
        own_index = None if parent is None else int(self.options.node.rpartition("-")[2])
        workers = range(number % stride, self.worker_count, stride)
        heads = list_children(own_index, workers, self.worker_count, self.options.fan_in, column)
        children = {self.addresses[f"worker-{head}"] for head in heads}
        self.pending_echoes[number] = {"parent": parent, "children": children, "start": read_micros(), "stride": stride}
        for child in children:
            self.send(child, ECHO, number, column, stride)
        self.complete_echo(number)

    def complete_echo(self, number):
        echo = self.pending_echoes[number]
        elapsed_micros = read_micros() - echo["start"]
        if echo["children"] and elapsed_micros < ECHO_TIMEOUT_MICROS:
            return
        del self.pending_echoes[number]
        if echo["parent"] is None:
            self.result["echoes"].append((self.worker_count // echo["stride"], None if echo["children"] else elapsed_micros))
        elif not echo["children"]:
            self.send(echo["parent"], ECHO_RESPONSE, number, 0, 0)

    def record_fault(self, kind, start, end):
        previous = next((fault for fault in reversed(self.result["faults"]) if fault[0] == kind), None)
        if previous and start <= previous[2]:
            previous[2] = end
        else:
            self.result["faults"].append([kind, start, end])

    def sample_counters(self, now, process_fields):
        lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        cpu_lines = [map(int, line[1:9]) for line in lines if line[0] in self.cpu_names]
        user, nice, system, idle, io_wait, interrupts, soft_interrupts, steal = (sum(ticks) for ticks in zip(*cpu_lines))
        interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        disks = [(disk / "stat").read_text().split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
        ticks = {"user": user + nice, "kernel": system + interrupts + soft_interrupts, "steal": steal, "io_wait": io_wait, "idle": idle,
                 "process": sum(map(int, process_fields[11:13]))}
        self.result["samples"].append({name: count * MICROS_PER_TICK for name, count in ticks.items()} | {
            "time": now,
            "context_switches": next(int(line[1]) for line in lines if line[0] == "ctxt"),
            "sent_kilobytes": max(int(interface[9]) for interface in interfaces) >> 10,
            "read_kilobytes": sum(int(disk[2]) for disk in disks) // 2,
            "written_kilobytes": sum(int(disk[6]) for disk in disks) // 2})
        self.result["loops"].append(measure_loop_micros())

    def run_tick(self, tick, previous_micros, now):
        options = self.options
        process_fields = read_process_state(options.pid_file)[1]
        if now - previous_micros > TICK_SECONDS * 1e6 + STALL_MICROS:
            self.record_fault("stalled", previous_micros, now)
        if not options.node.startswith("client") and process_fields[:1] in ([], ["T"], ["Z"]):
            self.record_fault("stopped" if process_fields[:1] == ["T"] else "down", previous_micros, now)
        if tick % 10 == 0:
            self.sample_counters(now, process_fields)
            if options.node.startswith("worker") and self.begin_micros is not None:
                self.send(random.choice(self.stores), STORE_PING, read_micros(), 0, 0)
        if options.node != options.reference:
            if tick % 5 == 0:
                self.send(self.addresses[options.reference], PING, read_micros(), 0, 0)
        elif self.begin_micros is None and self.have_machines_joined(now):
            self.begin_micros = now
        for number in list(self.pending_echoes):
            self.complete_echo(number)
        if self.begin_micros is None:
            return
        if options.command and self.command is None and now - self.begin_micros >= options.delay * 1e6:
            self.result["command_start"] = read_micros()
            self.command = subprocess.Popen(options.command, stdin=subprocess.DEVNULL, start_new_session=True)
        if options.node == "coordinator-0" and tick % options.echo_ticks == 0:
            stride = random.choice((1, 1, max(1, self.worker_count // 16), self.worker_count))
            self.forward_echo(None, tick, random.randrange(COLUMN_SCALE), stride)

    def have_machines_joined(self, now):
        missing_nodes = [node for node, address in self.addresses.items() if address not in self.joined_addresses]
        has_timed_out = now - self.start_micros > JOIN_TIMEOUT_MICROS
        if not missing_nodes:
            return True
        if not self.options.requires_all:
            return has_timed_out or (10 * len(missing_nodes) <= len(self.addresses) and now - self.last_join_micros > JOIN_PAUSE_MICROS)
        if has_timed_out:
            self.announce_end()
            sys.exit(f"error: these machines have not joined: {' '.join(missing_nodes)}")
        return False

    def announce_end(self):
        for address in self.addresses.values():
            self.send(address, END, 0, 0, 0)

    def has_ended(self, now):
        if self.options.node != self.options.reference:
            if self.last_pong_micros is None:
                return now - self.start_micros > JOIN_TIMEOUT_MICROS
            return self.end_micros is not None or now - self.last_pong_micros > SILENCE_MICROS
        if self.command is None or self.command.poll() is None:
            return False
        self.end_micros = self.end_micros or now
        self.announce_end()
        return now - self.end_micros > END_MICROS

    def run(self):
        first_times = read_thread_times(read_process_state(self.options.pid_file)[0])
        previous_micros, first_cpu_nanos = read_micros(), time.process_time_ns()
        for tick in itertools.count():
            while (timeout := TICK_SECONDS - (read_micros() - previous_micros) / 1e6) > 0:
                if select.select([self.socket], [], [], timeout)[0]:
                    self.handle_datagram()
            now = read_micros()
            if self.has_ended(now):
                break
            self.run_tick(tick, previous_micros, now)
            previous_micros = now
        micros_by_pool = collections.Counter()
        for thread, (pool, micros) in read_thread_times(read_process_state(self.options.pid_file)[0]).items():
            micros_by_pool[pool] += micros - first_times.get(thread, (pool, 0))[1]
        return self.result | {
            "node": self.options.node, "reference": self.options.reference, "worker_count": self.worker_count,
            "clock": sorted(self.best_pongs.values(), key=lambda sample: sample[1]), "micros_by_pool": micros_by_pool,
            "start": self.start_micros, "begin": self.begin_micros, "end": self.end_micros or now,
            "probe_micros": (time.process_time_ns() - first_cpu_nanos) // 1000, "core_count": len(self.cpu_names),
            "cores": [f"{self.host_name}:{name}" for name in sorted(self.cpu_names)]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True, help="the host list of bin/retail-cluster")
    parser.add_argument("--node", required=True, help="this machine's node id")
    parser.add_argument("--reference", required=True, help="the node id of the reference machine")
    parser.add_argument("--port", type=int, required=True, help="the UDP port of every probe")
    parser.add_argument("--pid-file", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--fan-in", type=int, default=32, help="exchange.fan_in")
    parser.add_argument("--echo-ticks", type=int, default=10, help="tenths of a second between echoes")
    parser.add_argument("--requires-all", action="store_true", help="fail unless every machine joins")
    parser.add_argument("--delay", type=float, default=0)
    parser.add_argument("command", nargs="*", metavar="COMMAND")
    options = parser.parse_args()
    probe = Probe(options)
    options.output.write_text(json.dumps(probe.run()))
    sys.exit(probe.command.returncode if options.node == options.reference else 0)


if __name__ == "__main__":
    main()
