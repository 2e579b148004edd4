"""A real ext4 disk with bad sectors: a loop device over a FUSE file. A bad sector fails each read with EIO until it is written,
as on a real drive. It needs root, /dev/fuse and a loop device. The FUSE server is this file, run as a process of its own."""
import ctypes, fcntl, os, shutil, struct, subprocess, sys, tempfile, time

SIZE = 400 << 20


def serve(folder):
    fuse, image = os.open("/dev/fuse", os.O_RDWR), os.open(folder + "/image", os.O_RDWR)
    if ctypes.CDLL(None).mount(b"bad", (folder + "/file").encode(), b"fuse", 0, f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()):
        sys.exit(2)
    print("up", flush=True)
    while True:
        try:
            ask = os.read(fuse, 1 << 21)
        except OSError:
            return
        _, what, unique = struct.unpack_from("IIQ", ask)
        error, body = 0, b""
        if what == 26:
            body = struct.pack("IIIIHHII", 7, 26, 0, 1 << 5, 16, 12, 1 << 17, 1) + bytes(36)
        elif what == 3:
            body = struct.pack("QII6Q10I", 100, 0, 0, 1, SIZE, SIZE // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        elif what == 14:
            body = struct.pack("QII", 1, 1, 0)
        elif what in (15, 16):
            _, offset, size = struct.unpack_from("QQI", ask, 40)
            hit = [name for name in os.listdir(folder + "/bad") if offset // 4096 <= int(name) <= (offset + size - 1) // 4096]
            if what == 16:
                for name in hit:
                    os.unlink(f"{folder}/bad/{name}")
                body = struct.pack("II", os.pwrite(image, ask[80:80 + size], offset), 0)
            elif hit:
                error = -5
            else:
                body = os.pread(image, size, offset)
        elif what in (2, 36, 42):
            continue
        elif what not in (18, 20, 25):
            error = -38
        os.write(fuse, struct.pack("IiQ", 16 + len(body), error, unique) + body)


class BadDisk:
    def __enter__(self):
        folder = self.folder = tempfile.mkdtemp(prefix="bad-")
        self.path = folder + "/disk"
        os.mkdir(self.path), os.mkdir(folder + "/bad"), open(folder + "/file", "w").close()
        with open(folder + "/image", "wb") as file:
            file.truncate(SIZE)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", folder + "/image"], check=True)
        self.server = subprocess.Popen([sys.executable, __file__, folder], stdout=subprocess.PIPE)
        if not self.server.stdout.readline() or subprocess.run(["mount", "-o", "loop", folder + "/file", self.path]).returncode:
            self.__exit__()
            print("SETUP FAILED: this needs root, /dev/fuse and a loop device")
            sys.exit(2)
        return self

    def spoil(self, path, block=0):
        """That block of the file goes bad, and leaves the kernel's cache."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            place, = struct.unpack("i", fcntl.ioctl(file, 1, struct.pack("i", block)))
            assert place
            open(f"{self.folder}/bad/{place}", "w").close()
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def mend(self):
        for name in os.listdir(self.folder + "/bad"):
            os.unlink(f"{self.folder}/bad/{name}")

    def __exit__(self, *_):
        for place in (self.path, self.folder + "/file"):
            for _ in range(30):
                if subprocess.run(["umount", place], capture_output=True).returncode == 0:
                    break
                time.sleep(0.2)
        self.server.kill(), self.server.wait()
        shutil.rmtree(self.folder, ignore_errors=True)


if __name__ == "__main__":
    serve(sys.argv[1])
