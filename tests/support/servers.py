"""Real third-party servers on loopback, and a gateway process that a test may kill."""

import getpass
import os
import shutil
import signal
import socket
import subprocess
import sys

import pytest

from tests.support.live_mesh import stop_process, wait_until


def find_program(name):
    path = shutil.which(name, path=f"{os.environ['PATH']}{os.pathsep}/usr/sbin")
    return path or pytest.skip(f"needs the program {name}")


class Process:
    """As a context manager, it starts and stops. Its output is appended to `log_path`."""

    def __init__(self, command, log_path, environment=None):
        self.command = list(map(str, command))
        self.log_path = log_path
        self.environment = environment or {}
        self.process = None

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception_info):
        self.stop()

    def start(self):
        environment = os.environ | self.environment
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment)

    def stop(self, signal_number=signal.SIGTERM):
        return stop_process(self.process, signal_number)

    def kill(self):
        self.stop(signal.SIGKILL)

    def read_log(self):
        return self.log_path.read_text()

    def wait_for_log(self, text, count=1):
        wait_until(lambda: self.read_log().count(text) >= count)


class BridgeGateway(Process):
    def __init__(self, kind, data_directory, node_name, url, *options, environment=None):
        command = [sys.executable, "-m", "cellmesh", "gateway", kind, "--url", url, *options]
        command += ["--data-directory", data_directory, "--node", node_name]
        super().__init__(command, data_directory.parent / f"{kind}-{node_name}.log", environment)

    def __exit__(self, exception_type, *exception_info):
        exit_status = self.stop()
        assert "Traceback" not in self.read_log(), self.read_log()
        assert exception_type or exit_status == 0, self.read_log()


class Server(Process):
    """Its port stays reserved while it is stopped, so that no client reaches another program."""

    def __init__(self, directory):
        directory.mkdir(exist_ok=True)
        super().__init__([], directory / "server.log")
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.port = self._reservation.getsockname()[1]

    def __exit__(self, *exception_info):
        self.stop()
        self._reservation.close()

    def start(self):
        super().start()
        wait_until(self._is_listening)

    def _is_listening(self):
        assert self.process.poll() is None, self.read_log()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0


class Mosquitto(Server):
    """It has no persistence, so a restart loses every retained topic and session."""

    def __init__(self, directory, settings="allow_anonymous true"):
        super().__init__(directory)
        path = directory / "mosquitto.conf"
        path.write_text(f"user {getpass.getuser()}\nlistener {self.port} 127.0.0.1\n{settings}\n")
        self.command = [find_program("mosquitto"), "-c", str(path)]
        self.url = f"mqtt://127.0.0.1:{self.port}"


class Taky(Server):
    def __init__(self, directory, ssl_settings="enabled = false"):
        super().__init__(directory)
        path = directory / "taky.conf"
        path.write_text(
            f"[taky]\nbind_ip = 127.0.0.1\nredis = false\nroot_dir = {directory}\n"
            f"[cot_server]\nport = {self.port}\n"
            f"[ssl]\ncert_db = {directory}/cert-db.txt\n{ssl_settings}\n"
        )
        self.command = [sys.executable, "-m", "taky.cot", "-c", str(path)]
        self.url = f"tcp://127.0.0.1:{self.port}"


class Prometheus(Server):
    def __init__(self, directory, target_port, token):
        super().__init__(directory)
        path = directory / "prometheus.yml"
        path.write_text(
            "scrape_configs:\n"
            "  - job_name: cellmesh\n"
            "    scrape_interval: 1s\n"
            f"    authorization: {{credentials: {token}}}\n"
            f"    static_configs: [{{targets: ['127.0.0.1:{target_port}']}}]\n"
        )
        self.command = [
            find_program("prometheus"),
            f"--config.file={path}",
            f"--storage.tsdb.path={directory}/data",
            f"--web.listen-address=127.0.0.1:{self.port}",
        ]


def write_certificate(directory):
    """Return the paths of a self-signed certificate for 127.0.0.1 and of its key."""
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    command = [find_program("openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    command += ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-out", certificate_path, "-keyout", key_path]
    subprocess.run(command, check=True, capture_output=True)
    return certificate_path, key_path
