#!/usr/bin/env python3
"""Audits SQL writes, materialized views and backups under full disks and the loss of unsynced writes. It needs what layouts.py needs."""
import copy
import io
import json
import re
import sys
from random import Random

import faults
import features
import layouts
from cluster import Node, run_command
from feature_history import Event
from feature_workloads import Inserts, Transactions, Views, Workload


class FrequentInserts(Inserts):
    """Only the audit's readers check these inserts, so that the writers do not wait for reads."""

    writer_count = 16
    step_interval_seconds = 0.1

    def read_everywhere(self, read: object = None) -> None:
        """Omits the reads after each insert."""

    def check_end_state(self) -> None:
        super().read_everywhere()


class Backups(Workload):
    """Restores each confirmed backup at the end. Its tables must be as a read during the backup could have seen them."""

    step_interval_seconds = 15

    def set_up(self) -> None:
        # No node stores data on the disk of Redis, which can also fill up and lose unsynced writes.
        self.location = str(self.recorder.cluster.simulator.directory / "backups")
        self.confirmed_backups: list[Event] = []
        self.run_statements("DROP TABLE store, product, sales")

    def run_step(self) -> None:
        node = self.recorder.choose_node()
        with self.recorder.record_event("attempt", "backups", node=node.id) as event:
            output = self.recorder.run_admin_command(node, "cluster", "backup", self.location)
            event["backup"] = re.search(r"Wrote backup (\S+)", output)[1]
            self.confirmed_backups.append(event)

    def read_state(self, node: Node) -> None:
        """It has no rows of its own."""

    def check_end_state(self) -> None:
        """Drops all tables, so this workload must be the last."""
        self.run_step()
        if len(self.confirmed_backups) < 2:
            raise RuntimeError("No backup was confirmed beside the writes")
        reader = copy.copy(self.recorder)
        reader.output = io.StringIO()
        for backup in self.confirmed_backups:
            node = self.recorder.choose_node()
            self.run_statements("DROP TABLE accounts, ledger, batches, branches, facts CASCADE")
            self.recorder.run_admin_command(node, "cluster", "restore", self.location, f"--backup={backup['backup']}")
            for workload_class in CHECKED_WORKLOADS:
                event = workload_class(reader).read_state(node)
                event.update(start=backup["start"], end=backup["end"], backup=backup["backup"])
                if "error" in event:
                    event["violation"] = "A restored table is unreadable"
                print(json.dumps(event), file=self.recorder.output)


def fill_backup_disk(cluster: layouts.Ext4Cluster, _random: Random, seconds: float) -> features.Labels:
    faults.fill_disk(cluster, cluster.simulator, seconds)
    # Otherwise a power loss would undo the deletion of the filler.
    run_command("sync", cluster.simulator.directory)
    return [("FULL_DISK", "BACKUP", [cluster.simulator])]


def cut_coordinator_power(cluster: layouts.Ext4Cluster, random: Random, seconds: float) -> features.Labels:
    cluster.cut_power(nodes := [random.choice(cluster.coordinators)], seconds)
    return [("POWER_LOSS", "COORDINATOR", nodes)]


def cut_all_power(cluster: layouts.Ext4Cluster, _random: Random, seconds: float) -> features.Labels:
    """Includes the disk of the backups."""
    cluster.cut_power(cluster.nodes, seconds)
    return [("POWER_LOSS", "COORDINATOR", cluster.coordinators), ("POWER_LOSS", "OUTAGE", cluster.workers)]


CHECKED_WORKLOADS: list[type[Workload]] = [FrequentInserts, Transactions, Views]
FAULTS = {
    fault.__name__: fault
    for fault in (
        faults.fill_worker_disk, faults.fill_coordinator_disk, faults.fill_leader_disk, fill_backup_disk,
        layouts.cut_worker_power, cut_coordinator_power, cut_all_power,
    )
}

if __name__ == "__main__":
    sys.exit(features.run_audit(__doc__, layouts.Ext4Cluster, [*CHECKED_WORKLOADS, Backups], FAULTS))
