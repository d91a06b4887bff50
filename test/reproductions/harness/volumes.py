"""Real file systems on loop devices for a growth_cluster.Cluster. Needs root and a private mount namespace."""

import contextlib
import errno
import json
import os
import pathlib
import re
import struct
import subprocess
import sys
import threading
import time

from harness.growth_cluster import Cluster

IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 4096


def run_program(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout


class FaultyImage:
    """Serves image_path as a one-file FUSE mount at self.path, for a loop device with bad sectors.

    A read of a block in bad_blocks fails with EIO after read_delay_seconds. A write repairs it, unless fails_writes is set."""

    def __init__(self, image_path):
        import ctypes

        self.bad_blocks, self.read_delay_seconds, self.fails_writes, self.failed_read_count, self.failed_write_count = set(), 0, False, 0, 0
        self.path, self.image = pathlib.Path(f"{image_path}.fuse"), os.open(image_path, os.O_RDWR)
        self.path.touch()
        self.device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.device},rootmode=100000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"faulty-image", bytes(self.path), b"fuse", 0, options.encode()) == 0
        for _ in range(4):
            threading.Thread(target=self.serve_requests, daemon=True).start()

    def find_bad_blocks(self, offset, size):
        return self.bad_blocks.intersection(range(offset // BLOCK_SIZE, (offset + size - 1) // BLOCK_SIZE + 1))

    def read_image(self, offset, size):
        if self.find_bad_blocks(offset, size):
            self.failed_read_count += 1
            time.sleep(self.read_delay_seconds)
            raise OSError(errno.EIO, "bad sector")
        return os.pread(self.image, size, offset)

    def write_image(self, offset, data):
        if blocks := self.find_bad_blocks(offset, len(data)):
            if self.fails_writes:
                self.failed_write_count += 1
                raise OSError(errno.EIO, "bad sector")
            self.bad_blocks -= blocks
        os.pwrite(self.image, data, offset)

    def flush_image(self):
        pass

    def handle_request(self, opcode, body):
        if opcode == 26:  # INIT
            return struct.pack("<IIIIHHIIHH32x", 7, 31, 0, 1 << 5 | 1 << 22, 16, 16, 1 << 20, 1, 256, 0)
        if opcode in (3, 4):  # GETATTR, SETATTR
            return struct.pack(
                "<QII6Q10I", 3600, 0, 0, 1, os.fstat(self.image).st_size, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK_SIZE, 0
            )
        if opcode == 14:  # OPEN, with FOPEN_DIRECT_IO
            return struct.pack("<QII", 0, 1, 0)
        if opcode in (15, 16):  # READ, WRITE
            _, offset, size = struct.unpack_from("<QQI", body)
            if opcode == 15:
                return self.read_image(offset, size)
            self.write_image(offset, body[40 : 40 + size])
            return struct.pack("<II", size, 0)
        if opcode == 20:  # FSYNC
            self.flush_image()
        elif opcode not in (18, 25, 38):  # RELEASE, FLUSH, DESTROY
            raise OSError(errno.ENOSYS, "unsupported opcode")
        return b""

    def serve_requests(self):
        while True:
            try:
                request = os.read(self.device, (1 << 20) + 8192)
            except OSError:
                return
            _, opcode, unique = struct.unpack_from("<IIQ", request)
            if opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
                continue
            try:
                error_number, reply = 0, self.handle_request(opcode, request[40:])
            except OSError as error:
                error_number, reply = error.errno, b""
            with contextlib.suppress(OSError):
                os.write(self.device, struct.pack("<IiQ", 16 + len(reply), -error_number, unique) + reply)


class Volume:
    """Moves the content of drive_path to a new file system, and mounts that there. Leaving the context unmounts it."""

    def __init__(self, drive_path, size="1G", file_system="ext4", image_class=None, sector_size=512, mount_options=None):
        self.path, self.image_path, self.sector_size = drive_path, pathlib.Path(f"{drive_path}.img"), sector_size
        self.mount_options = mount_options or ("errors=continue" if file_system == "ext4" else "nouuid")
        saved_path = drive_path.rename(f"{drive_path}.saved")
        drive_path.mkdir()
        run_program("truncate", "-s", size, self.image_path)
        run_program(
            f"mkfs.{file_system}",
            "-q",
            *(
                ["-b", BLOCK_SIZE, "-E", "lazy_itable_init=0,lazy_journal_init=1"]
                if file_system == "ext4"
                else ["-s", f"size={sector_size}"]
                if file_system == "xfs"
                else []
            ),
            self.image_path,
        )
        self.faulty_image = image_class and image_class(self.image_path)
        self.mount_volume()
        run_program("cp", "-a", f"{saved_path}/.", drive_path)
        # The volume stands for the drive itself, so it must not count as a copy.
        for stamp_path in drive_path.glob("shardwalk-index/created-*"):
            stamp_path.unlink()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.path], capture_output=True)
        if self.faulty_image:
            self.faulty_image.bad_blocks = set()
            time.sleep(1)  # The unmount needs the FUSE threads.
            subprocess.run(["umount", "--lazy", self.faulty_image.path], capture_output=True)

    def mount_volume(self):
        self.device = run_program(
            "losetup",
            "--find",
            "--show",
            f"--sector-size={self.sector_size}",
            self.faulty_image.path if self.faulty_image else self.image_path,
        ).strip()
        try:
            run_program("mount", "-o", self.mount_options, self.device, self.path)
        finally:
            run_program("losetup", "--detach", self.device)  # A mounted device is detached at its unmount.

    def unmount_volume(self):
        run_program("umount", self.path)

    def clear_inodes(self, *paths):
        """Zero the inodes of paths on ext4. No file of the volume may be open."""
        inodes = [path.stat().st_ino for path in paths]
        self.unmount_volume()
        for inode in inodes:
            run_program("debugfs", "-w", "-R", f"clri <{inode}>", self.image_path)
        self.mount_volume()


def list_blocks(path):
    """Return the device blocks of a file or directory, in its order."""
    extents = re.findall(
        r"^\s*\d+:\s*\d+\.\.\s*\d+:\s*(\d+)\.\.\s*(\d+):", run_program("filefrag", "-sv", f"-b{BLOCK_SIZE}", path), re.MULTILINE
    )
    return [block for first, last in extents for block in range(int(first), int(last) + 1)]


def evict_pages(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def get_disks(cluster, index):
    """Return the disks in the status of node index, by path."""
    status = json.loads(cluster.send_request(index, "GET", "/-/admin/status").body)
    return {pathlib.Path(disk["path"]): disk for item in status["sets"] for disk in item["disks"]}


def describe_disk(cluster, index, path):
    disk = get_disks(cluster, index)[path]
    return f"{disk['state']}: {disk.get('detail', '')}".replace(str(cluster.directory), "")


@contextlib.contextmanager
def open_cluster(*arguments, **options):
    """Yield a stopped cluster, and a function that creates a Volume. The nodes are killed before the volumes are unmounted."""
    with Cluster(*arguments, **options) as cluster, contextlib.ExitStack() as stack:
        try:
            yield cluster, lambda *values, **settings: stack.enter_context(Volume(*values, **settings))
        finally:
            cluster.kill_nodes(*list(cluster.processes))
