"""A node's data directory as ext4 on a device that loses its unsynced writes with the power."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from installation import ROOT

DISK_BYTES = 2 << 30
NORMAL_SYNC_SECONDS = 0.001


def copy_tree(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", f"{source}/.", target], check=True)


class Disk:
    def __init__(self, directory: Path) -> None:
        """Mounts a new disk at `directory`, with the files that this has."""
        self.directory = directory
        self.image = directory.with_suffix(".image")
        self.copy = directory.with_suffix(".old")
        self.image.touch()
        self.device = subprocess.Popen(
            [ROOT / "bin" / "volatile-disk", str(DISK_BYTES), self.image], stdout=subprocess.PIPE
        )
        while self.image.stat().st_size == 0:
            if self.device.poll() is not None:
                raise RuntimeError(f"volatile-disk has exited with {self.device.returncode}")
            time.sleep(0.01)
        options = "nodiscard,assume_storage_prezeroed=1"
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-E", options, self.image], check=True)
        directory.mkdir(exist_ok=True)
        directory.rename(self.copy)
        directory.mkdir()
        self.mount_file_system()
        self.restore_copy()

    def mount_file_system(self) -> None:
        self.set_sync_time(NORMAL_SYNC_SECONDS)
        subprocess.run(
            ["mount", "-t", "ext4", "-o", "loop", self.image, self.directory], check=True
        )

    def set_sync_time(self, seconds: float) -> None:
        os.setxattr(self.image, "user.sync_micros", b"%d" % (seconds * 1e6))

    def cut_power(self) -> None:
        self.device.send_signal(signal.SIGUSR1)

    def restore_power(self, discard_percent: int) -> int:
        """Returns the number of unsynced blocks that the device has lost."""
        assert self.device.stdout
        subprocess.run(["umount", self.directory], check=True)
        os.setxattr(self.image, "user.discard_percent", b"%d" % discard_percent)
        self.mount_file_system()
        return int(self.device.stdout.readline())

    def erase_files(self) -> None:
        for path in self.directory.iterdir():
            if not path.is_dir():
                path.unlink()
            elif path.name != "lost+found":
                shutil.rmtree(path)
        self.sync_file_system()

    def save_copy(self) -> None:
        copy_tree(self.directory, self.copy)

    def restore_copy(self) -> None:
        self.erase_files()
        copy_tree(self.copy, self.directory)
        shutil.rmtree(self.copy)
        self.sync_file_system()

    def sync_file_system(self) -> None:
        subprocess.run(["sync", "--file-system", self.directory], check=True)

    def fill_space(self) -> None:
        with (self.directory / "lost+found" / "filler").open("wb") as file:
            byte_count = shutil.disk_usage(self.directory).free - (64 << 10)
            os.posix_fallocate(file.fileno(), 0, byte_count)

    def free_space(self) -> None:
        (self.directory / "lost+found" / "filler").unlink()

    def close(self) -> None:
        subprocess.run(["umount", self.directory], check=True)
        self.device.terminate()
        self.device.wait()
