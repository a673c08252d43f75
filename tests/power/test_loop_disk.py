"""The other power tests prove nothing unless LoopDisk really discards unsynced writes."""

import contextlib
import os

from harness.power import LoopDisk


def test_shut_down_discards_only_unsynced_writes(tmp_path):
    with contextlib.closing(LoopDisk(tmp_path / "disk")) as disk:
        path = disk.mount_point / "file"
        with path.open("wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file)
            file.write(b" unsynced")
        disk.shut_down()
        disk.remount()
        assert path.read_bytes() == b"synced"
