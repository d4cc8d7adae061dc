"""The faults. Each function injects one for about `seconds`, undoes it, and returns its labels for the history.

A label is a kind, a target and a list of nodes, as in docs/bench.md.
"""
import contextlib
import itertools
import os
import shutil
import time

from cluster import DISK_BYTES

DAMAGED_BYTE_COUNT = 64


def cut_links(cluster, senders, receivers, seconds, is_two_way=True):
    links = list(itertools.product(senders, receivers))
    if is_two_way:
        links += itertools.product(receivers, senders)
    for link in links:
        cluster.cut_link(*link)
    time.sleep(seconds)
    for link in links:
        cluster.restore_link(*link)


def list_others(nodes, excluded_nodes):
    return [node for node in nodes if node not in excluded_nodes]


def isolate_node(cluster, node, random, seconds):
    """Drops the node's packets to or from the other nodes, or both. Clients still reach it."""
    sides = [[node], list_others(cluster.nodes, [node])]
    random.shuffle(sides)
    is_two_way = random.random() < 0.5
    cut_links(cluster, *sides, seconds, is_two_way)
    return [("PARTITION" if is_two_way else "ONE_WAY_PARTITION", node.role.upper(), [node])]


def find_leader(cluster):
    for node in cluster.nodes:
        if "\nzaffre_catalog_leader 1" in (cluster.fetch_text(node, "/metrics") or ""):
            return node
    raise RuntimeError("Every node is healthy, but the catalog has no leader")


def erase_disk(node):
    for path in node.directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def damage_files(directory, random):
    """Overwrites bytes in place, so that a process that has a file open reads them too."""
    file_random = type(random)(random.random())
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(parent, name), "r+b") as file:
                size = file.seek(0, os.SEEK_END)
                for position in file_random.sample(range(size), min(size, file_random.randrange(DAMAGED_BYTE_COUNT))):
                    os.pwrite(file.fileno(), file_random.randbytes(1), position)


def fill_disk(cluster, node, seconds):
    """Also takes the space that the node frees meanwhile."""
    cluster.resize_disk(node, shutil.disk_usage(node.directory).used + (32 << 20))
    filler = node.directory / "filler"
    deadline = time.monotonic() + seconds
    with open(filler, "wb", buffering=0) as file:
        while time.monotonic() < deadline:
            try:
                file.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.01)
    filler.unlink()
    cluster.resize_disk(node, DISK_BYTES)
    return [("FULL_DISK", node.role.upper(), [node])]


def restart_nodes(cluster, nodes, seconds, erased_nodes=()):
    cluster.kill_nodes(nodes)
    for node in erased_nodes:
        erase_disk(node)
    time.sleep(seconds)
    cluster.start_nodes(nodes)


def isolate_worker(cluster, random, seconds):
    return isolate_node(cluster, random.choice(cluster.workers), random, seconds)


def isolate_coordinator(cluster, random, seconds):
    return isolate_node(cluster, random.choice(cluster.coordinators), random, seconds)


def isolate_leader(cluster, random, seconds):
    return isolate_node(cluster, find_leader(cluster), random, seconds)


def isolate_lookup_store(cluster, _random, seconds):
    cut_links(cluster, [cluster.simulator], cluster.coordinators + cluster.workers, seconds)
    return [("PARTITION", "SIMULATOR", [cluster.simulator])]


def cut_worker_from_peers(cluster, random, seconds):
    victims = [random.choice(cluster.workers)]
    cut_links(cluster, victims, list_others(cluster.workers, victims), seconds)
    return [("PEER_PARTITION", "WORKER", victims)]


def cut_worker_from_lookup_store(cluster, random, seconds):
    victims = [random.choice(cluster.workers)]
    cut_links(cluster, victims, [cluster.simulator], seconds)
    return [("PARTITION", "WORKER", victims)]


def cut_worker_from_coordinator(cluster, random, seconds):
    victims = [random.choice(cluster.workers)]
    cut_links(cluster, victims, [random.choice(cluster.coordinators)], seconds)
    return [("PARTITION", "WORKER", victims)]


def split_cluster(cluster, random, seconds):
    """Cuts one coordinator off, together with at least one worker and not all."""
    workers = random.sample(cluster.workers, random.randrange(1, len(cluster.workers)))
    side = [random.choice(cluster.coordinators), *workers]
    cut_links(cluster, side, list_others(cluster.coordinators + cluster.workers, side), seconds)
    return [("PARTITION", "OUTAGE", side)]


def fill_worker_disk(cluster, random, seconds):
    return fill_disk(cluster, random.choice(cluster.workers), seconds)


def fill_coordinator_disk(cluster, random, seconds):
    return fill_disk(cluster, random.choice(cluster.coordinators), seconds)


def fill_leader_disk(cluster, _random, seconds):
    return fill_disk(cluster, find_leader(cluster), seconds)


def damage_derived_files(cluster, random, seconds):
    for worker in cluster.workers:
        damage_files(worker.directory / "derived", random)
    time.sleep(seconds)
    return [("CORRUPT_DISK", "WORKER", cluster.workers)]


def damage_running_worker(cluster, random, seconds):
    """The restart makes the worker verify every copy, so that the next fault cannot hit a file's last replica."""
    worker = random.choice(cluster.workers)
    damage_files(worker.directory / "tables", random)
    time.sleep(seconds)
    cluster.require_running(worker)
    restart_nodes(cluster, [worker], 0)
    return [("CORRUPT_DISK", "WORKER", [worker])]


def erase_leader(cluster, _random, seconds):
    leader = find_leader(cluster)
    restart_nodes(cluster, [leader], seconds, erased_nodes=[leader])
    return [("EMPTY_DISK", leader.role.upper(), [leader])]


def restart_cluster(cluster, random, seconds):
    """Kills every coordinator and worker, and erases the disk of one."""
    nodes = cluster.coordinators + cluster.workers
    restart_nodes(cluster, nodes, seconds, erased_nodes=[random.choice(nodes)])
    return [("KILL", "COORDINATOR", cluster.coordinators), ("KILL", "OUTAGE", cluster.workers)]


FAULTS = {
    fault.__name__: fault
    for fault in (
        isolate_worker, isolate_coordinator, isolate_leader, isolate_lookup_store, cut_worker_from_peers,
        cut_worker_from_lookup_store, cut_worker_from_coordinator, split_cluster, fill_worker_disk,
        fill_coordinator_disk, fill_leader_disk, damage_derived_files, damage_running_worker, erase_leader,
        restart_cluster,
    )
}
