"""A cluster whose nodes each have a network namespace and a tmpfs, deployed as docs/deployment.md describes."""
import os
import secrets
import ssl
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

# RFC 2544 reserves these addresses for benchmarks.
SUBNET = "198.18.0"
# Frames to this address are sent, and no interface receives them.
UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"
DISK_BYTES = 1 << 30
HEALTH_TIMEOUT_SECONDS = 120


def run_command(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.DEVNULL)


@dataclass
class Node:
    id: str
    role: str
    address: str
    directory: Path
    process: subprocess.Popen | None = None

    @property
    def url(self):
        return f"https://{self.address}:8470"

    @property
    def rpc_address(self):
        return f"{self.address}:8480"


class Cluster:
    def __init__(self, zaffre, work_directory, data_directory, counts_by_role, settings):
        self.zaffre, self.work_directory, self.data_directory = zaffre, work_directory, data_directory
        self.settings = settings
        self.nodes = []
        for role, count in {**counts_by_role, "lookup-simulator": 1}.items():
            for index in range(count):
                node_id = f"{role}-{index}"
                address = f"{SUBNET}.{10 + len(self.nodes)}"
                self.nodes.append(Node(node_id, role, address, work_directory / node_id))
        self.coordinators = [node for node in self.nodes if node.role == "coordinator"]
        self.workers = [node for node in self.nodes if node.role == "worker"]
        self.simulator = self.nodes[-1]
        self.ca_file = work_directory / "node.pem"
        self.secret_option = f"--secret-file={work_directory / 'secret'}"
        self.coordinator_addresses = ",".join(node.rpc_address for node in self.coordinators)

    def deploy_nodes(self):
        self.create_credentials()
        self.create_machines()
        self.start_nodes(self.nodes)
        self.wait_until_healthy("/health/live")
        self.run_admin_command("cluster", "init")
        self.wait_until_healthy()
        for table in ("store", "product", "sales"):
            self.run_admin_command("table", "add", table, f"--data={self.data_directory / table}")

    def run_admin_command(self, *arguments):
        run_command(
            self.zaffre, *arguments, self.secret_option,
            f"--coordinator={self.coordinators[0].rpc_address}", f"--ca-file={self.ca_file}",
        )

    def create_credentials(self):
        token = secrets.token_hex()
        for name, text in {"secret": secrets.token_hex(), "token": token, "users": f"audit admin {token}"}.items():
            (self.work_directory / name).touch(0o600)
            (self.work_directory / name).write_text(text)
        run_command(
            *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=zaffre-node".split(),
            "-keyout", self.work_directory / "node.key", "-out", self.ca_file,
            "-addext", "subjectAltName=" + ",".join(f"IP:{node.address}" for node in self.nodes),
        )

    def create_machines(self):
        """First moves this process to private namespaces, so that the host sees no mount or link, and the exit removes all."""
        os.unshare(os.CLONE_NEWNET | os.CLONE_NEWNS)
        run_command(*"mount --make-rprivate /".split())
        run_command(*"mount -t tmpfs tmpfs /run".split())
        commands = ["link set lo up", "link add switch up type bridge", f"address add {SUBNET}.1/24 dev switch"]
        for node in self.nodes:
            node.directory.mkdir()
            self.create_disk(node)
            interface = "veth" + node.address.rsplit(".", 1)[1]
            commands += [
                f"netns add {node.id}",
                f"link add {interface} up master switch type veth peer name eth0 netns {node.id}",
                f"-netns {node.id} address add {node.address}/24 dev eth0",
                f"-netns {node.id} link set eth0 up",
                f"-netns {node.id} link set lo up",
            ]
        for command in commands:
            run_command("ip", *command.split())

    def create_disk(self, node):
        run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", node.directory)

    def start_nodes(self, nodes):
        for node in nodes:
            command = ["ip", "netns", "exec", node.id, self.zaffre, node.role, *self.list_node_options(node)]
            with open(self.work_directory / f"{node.id}.log", "a") as log:
                node.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def list_node_options(self, node):
        options = [f"--id={node.id}", f"--directory={node.directory}", f"--bind-host={node.address}"]
        settings = [
            f"tls.certificate_file={self.ca_file}",
            f"tls.key_file={self.work_directory / 'node.key'}",
            f"tls.ca_file={self.ca_file}",
            f"access.users_file={self.work_directory / 'users'}",
            f"lookup.endpoints={self.simulator.rpc_address}",
            *self.settings,
        ]
        if node is self.simulator:
            options += [f"--data={self.data_directory}", "--lookup-table=customer_profile:customer_id"]
        else:
            options.append(f"--coordinators={self.coordinator_addresses}")
        return [*options, self.secret_option, *(f"--set={setting}" for setting in settings)]

    def list_bench_options(self):
        return [
            "--url=" + ",".join(node.url for node in self.coordinators),
            "--flight-url=" + ",".join(f"grpc+tls://{node.address}:8490" for node in self.coordinators),
            "--node-url=" + ",".join(node.url for node in self.nodes),
            f"--coordinator={self.coordinator_addresses}",
            f"--change-dir={self.work_directory / 'changes'}",
            f"--data={self.data_directory}",
            f"--token-file={self.work_directory / 'token'}",
            f"--ca-file={self.ca_file}",
            self.secret_option,
        ]

    def kill_nodes(self, nodes):
        processes = [node.process for node in nodes if node.process]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def fetch_text(self, node, path):
        """Returns None if the node does not answer with success."""
        context = ssl.create_default_context(cafile=self.ca_file)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(node.url + path, timeout=2) as response:
                return response.read().decode()
        except OSError:
            return None

    def require_running(self, node):
        if node.process.poll() is not None:
            raise RuntimeError(f"{node.id} has exited with code {node.process.returncode}")

    def wait_until_healthy(self, path="/health"):
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        for node in self.nodes:
            while self.fetch_text(node, path) is None:
                self.require_running(node)
                if time.monotonic() > deadline:
                    raise RuntimeError(f"{node.id} does not serve after {HEALTH_TIMEOUT_SECONDS} s")
                time.sleep(0.1)

    def cut_link(self, sender, receiver):
        command = f"neighbor replace {receiver.address} dev eth0 lladdr {UNUSED_MAC_ADDRESS} nud permanent"
        run_command("ip", "-netns", sender.id, *command.split())

    def restore_link(self, sender, receiver):
        run_command("ip", "-netns", sender.id, "neighbor", "delete", receiver.address, "dev", "eth0")

    def resize_disk(self, node, byte_count):
        run_command("mount", "-o", f"remount,size={byte_count}", node.directory)
