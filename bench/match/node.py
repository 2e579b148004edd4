"""A machine's framelock process, on a small disk of its own that can be stopped or filled."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from record import file_of
from shape import ROLES

DISK_BYTES = 256 << 20
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


class Node:
    def __init__(self, program: Path, name: str, plan_folder: Path, scratch: Path, records: Path) -> None:
        role = "venue" if ROLES[name] == "gateway" else ROLES[name]
        self._command = [str(program), role, "show.toml", name]
        self._plan_folder = plan_folder
        self._image = file_of(scratch, name, "image")
        self._disk = file_of(scratch, name, "disk")
        self._log = file_of(records, name, "log")

    def __enter__(self) -> "Node":
        with self._image.open("xb") as image:
            image.truncate(DISK_BYTES)
        self._disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=0", self._image], check=True)
        subprocess.run(["mount", "-o", "loop", self._image, self._disk], check=True)
        shutil.copy(self._plan_folder / "show.toml", self._disk)
        shutil.copytree(self._plan_folder / "secrets", self._disk / "secrets")
        subprocess.run(["chmod", "-R", "go=", self._disk / "secrets"], check=True)
        os.sync()
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        subprocess.run(["umount", self._disk], check=True)
        self._disk.rmdir()
        self._image.unlink()

    def start(self) -> None:
        with self._log.open("ab") as log:
            self.process = subprocess.Popen(self._command, cwd=self._disk, stdout=log, stderr=log)

    def kill(self, for_s: float, empty_disk: bool) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()
        if empty_disk:
            shutil.rmtree(self._disk / "stores", ignore_errors=True)
        time.sleep(for_s)
        self.start()

    def cut_power(self, for_s: float) -> None:
        """The disk goes first, and loses whatever was not synced."""
        self.process.send_signal(signal.SIGSTOP)
        disk = os.open(self._disk, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
        self.process.kill()
        self.process.wait()
        subprocess.run(["umount", self._disk], check=True)
        subprocess.run(["mount", "-o", "loop", self._image, self._disk], check=True)
        time.sleep(for_s)
        self.start()

    def stop_disk(self, for_s: float) -> None:
        """The slowest disk of all: every write waits until the fault is over."""
        subprocess.run(["fsfreeze", "--freeze", self._disk], check=True)
        try:
            time.sleep(for_s)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self._disk], check=True)

    def fill_disk(self, for_s: float) -> None:
        filler = self._disk / "filler"
        subprocess.run(["fallocate", "-l", str(DISK_BYTES), filler], stderr=subprocess.DEVNULL)
        with suppress(OSError), filler.open("ab", buffering=0) as rest:
            while True:
                rest.write(bytes(1024))
        time.sleep(for_s)
        filler.unlink()
