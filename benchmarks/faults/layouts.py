#!/usr/bin/env python3
"""Audits loads, layout changes and the merging of the tail under kills, full disks and the loss of unsynced writes.

It needs what features.py needs, `mkfs.ext4` and loop devices.
"""
import fcntl
import os
import struct
import sys
import time
from random import Random

import pyarrow
from pyarrow import parquet

import features
from cluster import Node, run_command
from feature_history import Event
from feature_workloads import Inserts, Workload, convert_rows

IMAGE_BYTES = 512 << 20
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards the dirty pages and the uncommitted journal.
SHUTDOWN_REQUEST, SHUTDOWN_FLAGS = 0x8004587D, struct.pack("I", 2)
FILE_ROW_COUNT = 1000
LAYOUTS = [
    "partition_by = '', distribute_by = 'range(n, id)', cluster_join = '', cluster_by = 'id'",
    "partition_by = '', distribute_by = 'hash(id)', cluster_join = '', cluster_by = 'n'",
    "partition_by = 'n', distribute_by = 'range(id)', cluster_join = 'kinds USING (n)', cluster_by = 'kinds.kind, id'",
]


class Ext4Cluster(features.RedisCluster):
    """Each node has an ext4 file system in an image, so that a fault can discard what it has not synced."""

    def create_machines(self) -> None:
        super().create_machines()
        # The nodes' mount namespaces descend from this private one, and must lose a file system when it does.
        run_command("mount", "--make-rshared", "/")

    def create_disk(self, node: Node) -> None:
        run_command("mkfs.ext4", "-q", "-m", 0, node.directory.with_suffix(".ext4"), IMAGE_BYTES >> 10)
        self.mount_disk(node)
        (node.directory / "lost+found").rmdir()

    def mount_disk(self, node: Node) -> None:
        # With the default of 5 s, the kernel would soon commit what a node has failed to sync.
        run_command("mount", "-o", "loop,commit=600,noauto_da_alloc", node.directory.with_suffix(".ext4"), node.directory)

    def resize_disk(self, node: Node, byte_count: int) -> None:
        """An image keeps its size, so fill_disk fills all of it."""

    def cut_power(self, nodes: list[Node], seconds: float) -> None:
        for node in nodes:
            descriptor = os.open(node.directory, os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, SHUTDOWN_FLAGS)
            os.close(descriptor)
            node.process.kill()
        self.kill_nodes(nodes)
        for node in nodes:
            run_command("umount", node.directory)
            self.mount_disk(node)
        time.sleep(seconds)
        self.start_nodes(nodes)


def cut_worker_power(cluster: Ext4Cluster, random: Random, seconds: float) -> features.Labels:
    cluster.cut_power(nodes := [random.choice(cluster.workers)], seconds)
    return [("POWER_LOSS", "WORKER", nodes)]


def cut_all_power(cluster: Ext4Cluster, _random: Random, seconds: float) -> features.Labels:
    cluster.cut_power(cluster.coordinators + cluster.workers, seconds)
    return [("POWER_LOSS", "COORDINATOR", cluster.coordinators), ("POWER_LOSS", "OUTAGE", cluster.workers)]


class TailInserts(Inserts):
    """The inserted rows form a tail, which the background merges into the ranges."""

    writer_count = 2

    def set_up(self) -> None:
        super().set_up()
        self.run_statements(f"ALTER TABLE batches SET (file_rows = '{FILE_ROW_COUNT}', {LAYOUTS[0]})")


class Loads(Workload):
    """Appends Parquet files under a materialized view, and repeats each command until it is confirmed. Every other one shuffles."""

    def write_source(self, version: int) -> str:
        ids = range(version * 10_000, version * 10_000 + (5 * FILE_ROW_COUNT if version % 2 == 0 else 100))
        for totals in self.totals:
            own_ids = [value for value in ids if value % len(self.totals) == totals[0]]
            totals[1:] = totals[1] + len(own_ids), totals[2] + sum(own_ids)
        path = self.recorder.cluster.work_directory / f"load-{version}.parquet"
        parquet.write_table(pyarrow.table({"id": ids, "n": [value % len(self.totals) for value in ids]}), path)
        return f"--data={path}"

    def set_up(self) -> None:
        self.totals = [[n, 0, 0] for n in range(3)]
        source = self.write_source(0)
        with self.recorder.record_event("version", "loads", value=[list(row) for row in self.totals]):
            self.recorder.run_table_command(self.recorder.choose_node(), "add", "loads", source)
        self.run_statements(
            f"ALTER TABLE loads SET (file_rows = '{FILE_ROW_COUNT}', {LAYOUTS[0]})",
            "CREATE MATERIALIZED VIEW load_totals AS SELECT n, count(*) AS row_count, sum(id) AS total FROM loads GROUP BY n",
        )

    def run_step(self) -> None:
        source = self.write_source(next(self.counter))
        with self.recorder.record_event("version", "loads", value=[list(row) for row in self.totals]):
            self.recorder.repeat_attempt("loads", lambda node: self.recorder.run_table_command(node, "append", "loads", source))
        self.read_everywhere()

    def read_state(self, node: Node) -> Event:
        # No view has this filter's column, so half of the reads scan the table's files.
        condition = self.recorder.random.choice(["TRUE", "id >= 0"])
        return self.recorder.record_query("read", "loads", f"SELECT n, count(*), sum(id) FROM loads WHERE {condition} GROUP BY n", convert_rows, node)


class LayoutChanges(Workload):
    """Rewrites the tables of the other workloads, whose reads check the rows."""

    step_interval_seconds = 8

    def set_up(self) -> None:
        self.run_statements("CREATE TABLE kinds AS SELECT n::bigint AS n, n % 7 AS kind FROM generate_series(0, 90) s (n)")

    def run_step(self) -> None:
        table_index, layout_index = (step := next(self.counter)) % 2, step // 2 % len(LAYOUTS)
        self.recorder.repeat_write("layouts", f"ALTER TABLE {('batches', 'loads')[table_index]} SET ({LAYOUTS[layout_index]})")

    def read_state(self, node: Node) -> None:
        """It has no rows of its own."""


FAULTS = {name: features.FAULTS[name] for name in ("kill_worker", "kill_coordinator", "fill_worker_disk", "fill_leader_disk")} | {
    fault.__name__: fault for fault in (cut_worker_power, cut_all_power)
}

if __name__ == "__main__":
    sys.exit(features.run_audit(__doc__, Ext4Cluster, [TailInserts, Loads, LayoutChanges], FAULTS))
