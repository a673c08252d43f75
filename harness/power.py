"""Power loss and disk faults for real processes. Requires root.

SIGKILL keeps the page cache, so each process gets a loop-mounted ext4 image whose unsynced writes
can be discarded.
"""

import contextlib
import ctypes
import fcntl
import functools
import os
import signal
import struct
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.programs import run_program

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_BYTES = 512 * 2**20


def can_mount_images() -> bool:
    return os.geteuid() == 0 and run_program(["losetup", "--find"], check=False).returncode == 0


@functools.cache
def enter_mount_namespace() -> None:
    """Hide later mounts from other processes, and have the kernel remove them at exit.

    Otherwise a concurrent `ip netns exec` copies a mount and keeps its shut-down state alive.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_program(["mount", "--make-rslave", "/"])


class LoopDisk:
    """A new ext4 file system in a sparse image file, mounted at `mount_point`."""

    def __init__(self, mount_point: Path):
        enter_mount_namespace()
        self.mount_point = mount_point
        self._image_path = mount_point.with_suffix(".img")
        mount_point.mkdir(exist_ok=True)
        with self._image_path.open("xb") as image:
            image.truncate(IMAGE_BYTES)
        run_program(["mkfs.ext4", "-q", "-b", 4096, "-m", 0, self._image_path])
        self._mount()
        (mount_point / "lost+found").rmdir()

    def close(self) -> None:
        run_program(["umount", self.mount_point])
        self._image_path.unlink()

    def shut_down(self) -> None:
        """Discard unsynced writes. Every access fails with EIO until remount is called."""
        with self._open_root() as descriptor:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN,
                        struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))

    def remount(self) -> None:
        run_program(["umount", self.mount_point])
        self._mount()

    @contextlib.contextmanager
    def stall_writes(self) -> Iterator[None]:
        with self._open_root():
            run_program(["fsfreeze", "--freeze", self.mount_point])
            try:
                yield
            finally:
                run_program(["fsfreeze", "--unfreeze", self.mount_point])

    @contextlib.contextmanager
    def exhaust_space(self) -> Iterator[None]:
        path = self.mount_point / "filler"
        with self._open_root(), path.open("xb") as filler:
            with contextlib.suppress(OSError):  # It keeps the blocks allocated before ENOSPC.
                os.posix_fallocate(filler.fileno(), 0, IMAGE_BYTES)
        yield
        path.unlink()

    def _mount(self) -> None:
        run_program(["mount", "-o", "loop", self._image_path, self.mount_point])

    @contextlib.contextmanager
    def _open_root(self) -> Iterator[int]:
        """Open the mount point, and verify that a fault would hit the image and not the host."""
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            device = os.fstat(descriptor).st_dev
            source = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if not source.exists() or not self._image_path.samefile(source.read_text().strip()):
                raise RuntimeError(f"{self.mount_point} is not a mount of {self._image_path}")
            yield descriptor
        finally:
            os.close(descriptor)


class PowerControl:
    """Puts each process of `cluster`, none of which has been started, on its own LoopDisk."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.disks: dict[int, LoopDisk] = {}
        for node_id in cluster.process_ids:
            self.disks[node_id] = LoopDisk(cluster.get_data_directory(node_id))
            cluster.cleanup.callback(self.disks[node_id].close)
            cluster.cleanup.callback(cluster.erase_shared_memory, node_id)  # It needs the mount.

    def cut_power(self, *node_ids: int) -> None:
        """End the given processes, by default all, and discard their unsynced writes."""
        node_ids = node_ids or tuple(self.cluster.process_ids)
        self.cluster.power_cut_count += 1
        self.cluster.send_signal(signal.SIGSTOP, *node_ids)  # They must not react to the EIO.
        for node_id in node_ids:
            self.disks[node_id].shut_down()
        self.cluster.kill_nodes(*node_ids)
        for node_id in node_ids:
            self.disks[node_id].remount()
            self.cluster.erase_shared_memory(node_id)
