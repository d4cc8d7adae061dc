"""The files, cores and memory that every engine of a comparison gets."""
import os
from dataclasses import dataclass
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent.parent
ZAFFRE = os.environ.get("ZAFFRE", BENCHMARK_DIRECTORY.parent / "bin/zaffre")
JAVA = Path(os.environ["JAVA_HOME"], "bin/java")


@dataclass(frozen=True)
class Environment:
    """Each `*_cpus` is a range such as "0-15". `memory_gb` is for DuckDB, or for the heaps of all Trino nodes."""

    work_directory: Path
    data_directory: Path
    server_cpus: str = "0-15"
    simulator_cpus: str = "16-19"
    client_cpus: str = "20-27"
    memory_gb: int = 72
    zaffre_settings: tuple = ("worker.aggregate_cache=off",)

    def list_tables(self):
        return sorted(path for path in self.data_directory.iterdir() if path.is_dir())


def parse_cpus(cpu_range):
    first, last = map(int, cpu_range.split("-"))
    return range(first, last + 1)


def pin_thread(cpu_range):
    """Restricts the calling thread, and the threads and processes that it starts, to `cpu_range`."""
    os.sched_setaffinity(0, parse_cpus(cpu_range))
